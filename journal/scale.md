# Scaling out on separate machines

The figures are in [docs/scaling.md](../docs/scaling.md). This is how they came about, failed runs
included: first what broke on the older builds (steps A to F), then [what was changed](#what-was-changed)
and how that fared (steps G to J).

## What was expected to break, and did not

A hundred nodes started in the same second, agreed a charter, shared 400 partitions and 16 shards,
probed 58 brokers' clocks, and published 1,640 rows a window in about 0.6 s. They did not rebalance
during the burst at 10M events/s.

## What broke

**A node thinks that it has a core when it has half.** At 0.9M events/s a one-core machine was 1-5%
idle, while Weir's process had used 0.44 cores. The rest went to the network tunnel, the kernel and
the hypervisor. A lane counts all its time in `poll` as idle, so it saw a spare core, went back to
exact again and again, and starved its own merger: claims took 450 ms and seats fenced each other.
Four such nodes at 3.6M/s gave no good answer and 4 late windows of 9. Five were no better. With
`--cpus` at what the process really gets, and less load on each node, no window was late. *Option not taken:* read the
machine's idle time and budget from that. It is likely the right fix, but on cores shared with a
broker it could make a node shed for no reason, and that needs measuring.

**The slowest node sets everybody's accuracy.** Partitions were placed by declared CPUs, but the
scan capacity of equal machines differed by 1.6 to 1.8 times. Sampling saves only about 1.3 to 1.6
times over exact decoding here, because fetching dominates. So by the time half of the nodes sample,
the slowest is at its limit, and one shed block costs every group its bound. Twenty nodes at 9.7M/s
gave 0% good answers while nearly all of them had CPU to spare.

**The tap stopped paying.** With 6 taps on 9 or 12 partitions a node took 4.1-4.7M events a
CPU-second. With 84 taps on 100 partitions it took 1.45M, no better than with none, and with 60 on
400, 1.6M. The likely cause is that spread keys leave a digest about one event for each stratum, so
that it is no summary; this was not confirmed.

**A node far behind does not get back to its digests.** Two tapped nodes at 1.8M/s each met the
burst in exact mode, were 3 s behind within 6 s, and never recovered. Digests are kept for 3 s, and
the log was more than those machines could fetch. Two windows were still unpublished when the nodes
were stopped, 13 s after the burst, and `verify` failed that run for it.

**One connection carries about 100 MB/s here.** With hashed keys and five brokers, the node with
the hot partitions fell 1-2 s behind at 600k events/s with its process at 0.3 cores, and every burst
window was missing input. Round trips under load were 5-20 ms. `Feed` opened more connections only at
900k events/s from one broker, which was tuned on loopback. Steps A to F use spread keys, mainly
because hot partitions would overfill 24 GB disks.

## Wrong guesses

- I blamed that backlog on first touching a virtual machine's memory (464 MB/s against 4.3 GB/s) and
  on BBR. It was still there with memory touched beforehand and CUBIC. Both were kept for later runs.
- I expected more tight nodes at full `--cpus` to help. Five had 5 late windows to the 4 of
  four, and decoded twice as much.

## Runs left out of the ladder

Besides those above:

- 3.6M/s on 50 machines while 149 more were being added. One broker and one node stopped answering
  some peers, and the generators fell 35 s behind. Every promise held in all four jobs; the wide
  one stayed 100% good and the three tight ones did not (0-22%).
- 10M/s with the tap on 400 partitions: the generators managed 7.7M/s and were stopped after 80 s of
  the burst. Wide was 100% good; 11 tapped nodes and 17 untapped ones, 0%. Every promise held.
- Twice the delay on links began only after the load had ended. In a short run of its own, with links
  between brokers left alone, 50 wide nodes stayed exact at 10M/s, with delays under 0.95 s.

## What was changed

**Partitions go by measured speed** (`Speeds`, `Balancer`). The group's leader reads the nodes' own
capacity figures. In step F a node's exact capacity before the burst foretold its capacity in the
burst to about 12%, with differences exaggerated (2.2 times before, 1.8 during), so placement can be
right before a burst comes. Nodes are compared only with each other, and only a difference of a
fifth for three windows counts.

- *A fixed piece of work, timed,* would not depend on the load. It was not tried: it would miss the
  tunnel, the cache and a seat's cost, which are much of the difference.
- *Each node asking for a rebalance when its own figure changes* needs no status topic, but an event's
  cost halves on every node when a burst comes, so all would ask at once.
- *The first version believed a measurement in full.* With 25 nodes on 100 partitions, all overloaded,
  nodes went from 5 partitions to 4 and back, and one from 3 to 4 to 2, in two rebalances 51 s apart. A
  node that sheds blocks looks slower than it is. A sampling node's speed now moves half way.
- In steps I and J it rebalanced before the burst, and then once or not at all in it. Tight nodes
  carried up to 510,000 events/s. In I none shed a block, and in J one did. That is better than steps
  D to F, but they had more CPU and the load did not last, so **the gain is not shown**.

**Partitions are summed as they close** (`RunningSums`). With 24 partitions the rows were
written 100-180 ms after the last partial, so the sums now begin with the first partition to close,
and the decision records the order for replay. With 400 partitions of hashed keys the same gap was
then 40-210 ms. With spread keys at 10M/s it was still 200-550 ms, and the partials themselves took
300-500 ms to be written. More shards should help there, and were not tried.

**Fetching suits many brokers.** A connection passes partitions to another at 250,000 events/s or
when it falls behind (`Routes`); a node with many brokers asks each less often; and responses share
pages of direct memory, where six whole buffers had sent the rest to the heap. None of the three was
measured alone, nor on a broker with stock buffers.

### Runs on the way

| Load | Layout | Result |
|---|---|---|
| 1.2M/s, spread, before these changes | 3 x 0.38 | 100% good, 69% decoded, 1.35M a CPU-second |
| | 2 x 0.5, each pinned to one core of two | 100% good, 6% decoded, 1.59M |
| | 1 pinned to one core of four | 100% good, 8% decoded, 1.96M |
| 2.4M/s, spread | 6 x 0.35 | 100% good, 28% decoded, 1.40M, longest delay 0.43 s |
| | 2 pinned to one core of two | 100% good, 16% decoded, 1.76M, longest delay 0.96 s |
| 10M/s, spread, 100 partitions, 91 machines | 25 x 0.35 | Nearly every node shed blocks; rows written 1.1-2.1 s after the close |
| | 7 pinned to one core of two | All shed blocks; 1.6-2.6 s |

The last load was carried in full but **not verified**: the census, at one thread for a partition, had
not finished when its time ran out. It can now be split by window.

### More wrong guesses

- A second core for the tunnel, with the node pinned to the first, doubled what sampling saves on idle
  hosts. At 10M/s the hosts were busy, the tunnel took more than its core, and it was the worst layout.
- Hashed keys make partials small, so I expected them to be the easier way to 10M/s, and went there
  without first writing 500,000 events/s to one partition on a few machines. That test would have cost
  a tenth of step I.
- I put step I down to the generators' 80 KB batches. With 900 KB the rate held for 20 s longer and
  then fell as before, and closes were slower. The larger batches were not kept.
- When step G cost 0.92 us an event where 0.7 had been usual, I suspected the scan's new layout. The
  older build cost the same on the same hosts.

### Still open

The tight layout has not been good at 10M events/s. The next run to make is spread keys on 100
partitions, one job alone, on 25 nodes at `--cpus 0.47`, with twelve shards.
