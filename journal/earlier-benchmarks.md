# Earlier benchmark runs

What [the benchmarks](../docs/benchmarks.md) said before their latest runs, kept for the runs that were
not repeated and for the bad ones. The method is the same. [Speed](speed.md#earlier-runs) has older ones.

## The reference load

Commit `182db53`, with `--java-opts=-XX:+UseTransparentHugePages`.

```sh
./weir bench capacity --replay --systems flink,exact,weir:1.2
```

| Run | System | CPUs used | Events/cpu-s | x Flink | Good | Decoded | Worst delay |
|---|---|---|---|---|---|---|---|
| 1 | `weir:1.2` | 1.16 | 1,713,000 | 7.0 | 100% | 8% | 150 ms |
| | `exact` | 2.07 | 963,000 | 4.0 | 100% | 100% | 83 ms |
| | `flink` | 8.10 | 243,000 | 1 | 100% | 100% | 625 ms |
| 2 | `weir:1.2` | 1.08 | 1,834,000 | 7.2 | 100% | 8% | 201 ms |
| | `exact` | 1.88 | 1,061,000 | 4.1 | 100% | 100% | 86 ms |
| | `flink` | 7.79 | 256,000 | 1 | 100% | 100% | 187 ms |
| 3 | `weir:1.2` | 1.11 | 1,787,000 | 6.7 | 100% | 8% | 144 ms |
| | `exact` | 1.83 | 1,085,000 | 4.1 | 100% | 100% | 82 ms |
| | `flink` | 7.47 | 266,000 | 1 | 100% | 100% | 208 ms |

The quota was 58%, 64% and 66% of what `--exact` used. In each run, replay reached the same decisions
and the same 2,962 records, with results and partials deleted. Flink had 16 cores, and used 2.2 at
normal load. One more run, `--replay --systems weir:60%` at `25cc28a` on another machine, gave Weir
1.26 CPUs where `--exact` used 2.10: 100% good, 8% decoded, within 110 ms, and replay identical.

`v0.1-baseline`, as `checkout`, has about the same capacity, and is slower to answer on a tight
budget. These three runs shared the machine with those of [one core](#one-core). All were 100% good.

| System | Events/cpu-s, thousands | Worst delay, ms |
|---|---|---|
| `weir:1.3` | 1,675, 1,573, 1,782 | 185, 244, 172 |
| `weir:2` | 1,547, 1,478, 1,561 | 139, 175, 126 |
| `checkout:1.3` | 1,610, 1,632, 1,691 | 745, 246, 432 |
| `checkout:1.6` | 1,349, 1,389, 1,408 | 185, 282, 146 |

## Below the cliff

Commit `e39c19a`, with two whole benchmarks on the machine at once. Replay was identical for all three.

| System | Share of `--exact`'s CPU | Good | Worst delay |
|---|---|---|---|
| `weir:1.2` | 53% | 57% | 656 ms |
| `weir:1.1` | 49% | 21% | 1,321 ms |
| `weir:1.1` | 48% | 21% | 1,236 ms |

## Other loads

Commit `e39c19a`, with `--systems flink,exact,weir:N` and `--scenario NAME` or `--campaigns 820`.
Flink and `--exact` were 100% good throughout. "Stolen" is the CPU time that the host withheld during
the run. A third run of the first load and of the last gave no figures: the generator fell behind,
with 170 s and 114 s stolen.

| Load | N | Stolen | Weir, events/cpu-s | Good | Worst delay | `--exact` | Flink |
|---|---|---|---|---|---|---|---|
| 820 campaigns | 1.65 | 1 s | 1,149,000 | 0% | 2,509 ms | 783,000 | 196,000 |
| | 1.65 | 48 s | 1,105,000 | 20% | 2,196 ms | 787,000 | 200,000 |
| `no-keys` | 1.7 | 0 s | 1,205,000 | 100% | 244 ms | 912,000 | 244,000 |
| | 1.7 | 53 s | 1,170,000 | 0% | 1,441 ms | 767,000 | 183,000 |
| | 1.7 | 26 s | 1,119,000 | 100% | 1,136 ms | 845,000 | 216,000 |
| `heavy-tail` | 1.25 | 23 s | 1,747,000 | 100% | 132 ms | 933,000 | 241,000 |
| | 1.25 | 3 s | 1,773,000 | 100% | 144 ms | 1,007,000 | 256,000 |

Later runs, at `25cc28a`, with at most 3 s stolen:

| Load | N | Weir, events/cpu-s | Good | Worst delay | `--exact` | Flink |
|---|---|---|---|---|---|---|
| 820 campaigns | 1.9 | 1,123,000 | 100% | 547 ms | 888,000 | 227,000 |
| | 1.9 | 1,164,000 | 100% | 374 ms | 901,000 | 237,000 |
| | 1.9 | 1,150,000 | 100% | 487 ms | 911,000 | 238,000 |
| `heavy-tail` | 1.25 | 1,841,000 | 100% | 98 ms | 1,007,000 | 255,000 |

`flink-sql:16` on the reference load, in one run, took 221,000 events/cpu-s and was up to 5.2 s late.

With 820 campaigns on 1.65 CPUs, one window in each of the first two runs missed its deadline. At `de81c27`, in one run beside no
standard Flink, the same budget was 100% good at 1,220,000 events/cpu-s and within 437 ms. In that run `flink-fastest`, on 10 cores, was
100% good at 490,000.

The lateness was a regression. Side by side on another machine, with 820 campaigns, in one run:

| CPUs | `25cc28a`: good, worst delay | `de81c27` |
|---|---|---|
| 1.65 | 100%, 973 ms | 100%, 480 ms |
| 1.4, too few to scan | 0%, **2,505 ms** | 2%, 1,708 ms |

That has since been mended.

## One core

Commit `182db53` and huge pages, `--heap 512m`, three runs, each with its own broker and cores.

| `capacity` with | Burst, events/s | CPUs used | Good | Worst delay, ms |
|---|---|---|---|---|
| `--scale 0.0125 --partitions 1 --systems weir:1` | 500,000 | 0.56 to 0.62 | 100%, exact | 97, 107, 76 |
| `--scale 0.01 --burst-factor 20 --systems weir:1` | 1,600,000 | 0.85 to 0.92 | 100% | 132, 187, 202 |
| The same, `weir:0.4` | 1,600,000 | 0.39 | 0% | 719, 472, 215 |
