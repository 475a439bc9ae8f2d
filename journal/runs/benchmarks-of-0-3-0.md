# The benchmarks of 0.3.0

**Problem.** [The benchmarks](../../docs/internals/benchmarks.md) had figures from before the reader and the close were rebuilt. Each was measured again or removed.

**With few groups, the rebuilt path gains little or nothing, and under overload it is worse.** With 250,000 campaigns it has over a fifth more good capacity than `cf026fb1`.

Each of three batches had a fresh VM of 32 EPYC vCPUs. All systems ran on Java 25. `cf026fb1` did not take turns: it read the same live input in the same trial, as Flink and `--exact` did.
"Wait" is how long the VM's CPUs waited for the host's, in all. It was long in the last two batches. Every trial that finished passed its check. In all this took about 33 core-hours.

## Overload, at `b4b4d3af`

Both kinds of keys ran at once, on 16 cores each, with Kafka's log in memory. Waits were 21, 9 and 17 s. The first hashed trial started again once, as the pump fell 6 s behind.

```sh
taskset -c 0-15 ./weir bench overload --firehose --warm-up 30 --scenario reference --work-dir /dev/shm/a --checkout OLD \
  --systems exact:2,weir:0.9,weir:0.75,weir:0.6,weir:0.45,weir:0.3,weir:0.2,weir:0.15,checkout:0.6,checkout:0.3   # and spread-keys, on 16-31
```

Seeds were 41035463, 888428326 and 595939213 hashed, and 420370763, 761251581 and 337050343 spread. `--exact` used 1.17, 1.39 and 1.36 CPUs, and 1.41, 1.37 and 1.38.
A cell has each window's median bound on spend in ±%; its spend within ±1%; and the longest delay in ms. A bound in the hundreds of thousands or more means that input was missing.

| Keys | CPUs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| hashed | 0.9 | 0.11 0.11 0.11; 83 85 65; 439 | 0.77 0.74 0.74; 71 56 55; 495 | 0.74 0.74 0.74; 82 83 71; 399 |
| hashed | 0.75 | 1.31 0.65 0.53; 73 75 55; 501 | 0.78 0.76 0.76; 68 52 50; 477 | 2.63 1.72 0.92; 58 65 52; 551 |
| hashed | 0.6 | 1.56 0.67 0.70; 62 75 55; 545 | 4.43 2.86 1.36; 45 38 41; 572 | 3.19 2.32 1.79; 57 57 49; 650 |
| hashed | 0.45 | 5.48 2.79 2.24; 57 60 43; 852 | 4.28 2.86 2.52; 52 38 32; 829 | 7.08 3.51 5.48; 47 49 32; 1143 |
| hashed | 0.3 | 6.68 4.10 4.08; 43 62 50; 936 | 8.17 6.04 4.11; 27 56 55; 1060 | 8.21 5.91 4.19; 34 60 56; 1101 |
| hashed | 0.2 | 12.77 8.74 6.95; 15 36 52; 1897 | 4644947 14.88 13.64; 0 0 14; 2331 | 18.16 9.02 10.58; 0 43 12; 1847 |
| spread | 0.9 | 2.28 1.76 1.57; 0 60 63; 625 | 1.85 1.48 1.46; 0 68 65; 431 | 2.11 1.59 1.33; 58 62 76; 477 |
| spread | 0.75 | 2.32 2.07 1.94; 0 60 60; 624 | 2.86 1.90 1.94; 0 60 60; 449 | 2.57 1.92 1.79; 0 60 60; 705 |
| spread | 0.6 | 3.10 2.53 2.53; 0 60 60; 606 | 4.30 2.31 2.38; 0 60 60; 522 | 3.21 2.37 2.28; 0 60 60; 541 |
| spread | 0.45 | 4.50 3.54 3.35; 0 60 60; 766 | 4.15 3.15 3.37; 0 60 60; 787 | 4.54 3.20 3.34; 0 60 0; 668 |
| spread | 0.3 | 6.57 8.57 5.68; 0 0 43; 1272 | 5.87 5.16 5.34; 0 58 54; 989 | 7.50 5.58 5.04; 0 58 54; 1138 |
| spread | 0.2 | 6048996 2138890 1149992; 0 0 0; 2566 | 16.53 10.01 947635; 0 0 0; 2640 | 21.54 14.24 11.13; 0 0 0; 1873 |

