# Kestrel's whole burst

## The problem

With spread keys no layout had answered 40M events/s well. Twenty readers of four cores left 2 to 5% of
every window unread, and sent 500 MB for each. The cures are in [the clock ends reading](clock-ends-reading.md)
and [one partial for each reader](one-partial-per-reader.md). This entry has the runs at full size that
shaped them. The final figures are in [docs/scaling.md](../docs/scaling.md).

## The runs on the way

All had 400 partitions and 820 campaigns on 40 brokers, and bursts of 30 to 120 s. Each line is one run.

| Readers | Keys | What it tried | Slowest, s | Median spend bound | Spend within ±1% |
|---|---|---|---|---|---|
| 10 of one core | Spread | The first build of the new reader | 1.30 | ±2.4-2.5% | 60% |
| 10 of one core | Hashed | The same; equal events for each partition | 0.94 | ±1.38%, then ±0.75% | 70%, then 85-87% |
| 8 of four cores | Spread | The same | 1.65 | ±1.9-2.4%; 1.6% missing in two of three | 0-60% |
| 32 of one core | Spread | The same cores, on 32 machines | 0.59 | ±0.74% to exact | 100% |
| 10 of one core | Hashed | Lightest partitions first | 0.79 | ±0.75% | 83-87% |
| 10 of one core | Hashed | Reservoirs shrunk to 78% | 0.84 | ±0.95% | 54-81% |
| 10 of one core | Hashed | Not shrunk; beside a job of 32 | 1.46 | ±0.75% | 83-89% |
| 10 of one core | Hashed | Spare room for large strata; beside a job of 32, started 15 s before the load | 1.29 | ±1.35%, then ±0.75% | 40%, then 85-89% |

## What we learned

- **Eight readers of four cores were limited by their machines' network**, which the same four cores had
  to tunnel. The same number of cores on 32 machines read everything. We had expected the merger to be
  the limit.
- **Two jobs at once spoil both.** Hosts then took 20 to 49% of many machines' time, and the job of 32
  readers took up to 1.25 s where alone it took 0.4 s. The final runs had one job at a time.
- **A job that starts under load has a bad first window.** In the last run above it came 17 s late, with
  0.4% missing, while ten cold nodes joined one after another. A stale handover mark was the likely cause,
  and is [fixed](handover.md); the final runs began 25 s or more before the load, and do not test it.
- **Placement by measured speed was left as it was.** It already existed, and hashed keys met their target
  with it. Shards follow partitions (one for each 50, at most 8) and not groups, because the number of
  groups is unknown when a job is founded.

## What is still missed

The last two planned runs, hashed keys on 31 readers and a job of 217 readers, were started, but the
machines were released before their results were copied. They count for nothing. The round used 1,000
core-hours of machines, and about 40 on a quiet machine for benchmarks.

On one small node the new reader is worse than the old. At 0.27 CPUs its worst bound is about 1.3 to 1.6
times as wide, and good capacity is 3.4 to 3.8 times the fastest Flink's, where four was the target.
[docs/benchmarks.md](../docs/benchmarks.md) has the figures. We did not find the cause. It fetches 10 to
40% more bytes for a wider bound, which points at arcs of only a few batches, each of which wastes a batch
and a half. It also no longer shrinks its reservoirs, and where groups are small, decodes are most of the cost.
The main cause [turned out to be another](level-keep.md).
