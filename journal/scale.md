# Scaling out on separate machines

The figures are in [docs/scaling.md](../docs/scaling.md). This is how they came about, failed runs
included. The engine was not changed in this round: a new build took three minutes to reach 200
machines, and no change could have been measured there in the time left.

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

**The slowest node sets everybody's accuracy.** Partitions are placed by declared CPUs, but the
scan capacity of equal machines differed by 1.6 to 1.8 times. Sampling saves only about 1.3 to 1.6
times over exact decoding here, because fetching dominates. So by the time half of the nodes sample,
the slowest is at its limit, and one shed block costs every group its bound. Twenty nodes at 9.7M/s
gave 0% good answers while nearly all of them had CPU to spare. Placing by measured capacity is the
next thing to try; `NodeStatus` already has the figure.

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
window was missing input. Round trips under load were 5-20 ms. `Feed` opens more connections only at
900k events/s from one broker, which was tuned on loopback. The ladder uses spread keys, mainly
because hot partitions would overfill 24 GB disks, so this is open.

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
- Twice the delay on links began only after the load had ended, so it got a short run of its own.
