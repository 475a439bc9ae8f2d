# A tail's rows come in the order of their counts

Status: current. It replaces the table of row ends in [from rows to batches](rows-to-batches.md). The rest of that stands. The order has since gained [two more keys](rows-like-their-neighbours.md).

## The problem

In [the sixth run at full size](../runs/full-size-on-the-new-path.md), a window that skipped 0.001 to 0.07% took up to five times as long to write as an exact one. I expected its bounds to be the cost.
The nodes' own reports said otherwise. Such a window was merged about as early as an exact one. Its first write then took 0.75 to 0.85 s at the median, against 0.3 to 0.4, and the rest was [a second write](../bugs/time/written-twice.md).

**The cost was bytes.** An extrapolated row took 247 on the wire, and an exact one 94. Each byte goes to three replicas and then to every consumer.
It had seventeen digits for each end of a ratio and sixteen for each of three `replicates`, and none of its measures was ever a repeat.

The hosts' usage showed three more things in a good window:

- **The client's eight cores were all busy from 1.4 to 1.8 s.** A window costs it 3.9 s of CPU in Kafka's consumer and Jackson, or 2.4 µs a row. So its 0.4 s after the commit is mostly its own CPU, and not its link.
- Each of three judges fetched and parsed every result at that same moment, from the same twelve brokers.
- So did each shard's standby, 20 MB for each merger, only to see whether a late mark would be needed.

## What was built (`fa0fe0c03`, and the two commits before it)

Small groups differ in their names and their sums, and hardly in their counts. So if rows with equal counts are neighbours, all that follows `spend` is the same as in the row before, extrapolated or not.

1. **The tail is sorted by its last two counts,** largest first, with a counting sort. The head comes first, as before. Nothing had promised an order.
2. **A row repeats the end of the row before,** from the first member on which they agree, as one match. That replaces a hash table which knew only small exact counts. Bounds that equal the last row's are copied, too.
3. **A tail's extrapolated ratio is rounded outwards,** by at most a thousandth of itself and of its width. Its sums' bounds were rounded already.
4. An LZ4 block holds 256 KiB of rows, not 64. A number of five digits is repeated by a match, where it took eight.
5. **A standby does not fetch a long result during its close.** It looks at the partition's last batch, and reads on only if that is a commit which has lacked its receipt for 0.3 s.
6. `firehose client --clients` shares the shards among machines, and `firehose judge --untimed` keeps off the brokers during a close. These change the measurement, and not Weir: say so beside any figure that uses them.

## What it gained

One shard of 24, with 62,386 rows from forty readers' partials, on one thread with a node's compiler settings and JDK 25. In the skipping window, one reader skipped half of its last 9,000 offsets.
Old and new ran side by side three times. Times are the thread's CPU in ms, as the median of five or seven windows. The driver was a throwaway: `weir bench groups` has the same steps, but has every reader skip.

| | Exact, before | Now | Skipped, before | Now |
|---|---|---|---|---|
| Bytes a row, with its block | 94 | **69** | 247 | **94** |
| As blocks alone | 23 | 19 | 43 | 30 |
| To write | 42, 37, 38 | 33, 28, 30 | 72, 81, 94 | 52, 46, 40 |
| To draft | 16, 22, 17 | 21, 18, 19 | 66, 50, 61 | 67, 56, 69 |
| Bytes allocated for a row's text | 217 | 222 | 664 | 226 |

| All but this change | Bytes, exact | Skipped |
|---|--:|--:|
| The sort | 80 | 174 |
| Larger LZ4 blocks | 71 | 98 |
| Repeating shorter numbers | 73 | 96 |
| Rounding ratios | 69 | 95 |

Rounding gains next to nothing on the wire once rows are sorted. It spares each client up to 36 digits a row, which was not timed. The standby's change was not timed by itself either.

**The goal of 1.2 times an exact window is missed.** A window that skipped has 1.36 times the bytes, and 2.3 times the CPU from the last partial on. Both were 2.6. Its draft is no quicker.

`scripts/large-load-trial --readers 4 --load calm=20 --load burst=40 --load tail=10` ran three times in turn on a quiet machine, where a link costs nothing. The new side also had [a larger heap](a-mergers-heap.md).

| In the four windows of the burst | Before | Now |
|---|---|---|
| From the last merge to the last commit, as a median, ms | 401, 283, 240 | 222, 233, 212 |
| The last row parsed, in the worst window | 2,720, 2,137, 1,774 | 1,724, 1,934, 1,552 |
| Late windows | 2, 1, 0 | None |

## Why a tiny skip leaves only 59 to 84% of spend within ±1%

That is not mended. A group may have lost one event, so its upper arm is at least about one and a half of its events. A group of under a few hundred events therefore misses ±1%, however little was skipped, and those hold a sixth of the spend.

The limit of 100% at 99.95% read is Markov's bound, and needs *every offset's* chance of being skipped to be that small. These skips were the opposite: slow readers skipped a tenth or more of a few ranges. There are two ways to claim more, and I built neither.

| Option | Why not |
|---|---|
| Markov's bound with the window's mean chance | It is no proof. A group that lives in the reader that skipped would miss far more often than it states |
| By counting: K skipped events can touch only K rows | That proves 95% of rows only up to 0.02% skipped. It says nothing of one row, or by amount, and the misses would fall on the slow reader's groups in every window |

Reading those events takes one core 3 to 200 ms, so the cure is for readers not to make such skips.

## Wrong guesses, and what is left

- I first rounded a ratio by its width alone. A bound of [0.077, 40,231] became [0, 40,231], which a test of the tail against the head caught. It now keeps four digits of each end too, and only where offsets were skipped.
- A record's prefix is 10 bytes of literals, a seventh of a row. Rows that were also sorted by their length could repeat nine of them. That is on paper.
- Zstd would be smaller, but the default codec must stay one that every consumer has.
- More batches for a shard, so that sending overlaps encoding, would gain about 30 ms and add 25 of round trips. Beginning the transaction early would hide receipts and marks behind it. Both are on paper.
- The draft of a window that skipped is the next thing to make cheap: 60 ms a shard, against 19.
