# How many digits should an extrapolated row have?

Status: current. It follows [rows like their neighbours](rows-like-their-neighbours.md).

**Problem.** That entry's savings need neighbouring rows to end alike. They do if one reader skipped a little. If all readers skip, each range has odds of its own, so no two small groups have the same estimate of a count.
A row then took 131 bytes, against 53 to 60 for an exact one, and every byte goes to three replicas and to each consumer.

**Choice.** A tail's figures are rounded to what their errors justify (`TailRounding`), and rows with the same rounded counts come together (`TailOrder`). The method is now 29.

- An estimate moves to a multiple of a power of 2, by under a quarter of its standard error. It is rounded **at random**, with one seeded draw for a window, so long totals have no bias. The variance of that is added to the row's.
- A standard error rises by under a sixteenth, and the arms are made from that. Each end then moves outwards by under a sixteenth of its arm.
- Estimates of `bounds: worst-case` are not rounded, and nor is the head.

| Steps: of the error, the arm, the error itself | Bytes a row | As blocks alone | Width of spend's bounds |
|---|--:|--:|--:|
| As before | 131 | 48 | 1 |
| **1/4, 1/16, 1/16** | **88** | **30** | **1.035** |
| 1/2, 1/32, 1/16 | 87 | 29 | 1.029 |
| 1/2, 1/16, 1/8 | 83 | 28 | 1.054 |
| 1/4, 1/8, 1/8 | 84 | 28 | 1.069 |

That is for twelve readers that skip 40%. The second of the four is as good, but moves an estimate twice as far. If a quarter of 24 readers skip, 112 bytes became 75, and if those skip less, 84 became 64.
The share of spend within ±1% did not move by more than 0.001 in any of these.

**Method.** One real reader of one core read 100 partitions of the large load at 2M events/s, for 24 shards. A throwaway program gave three shards' mergers copies of its partials, from four windows, as those of 12 or 24 readers.
So a shard had 71,000 rows, but fewer groups of one event than at full size. No time at full size was measured for this entry.

`./weir bench groups --groups 200000 --events 6000000 --partitions 100 --shards 4 --unkeyed 0.5 --windows 3 --keep 0.4` shows it too, now that each of its ranges has odds of its own: 143 bytes became 103, and an exact row has 54.
On real processes, one reader read 25 to 40% of four windows, and `firehose judge` found 100.0% of rows covered.

## Where a shard's close goes

The same program, warm, on JDK 25 with a node's compiler settings. These are ms of one thread's CPU for one shard, on a crowded machine.

| Step | 40 readers, exact | 12 that skip 40% | 12 that skip 63%, with 1,200 partitions' ranges of 0.2 s |
|---|--:|--:|--:|
| Adding partials before the end | 66 | 53 | 49 |
| Adding the last ones | 15 | 10 | 22 |
| The draft | 15 | 50 | 66, and now 59 |
| Writing rows | 18 | 48, and now 40 | 39, with rounding |
| Rows; MB of partials | 51,000; 16 | 71,000; 20 | 59,000; 15 |

A draft is about two fifths the head's blocks, a third the tail, and the rest spread thin. Laying out the ranges was a seventh, and now makes no object for a range (`SampledBlockLayout`), with the same results.
So with three shards on two cores, skipping costs about 0.15 s of CPU. On many machines with a third of the load, a shard's write took 0.45 s against 0.28 for an exact one, and its merger was mostly idle then. **So bytes came first.**
Ordering rows by their estimated counts, and not those read, saved 1 to 3 more bytes, and was left out.

**What is left.** A cell of a partial that skipped takes 24 bytes, against 8. Four are its skipped events, which its blocks' counts nearly repeat. A cell of one event could send its odds alone. Together that is about 30%, on paper.
A client parses 19 numbers for such a row, against 12. And a write that overruns is [still made twice](../bugs/time/written-twice.md).

## Why 12% skipped was hardly better than 61% (K-34)

That is no fault of the bounds. A group meets ±1% once it has about 38,000·a·(1 + c²) events, where a is the mean odds of a skip and c is its prices' coefficient of variation. Under Zipf's law, each tenfold of that threshold costs only about 16 points of spend.
And readers that skip at all [keep under 0.55](when-to-skip.md), so 12% skipped has mean odds near 0.4, against 1.6 or more for 61%. That is ten points, by calculation, where six were seen.
With real partials, 41% of spend was within ±1% when a quarter of the readers skipped half, and 35% when all skipped 40%.

## Why the judge's 99th percentile can be 10^13 percent

It was, at full size, in windows that skipped 63%. That is neither the rounding nor an eviction, and no row has such a bound.
The judge counts a group with no row at its window's `unlisted` bound, which is every skipped offset at the cap: 220 million times a million, over a true spend of about a thousand. `62c35477` has the same bound and the same judge.

One real reader with half a core skipped 14 to 38% of four windows of about 160,000 groups, of which 3 to 5% had no row. The judge's 99th percentile was 3.5·10^10 to 1.5·10^11 percent.
Over the rows alone it was 600 to 1,700%, the widest row had 6,900%, and 99.9% of all bounds held. The rows of the run at full size were not kept, so there only the arithmetic says so.
