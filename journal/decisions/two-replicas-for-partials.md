# How many replicas do partials need, and on which brokers?

Status: current.

**Problem.** At [full size](../runs/full-size-after-the-tail.md) a close waited 1.0 to 2.4 s for the busiest of twelve brokers to save partials. A leader sent each byte four times: to two followers and two mergers.
Shards followed the hash of their transactional id, so some brokers led three of 24 and some none.

**Choice.** Partials get two replicas, and either serves alone. What they say of lost input is saved elsewhere first. A new job chooses its shards' coordinators.

| Bytes at the busiest broker, in shards' partials (computed) | Out | In |
|---|--:|--:|
| Before: it leads three shards | 12 | 3, and about 4 as a follower |
| Two replicas alone | 9 | 3, and about 2 |
| Even shards alone | 8 | 6 |
| Both | 6 | 4 |

## What a lost partial costs

Its log can now lose acknowledged records after faults of two brokers, or of one that was alone in sync. It could already in a power cut.

| In that log | If it is lost |
|---|---|
| Sums and their offsets | A gap, which is read again or is missing. That holds though a checkpoint has moved past it |
| That a span follows deleted records, or closed early | It counts only in a partial that is used, and goes with that partial's offsets |
| A heartbeat | It only times takeovers and the giving up of a window, which is flagged |
| A recount's largest events | They were always allowed to be lost |
| The offset of a partial whose sums were left there | What is read back is checked against its id |
| **That input was lost, or that earlier partials are withdrawn** | **Another reading may find nothing wrong, and the window would be exact** |

So a reader saves the last kind as a `LossNote` in each shard's partition of the decisions, which is flushed and has three replicas. Only then does it send the partial.
A log loses records only with a change of its leader's epoch. A merger that has read nothing of the new epoch has a prefix of the old log, as if the rest had not come yet.
One that has read something, or has just started, first reads the notes. That covers a standby that never saw the lost tail, and a resume offset that now points at other records.
A note stands for its partial, and gives way if the partial comes.

| Other ways to keep that evidence | Why not |
|---|---|
| Two replicas with `min.insync.replicas=2` | Any broker's death stops its shards |
| A topic of its own, or the ledger | A locked-down cluster lacks the first. The second is compacted, so notes would stay for ever, and they would spoil a seal's barrier |
| The sampling records, which have it already | Each merger would read every shard's partition at each failover |
| Doubt every open window after a change of epoch | Each broker's death would cost a window that is whole today, and its recount would then be exact all the same |

A consumer whose offset is past the log's end starts from the oldest record, six hours back. The merger notices, and goes to its oldest unpublished window by time.
Partials that it skips at reused offsets are gaps like any other.

## Brokers that fail

- **One.** The two replicas are the ledger's first two, so both topics fail over to the same broker. If those share a rack and the third does not, the third is taken.
- **Both, with the ledger's third up.** The shard stops, as it did: its ledger cannot be written either.
- **Both, and the first to die returns alone.** With three replicas it would catch up from the third. With two it has nobody to catch up from, so the topic allows unclean elections. That was not in the plan, and without it the shard would wait for the other broker.

The three settings go together. If Kafka refuses that topic for any reason, nodes make the one that they used to. Topics that exist are left alone. `doctor` and nodes accept two replicas only with both settings.

The topic had no `flush.messages`, so brokers that flush by default made an fsync for each partial. It is now never flushed.

## Even shards

| Option | Verdict |
|---|---|
| Let another of the ledger's replicas lead the partials | Heartbeats would no longer tell a merger of the ledger's new leader, which is what keeps a broker's fault to one window (P27). A broker's death would hit twice the shards, and results would stay uneven |
| Give shard N's id the hash code N | Even only if Kafka dealt the log in turn, and every small job would be on one broker |
| **Choose the partitions when the job begins, and record them in its manifest** | Chosen. An id can be spelt to have any hash code, as later versions' ids already were |

Shard 0 keeps its plain id. So do all shards of a job that an earlier release began, whose results are placed already, and of one that was moved to another cluster. Those stay uneven.

Brokers lead in turn, and a seeded search evens the followers. On 200 logs dealt as Kafka does to twelve brokers, 24 shards gave every broker two to lead and two partials to follow.
The busiest had three third replicas in 189 of those, and five at worst. With half the weight on the first follower and a fifth of the uphill allowance, 5 of 200 left some broker three partials to follow.

## Brokers' settings

`weir kafka` now lets the kernel size all socket buffers, and followers fetch 4 MiB at a time, as `deploy/hosts` already did. A fixed buffer of 64 KB allows about 64 MB/s at a round trip of 1 ms, so 4 MB take 60 ms (computed).
With more than four brokers its transaction log has Kafka's 50 partitions, since with four only four brokers could lead shards.

`num.replica.fetchers` is unchanged. With even shards, a follower takes one or two shards' partials from each leader, and each leader has a fetcher already. More would keep an fsync of decisions or results from holding up partials,
but only where a hash happens to part them. No gain was measured.

## Runs

**No save was timed, so the gains above are computed.** The simulator has no replicas, and cannot lose a log's tail. `LostPartialsIT` does that on real brokers.

Three brokers and two nodes shared four cores of a busy machine, with faults near closes:
`weir faults --profile BROKERS --only KILL,FREEZE --shards 3 --nodes 2 --scale 0.001 --cpus 0.4 --duration 150`.

| Build, in the order run | Faults that cost at most one window | The worst delay | Replay |
|---|---|--:|---|
| New | 7 of 9 | 12.5 s | **1 of 21 windows** |
| Before | 6 of 8 | 13.9 s | All 20 |
| New, with later changes of the main line | 7 of 8 | 12.9 s | All 21 |

No run had a wrong or repeated result. In each, the worst delay followed the controller's death 0.12 s after a close. In the first, 8.1 s of it was one claim.

**The first run's replay is unexplained.** From the second window on, which had skipping and a rescue, replay gave no result that could be compared. The harness did not say why, and now logs it.
That build also had the first version of smaller cells. Two shorter runs of it replayed all their windows.

`weir faults power-cuts --cuts 3` had an exact answer 13 to 19 s after each return of Kafka. Its bills across the first two cuts were refused, and the next ones were right. It was stopped before the third's bills and its verdict.

Not tried: brokers in racks, and a cluster of three that refuses the topic.
