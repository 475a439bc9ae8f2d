# A slow merger hands its shards to their standbys

Status: current. The rule was chosen on recorded reports, and has not itself run at full size.

**Problem.** A run at full size had 24 shards on eight mergers of two cores. The host of one took 1.6 to 2.0 of its machine's four cores for most of five minutes.
That merger was last in nearly every window. In a burst's window the others had committed by 0.8 to 1.0 s, and it by 1.8 s. In others it committed at 2.0, 2.4, 2.5 and 2.7 s, when all the rest had by 1.8 s.
Its standbys held every partial, and a claim between closes takes 0.12 s.

| Option | Verdict |
|---|---|
| The group's leader weighs nodes by their reports | Not built. It can act only by a rebalance, which every reader joins and which may move partitions |
| A shard's replicas compare the time that each took to add the same partials | Not built. It would show a recovery without a trial. But a standby puts some adding off, and no recording has the figure, so the rule could not be tried on real hosts |
| **A standby's heartbeats say when its node committed its own shards, and the leader compares** | Chosen (`SlowNodeDetector`). It measures what matters, one node decides, and the group is not involved |

## The rule

A close counts against a node, for one partner, if both of these hold:

1. Its **first** commit came over a fortieth of the deadline after the partner's **last**. One large shard or one slow broker cannot cause that, and a slow reader delays both.
2. Its last commit came after the partner's last would have, if that grew in proportion with one more shard. So an only partner is not given more than helps.

After three such closes in four, the leader offers that partner one shard. The partner claims it between closes, as it would for [an even share](../experiments/groups/closing-many-groups.md).
A node with one shard is not judged, unless it has lately proved slow. Nor is a job whose windows are not long.

The slow node claims nothing for 60 windows, and then takes its share back. If it is still slow, that costs three more slow closes, and the next rest is twice as long, up to 480 windows.

## Replayed

The rule was applied to the `WindowCloseReport`s of that run, 32 windows, and of the run before it on the same machines, 25 windows. Every ordered pair of mergers was taken for partners: 7 pairs with the slow one first, and 49 others.
The replay shows when the rule would first have fired, and not what the handover would have gained.

| Own commit, margin, closes | Slow pairs found, of 7 in each run | Other pairs that fired, of 49 in each run |
|---|---|---|
| First, none, 3 of 4 | 7, 7 | 11, 6 |
| First, 50 ms, 2 of 2 | 7, 7 | 5, 4 |
| First, 100 ms, 2 of 3 | 7, 7 | 2, 4 |
| First, 50 ms, 3 of 3 | 7, 4 | 0, 0 |
| First, 50 ms, 3 of 4 | 7, 7 | 0, 0 |
| Median, 100 ms, 3 of 4 | 7, 7 | 0, 11 |
| **First, 50 ms, 3 of 4, with the second condition** | 7, 6 | 0, 0 |

In the later run it fires after the fourth close for five partners, and after the fifth and sixth for the other two. That is in calm, at least five windows before the first close that this merger made late.
In the earlier run it fires after the seventh close for five partners, and after the twelfth for one. The thresholds were chosen on these same two runs, with one slow host between them.

## On real processes

One broker, one reader and two mergers of one core each ran six shards, with `weir firehose pump --partitions=6 --rate=60000 --campaigns=100000`. Busy loops were then started on one merger's core.
(`scripts/large-load-trial` did not start on four cores.)

| Busy loops | Its first and last commits, ms | Its partner's last, ms | What happened |
|---|---|---|---|
| 3 | 312 to 633, and 567 to 1,122 | 342 to 693 | **Nothing moved in seven closes.** Only two counted against it |
| 8 | 682 to 1,043, and 1,249 to 1,460 | 549 to 687 | Two of three closes counted. Then its heartbeats came late, and the standby took over as from a dead leader |

So the rule is slow to act where a node closes its shards one after another, since its first commit is then early. At full size a merger closes its three at once.

## Standbys on different nodes

One merger stood by for two of another's three shards, and in an earlier run for all three. A move of a replica now prefers a pair of nodes that share no shard yet (`WorkPlacement`), and two nodes that share two shards lead one each (`EvenLeaders`).
With eight mergers that join one, two, four or eight at a time, each one's three shards have three different standbys. A tie-break alone failed when they joined one at a time, since a newcomer took the lowest shards, all from one node. Zones leave fewer pairs to choose from.

## What is left

- The first shard's leader stays beside the composer, so a slow node may keep that one.
- Each node times its commits by its own clock. One whose clock is ahead by more than a third of a close looks slow, and loses its share.
- **A long collection.** One pause of 441 ms made a standby claim two shards that were about to be committed, and the window ended at 2.17 s instead of 1.36.
  In both runs, the five pauses over 200 ms all began with the heap over 95% full, and each grew it, by 116 to 266 MB. The 1,300 young pauses that began with more room took at most 155 ms.
  So the likely cause is that survivors were copied into memory that had never been touched, after large arrays had used up G1's reserve. `HeapGrower` does not prevent that. A larger `G1ReservePercent`, or a cap on the young generation, is untried.
- Those two claims took 358 and 447 ms. Each had to abort an open transaction while the brokers were busiest. Retries are only 10 to 100 ms apart, and the steps were not timed.