On 0.15 CPUs, 17 of 18 windows missed input, and each run's worst delay was 2.7 to 3.9 s. The chart's CSV was written from this table, from 0.3 CPUs up.

| Worst window's bound, ±% | Now | `cf026fb1` |
|---|---|---|
| Hashed, 0.6 CPUs | 1.56, 4.43, 3.19 | 0.77, 2.72, 2.64 |
| Hashed, 0.3 | 6.68, 8.17, 8.21 | 4.69, 5.48, 5.74 |
| Spread, 0.6 | 3.10, 4.30, 3.21 | 3.02, 2.87, 2.64 |
| Spread, 0.3 | 8.57, 5.87, 7.50 | 6.49, 5.48, 5.61 |

The new code is wider in all twelve pairs. The cause was not traced. The old code is also worse here than in [its own runs](release-benchmarks.md), perhaps as twenty nodes shared the machine.

## Good capacity

The commands are the manual's, with `--checkout` and the systems below. Blocks ran as a copy of the checkout, with `results: blocks` in its `examples/pacing.yaml`.
A cell has thousands of events for each CPU-second; the lower of good groups and good spend in %; and the median and longest delay in ms.

Spread keys and Zipf campaigns are of `f09af7f4`, with Kafka's log in memory. Waits were 408, 208 and 1,405 s, over all loads.

| Spread; seeds | 540152417, on its second attempt | 49112406 | 469976201 |
|---|---|---|---|
| `weir:1` | 1,948; 0; 950, 1041 | 1,980; 0; 728, 938 | 1,976; 0; 738, 928 |
| `weir:1.15` | 1,713; 0; 783, 817 | 1,708; 0; 718, 797 | 1,698; 0; 719, 920 |
| `weir:1.3` | 1,508; 23; 665, 1161 | 1,508; 0; 716, 1486 | 1,516; 0; 718, 1700 |
| `weir:1.5` | 1,339; 100; 263, 292 | 1,332; 100; 334, 457 | 1,334; 100; 354, 446 |
| `weir:1.8` | 1,352; 100; 215, 257 | 1,219; 100; 257, 371 | 1,362; 100; 290, 308 |
| `checkout:1.3` | 1,506; 0; 1002, 1535 | 1,496; 2; 872, 1045 | 1,505; 2; 784, 1106 |
| `checkout:1.5` | 1,322; 100; 437, 472 | 1,322; 63; 395, 451 | 1,316; 100; 416, 458 |
| `checkout:1.8` | 1,222; 100; 341, 353 | 1,228; 100; 346, 421 | 1,228; 100; 292, 388 |
| `exact:2` | 1,389; 100; 207, 234 | 1,377; 100; 238, 267 | 1,405; 100; 236, 274 |
| `flink-fastest:8` | 461; 100; 191, 192 | 472; 100; 215, 232 | 479; 100; 224, 233 |

| Zipf; seeds | 704673587 | 668493403 |
|---|---|---|
| `weir:1.5` | 1,391; 100; 1419, 1436 | 1,339; 100; 1245, 1680 |
| `weir:2` | 1,337; 100; 1281, 1421 | 1,351; 100; 1240, 1420 |
| `weir:2.6` | 1,316; 100; 1053, 1378 | 1,290; 100; 1215, 1222 |
| Blocks, on 2.6 | 1,347; 100; 357, 450 | 1,310; 100; 332, 365 |
| `checkout:2` | 1,190; 67; 1970, 2220 | 1,112; 100; 1774, 1940 |
| `checkout:2.6` | 1,095; 100; 1759, 1794 | 1,080; 100; 1691, 1802 |
| `exact:3` | 1,337; 100; 1061, 1363 | 1,287; 100; 1025, 1527 |
| `flink-fastest:8` | 466; 100; 922, 1360 | 456; 100; 1159, 1175 |

