# A job can run and change with no right to create topics

Status: current.

## The problem

A first start without that right failed again and again, each time for want of something else. Even a new `target` then needed four new topics, since each version has
its own partials, plan, rescue and ledger. On brokers whose writes take 250 to 500 ms, every window was late, and nothing said why.

## Topics and rights

`weir topics` prints a shell script, from the `TopicSpec`s that nodes use. It cannot know who stamps the input, or what a later version will ask. So it makes the topics of both kinds of window, and those of
composers, schemas and alerts too: 25 for a job with one source. It grants `Alter` on them, so that nodes can add partitions for shards and brokers.
Only a new source or a changed table needs the script again.

A node that Kafka refuses compares the cluster with the same list, and prints all that is lacking. It asks only after a refusal, since a check before every start
would trust what a hosted service says of its ACLs.

## A change with no new topic

| Option | Why, or why not |
|---|---|
| Make the topics of the next ten versions | Forty idle topics, and the eleventh change fails |
| A ring of sets of topics | A reused ledger loses the seal that holds a sleeping node, and what replay reads |
| Always share the first version's | The one rule, and the aim. It changes every job's seal, and the checks under faults have not been run on it |
| **Share only if Kafka refuses** | The usual path is untouched, and the other used to fail |

Sharing took little, since every record already carries its version's id, and readers pass over any other. Four things were needed:

- A version has its own keys in the ledger, so compaction keeps every seal.
- Another version's record leaves no doubt in a ledger, and does not spoil a seal's barrier.
- The first ledger starts at the end of the partials, or mergers would read six hours of the last version's.
- The manifest records whose topics it uses (`topics_of`).

At first an upgrade never shared, in case older nodes misread their ledger. [It now does](../bugs/moves/upgrade-with-printed-topics.md), from format 4 on.

`LockedDownKafkaIT` runs a job with a budget and alerts on a broker with ACLs, through two changes and a kill, with only the printed rights and none on the cluster.
With sharing forced, `ChangeIT`, `SlowChangerIT` and `DeadChangerIT` passed too, once each.

## Timing a write

`doctor` must create nothing, so it writes five records to the job's `rescue` topic if that exists, under an id that no version has. It allows a deadline of twelve times the median.
Behind a proxy with those delays it timed 370 ms, and asked for 5 s. Twelve is a rule of thumb from one trial, in which writes of 250 to 500 ms missed a deadline of 2 s and met one of 5 s. `rescue` is not flushed, so a slow disk does not show.

## Next

- Run the checks of promises with sharing forced, and then make it the only way. That deletes the versions' topics and their removal.
- Let gateways have fewer rights than nodes. The script has one principal.
- Rights on the job's own topics are judged by its `job` topic alone, and not at all until that exists.
- `doctor` still stops after the write if it may not read the brokers' settings.
