# What must stop growing before a thousand nodes are run?

Status: current. It was not enough: [three runs of a thousand nodes](../runs/a-thousand-nodes.md) collapsed under load.

## The problem

An idle reader on twelve brokers made 124 requests a second, and 77 of those were proofs that every node repeats: of the input's settings, the group's coordinator,
and the leaders that the check for a restore asks. Each went to every broker. It also fetched from nearly every broker of its zone, and read every broker's clock at each close.
A [jury](jury-of-brokers.md) makes one proof cost the same on any cluster, but each is a request to the controller, and a thousand readers would make about 6,000 a second.

## What was measured

Twelve brokers as processes, 120 silent partitions of one replica, eight shards, two mergers and six readers of one core. Requests are the segments that a node's sockets sent in 30 s.
Kafka's debug log gave each thread's share. Idle connections were closed after 20 s, in place of five minutes. Each build ran once, with over five runnable threads for each core, so CPU says little.

| | `0566e733` | `ffc31e74`, which has the jury too | The same, with both mergers killed |
|---|--:|--:|--:|
| A reader's requests a second | 117-125 | 36-41 | 61, 64 |
| Its kB received a second | 47-53 | 14-18 | 41, 42 |
| Its sockets | 59-61 | 40-46 | 51, 59 |
| Its cores | 0.050-0.055 | 0.044-0.052 | 0.047 |
| A merger's requests a second | 569, 597 | 393, 465 | |
| A merger's sockets | 158, 161 | 142, 191 | |

With the usual five minutes, an old reader had 89 to 98 sockets, three minutes after its start. Each change acts on a thread of its own, which gives its gain by itself:

| Change | Thread | Requests a second | Connections used |
|---|---|---|---|
| Shared proofs | Probes | 80 to 4.2 | 12 to 5 |
| Few brokers, and three witnesses for a doubt | Reader | 25 to 9.2 | 12 to 7; fetches 11 to 4 |
| Few clocks | Clock | 1.2 to 0.6 | 12 to 6 |

What is left follows the shards and not the brokers: a reader follows each shard's plan, and sends to each shard's leader. Only one size of cluster was measured. Unit tests hold the counts steady up to 200 brokers.

## Shared proofs (`bc5b49b9`, `17b2f28d`)

| Option | Verdict |
|---|---|
| Ask a few brokers, and all only if those show a change | A minority that is cut off shows none |
| Wait for a watcher's proof that was asked for after the call | As strong as before, but the check for a restore asks twice in a row, and would seem to have lost touch |
| Watchers publish their answers | Every kind of answer needs a form, and the input's is 40 kB |
| **Watchers publish digests, and a node keeps its own last answer while they match** | Chosen. A node believes only that nothing has changed |

The watchers are the mergers of shard 0. It begins at six brokers, so **the suite's fault tests, which have at most three, do not meet it.** `ManyBrokersIT` does.

**The price is age.** A routine answer may be older by its check's period and 1.5 s. No close or commit uses one, and each caller allows for it:

- The 15 s for which settings are trusted count from the oldest time that the answer can be of. A digest that changes brings a look at once: readers logged a changed timestamp type 0.1 s after the watcher.
- The check for a restore proves afresh after any silence, when a connection waits for it, and for an epoch's first witness.
- A shared answer never moves a member to another coordinator. The first version could have sent it back to one that had just died.
- New partitions, and a job topic that was replaced, may be noticed about 10 s later by a reader. Mergers count partitions themselves.

A node's own proof lasts as long as a shared one, so that the watchers' death does not swamp the controller. Even so a reader then sent it four requests a second, partly since every node repairs topics while no results come.

A reader's time is moved only by a round of all clocks, which it reads if any of its few differs by 25 ms. It misses a step of most brokers that spares all of those, until the watchers' time is a second away.

## Few brokers for each reader (`e88feec4`)

**The number is now sixteen.** With the four below, [idle readers at full size skipped 2 to 6%](../runs/full-size-on-the-new-path.md), so the figures here are for a setting that lost.