Nothing under 1.5 CPUs was tried with Zipf campaigns. The first run's Zipf trial was cut off by the batch's time limit.

**Hashed keys failed in all three runs of that batch.** With eleven systems on 26 cores, the pump fell 3 to 5 s behind twice in each, and time ran out.
They ran again at `a4052a29`, with seven systems and the log on disk. Two of those three trials were cut off by the time limit too, with nothing measured.

| Hashed; seed | 889653725 |
|---|---|
| `weir:1.05` | 1,886; 54; 385, 626 |
| `weir:1.2` | 1,684; 100; 118, 201 |
| `weir:1.4` | 1,707; 100; 133, 133 |
| `checkout:1.2` | 1,816; 100; 104, 128 |
| `checkout:1.4` | 1,665; 100; 115, 122 |
| `exact:2` | 1,659; 100; 119, 181 |
| `flink-fastest:8` | 623; 100; 174, 207 |

**A wrong guess** was that the reader's gain on the large load would show here, so that the CPUs tried should start lower.

## A tenth of the large load, at `a4052a29`

`scripts/large-load-trial --readers 4 --load calm=20 --load burst=40 --load tail=10`, and the same with `--set 'results: blocks'`. All spend was within ±1% in all 42 windows, and no value was wrong.
The pump often missed its 4M events/s, so these runs are weaker evidence than [the first ones](first-runs-of-the-new-path.md), which also have `cf026fb1`.

| Wait, s | Form | M events/s in the burst's windows | Last row of each of seven windows, ms |
|--:|---|---|---|
| 844 | JSON | 2.10, 0.61, 0.71, 1.26 | 1191, 918, **2301**, **2208**, 1416, 1180, 1429 |
| | Blocks | 4.00, 3.98, 3.60, 4.03 | 755, 495, 649, 693, 794, 643, 504 |
| 397 | JSON | 2.71, 3.01, 2.81, 4.14 | 1077, 1216, 1113, 1723, 1261, 1623, 1207 |
| | Blocks | 3.18, 3.18, 3.57, 2.44 | 911, 492, 635, 710, 738, 532, 704 |
| 189 | JSON | 3.85, 3.61, 4.03, 3.75 | 1187, 1074, 1291, 1755, **2031**, 1634, 1111 |
| | Blocks | 3.90, 2.67, 4.45, 4.20 | 849, 462, 1025, 628, 698, 657, 527 |

## Next

- Find why bounds under overload are wider than at `cf026fb1`, and why a node with few groups is hardly cheaper.
- Finish three runs of hashed keys and Zipf campaigns, and repeat the large load, on a quiet host.
- Measure the four tables below again. No time was left for them, so they left the manual. They are **of older builds**, and stand here as they stood there.

## Other jobs

Here Weir runs with `--exact`, against Flink SQL with its own Kafka connector and JSON format. Figures are thousands of events
for each CPU-second. Flink's p99 is exact, and Weir's within 0.8%.

| `NAME` | `RATE`, `W`, `F` | Weir | Flink SQL | Ratio |
|---|---|--:|--:|--:|
| [`yahoo`](../../examples/yahoo.yaml): the Yahoo Streaming Benchmark | 100000, 2, 4 | 883-1,005 | 419-482 | 2.1-2.2 |
| [`access-log`](../../examples/access-log.yaml): four regular expressions | 40000, 4, 6 | 397-433 | 105-117 | 3.7-3.8 |
| [`cdn`](../../examples/cdn.yaml): a p99 | 200000, 3, 6 | 956-1,180 | 282-342 | 3.4-3.5 |

```sh
./weir bench capacity --example NAME --rate RATE --partitions 8 --warm-up 30 --runs 3 --systems exact:W,flink-sql:F
```

## Kinds of input

`./weir bench inputs --windows 2` holds a node that reads 20 partitions and merges to one core, under a steady load that used
52 to 89% of it. Recounts are off. These ran on Java 25 with AVX2, ten at a time, with Kafka's log in memory. Every answer
was good, except that one window with a nested price had 94%.

| Input | ns of CPU an event: median (range) |
|---|--:|
| Hashed keys | 589 (578-630) |
| Avro | 630 (612-644) |
| A nested price | 631 (625-640) |
| Protobuf | 672 (658-674) |
| `--exact` | 768 (749-791) |
| No keys | 792 (785-819) |
| Spread keys, 820 campaigns | 848 (797-872) |
| gzip | 984 (946-1,037) |
| Uncompressed batches of 33, TLS, no keys | 1,575 (1,409-1,651) |
| Nested events of many shapes, 1 KB | 1,690 (1,524-1,781) |

## A million groups

`./weir bench many-groups GROUPS` sends 400,000 events/s with spread keys to 400 partitions. Every group is in every window, and
the other events follow Zipf's law. Two readers have one core each and two mergers two, with recounts off. A stock consumer
on one thread reads and checks every row. No value was wrong.

| Case | Windows on time | Read after, s | Spend within ±1%, worst window | Both mergers' µs a row |
|---|--:|--:|--:|--:|
| 250,000 groups, in a fivefold burst | 6 of 6 | 0.5-1.4 | 100% | 17-20 |
| A million, with `--burst 0 --set 'results: blocks'` | 9 of 9 | 0.5-1.4 | 100% | 5.5-7.8 |
| A million JSON rows, with `--burst 0` | **6 of 9** | 1.5-3.0 | 100% | 7.2-9.8 |

The host held up the machine's CPUs in two runs, which had all three late windows. In the quiet run, blocks were read after 0.5
to 0.7 s. JSON rows were written after 0.6 to 0.9 s, and read after 1.5 to 1.6 s. Kafka's log was in memory. The nodes' first
35 s or so are left out, and JSON was late then in every run.

In the burst the readers were nearly full. A window in which they [skip even 0.1%](../../journal/experiments/groups/closing-many-groups.md) has under half of its spend within ±1%.

## A gateway in a burst

`./weir bench gateway-burst --bots 300 --subscribers 500` publishes 1.6 million rows a window, some windows inexact, and checks every answer. A new gateway
of four cores had 250,000 budgets, and [5,000 totals a second](../../journal/decisions/gateways-in-a-burst.md#where-it-stands). These are two runs.

| | Aim | While all is exact | With inexact windows |
|---|--:|--:|--:|
| From the commit to the last stream | 0.3 s | 0.08-0.13 s | 0.08-0.16 s |
| To the last bot's `left` | 0.5 s | 0.13-0.28 s | 0.33-**0.56** s |
| To the last alert | 1 s | 0.52-0.89 s | Not measured |
| p99 of totals | 50 ms | 3-16 ms, and up to **150** at first | **254-503 ms** |

In one run at 10,000 totals a second, with no budgets, p99 was 5 to 22 ms, **96** at first, and up to **353** with inexact windows.

## Totals over a month

`./weir bench history --gateway-cpus 0-3 --dir DIR` publishes 30 days of a million groups, and starts a gateway with an empty disk,
1 GB of heap and 1,000 streams. While full windows arrive, it asks for 10,000 totals a second, of today and of the 30 days.
None of 3.6 million totals was wrong or refused, and every bill was right.

| | Aim | Measured |
|---|--:|--:|
| From an empty disk to today's total | 60 s | 9-10 s |
| And to that of 30 days | | 13-15 s |
| p99 of totals in the first 30 s | 50 ms | **804-1,108 ms** |
| And in each later 30 s | 50 ms | 15-**169** ms |
| Today's top ten | 0.2 s | 0.18-**0.58** s |
| A day's bill, from rollups alone | 60 s | 18 s |
| A day's bill that ends where the rollups do | 60 s | 17-**81** s |

Kafka's 12 GB and the gateway's 11 GB of files were in memory, so no disk was timed. The past has rollups of full size, but
most of its windows are empty, and nothing is recounted. Another benchmark shared the machine.
[The journal](../../journal/runs/long-totals-under-load.md#thirty-days) has more.