| Option | Verdict |
|---|---|
| One broker for each reader | Not built. Its pause would stop a whole reader, and four connections carry too little at 3 ms |
| Readers take stretches of a line of brokers | Not built. One death shifts every boundary, at the worst moment |
| The balancer prefers a broker that the reader has | Not built. A newcomer takes from a dozen readers, and the first reader keeps a little of everything |
| **Balance as before, and then swap partitions of like load** | Chosen (`BrokerGathering`) |

Brokers for each reader, as mean and most, in three zones with uneven loads. These were taken before swaps were allowed the 1.5% below.

| Partitions, brokers, readers | Before | Joined at once | Joined one by one | After a zone dies |
|---|--:|--:|--:|--:|
| 1,200, 42, 39 | 13.0, 14 | 4.8, 7 | 5.5, 8 | 7.7, 14 (was 22.3) |
| 6,000, 201, 99 | 60, 65 | 4.8, 7 | 6.5, 20 | 10.1, 27 (was 85) |
| 6,000, 201, 999 | 5.9, 7 | 3.3, 6 | 4.4, 7 | 5.3, 9 (was 8.9) |

Two things failed at first. A second rebalance after a zone's death moved 293 partitions between live readers, so such swaps now wait until a reader joins.
And with no leave to raise the peak, readers that were perfectly even could swap nothing, and kept 7.7 to 9.5 brokers. They may now go 1.5% above the mean.

`weir bench placement --partitions 6000 --brokers 201 --zones 3` took up to 0.66 s on crowded cores, where placing alone took up to 0.13 s in another run.
**No gain in a busy reader's CPU was measured.** Its round of fetches is sized by its connections, so it is now shorter, and there may be none.

## Mergers

| Change | By itself |
|---|---|
| A count of partitions asks only for the last known one and any later (`hasSameCount`). Any other answer brings the whole list | Some 40 kB from each broker asked become the list of brokers and one partition, computed. Not timed |
| Questions that wait for one broker share a request, equal answers are read once, and a reader's connections share a proof | Ten questions at once take one request to each broker. Not timed |
| Lookups of a window's edges are joined before they are made (`9df78dea`) | They took 14 to 19% of a merger at full size, since each partial made another request. Not timed since |

A starved run of the tests found that a count was not asked for again after a round without a verdict, since its failure came wrapped. That is mended, with a test.

## Rebalances in a burst (`a91235f7`)

At full size the group rebalanced every 2 to 30 s, and one reader held from 25 to 38 partitions. Among forty noisy hosts some speed was always misjudged, the count of such windows was never reset,
and every estimate was then replaced by one window's measure. Now only a node that is wrong in one direction for three windows is corrected, or for nine if it seems faster.
While readers are over 40% busy, nothing moves for five minutes unless one stays overloaded or a zone cannot keep up. No rebalance for balance is asked for from 4 s before a close to 2 s after. Only unit tests judged this rule.

## Under faults

Twelve stock brokers, 72 partitions of three replicas, two mergers, four readers and 1,000 events/s, once. The broker that carried the digests was frozen for 25 s, a merger and a reader were killed, and eight partitions were added.
All 18 windows were exact, and `weir verify` passed. The first two were late as the job began, and the one of the freeze, at 2.4 s.

## Next

1. Run a thousand nodes, with the mergers started first and the readers in waves, since each start makes many proofs. Then kill both watchers, and watch the controller.
2. **Windows by arrival still grow.** Every node asks every broker's clock each 2 s, proves the input's leaders each second, and stands by to cut. Leaving that to mergers would make cuts uncertain when they all die, so it needs a design.
3. A merger of eight shards still asks the controller 50 times a second, mostly to survey transactional ids and to look for late marks. One survey for all of a node's shards would do.
4. Every reader still reads every shard's plan: computed as 150 kB a second with 24 shards, or 2% of its input at a thousand nodes. Readers need each plan's settled time even when they do not sample.
5. After a death the balancer may also move partitions between live readers. It should not in a burst.
6. A gateway still reads all shards on one thread. Parsing can go to a pool only if a commit marker waits for it without holding up the other shards.
