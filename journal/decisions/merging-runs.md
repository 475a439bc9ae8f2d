# Merging runs: packed blocks, rows in order of arrival, and bounds by columns

Status: current.

It replaces the runs of [the first design](table-and-runs.md), and the merger's half of [the agreement](main-path.md). A cell's bytes have since [become smaller](smaller-cells.md).

## The problem

Behind forty readers a row is added to about thirty times a window, so adding cells was nine tenths of what it cost a merger. A third of that came after the window's end.
A cell missed the cache in a dictionary, in the names, and in each of five columns. Its name was first put together from coded fields, and a second table cached its number.
A row of a window with missing input took 750 bytes of objects. The spike had 11 ns a cell against 104, with 12 bytes a cell, no names, and two sums.

## How it was timed

One shard of 24 is played: 112,000 Zipf groups, and 120 partials of 28,000 cells from real scanners. Four mergers take each partial in turn, so that no table stays in the cache.
Times are the thread's CPU, with the node's compiler directives and G1. `weir bench groups` does the same more slowly, with copies of two readers' partials.

**The machine was a 2.8 GHz Xeon with twice as much work as cores.** On it `cf026fb1` takes 400 ns a cell, where the spike's machine took 104. Runs differ by a fifth, so only ratios mean anything.

| Old and new, alternately | `cf026fb1` | Now | Ratio |
|---|--:|--:|--:|
| Forty readers: ns a cell | 413, 422, 358 | 147, 136, 104 | 0.36, 0.32, 0.29 |
| The same: ns a row to draft an exact window | 343, 308, 309 | 314, 321, 254 | 0.92, 1.04, 0.82 |
| The same: bytes a cell | 10.2 | 18.9 | 1.85 |
| Four readers, the last partial lost: ns a cell | 502, 519, 574 | 207, 218, 224 | 0.41, 0.42, 0.39 |
| The same: ns a row to draft | 547, 572, 623 | 237, 236, 260 | 0.43, 0.41, 0.42 |
| The same: bytes allocated for a row | 751 | 173, all in arrays | 0.23 |
| 6,560 groups, four readers: ns a cell | 824, 874, 859 | 399, 394, 372 | 0.48, 0.45, 0.43 |
| The same: ns a row to draft | 4,200, 4,502, 4,406 | 4,736, 4,276, 4,368 | 1.13, 0.95, 0.99 |

**The target of 11 ns, a ninth, was missed: it is a third.** The last section says where the rest is.

| Step, in single runs | ns a cell | Bytes a cell |
|---|--:|--:|
| `cf026fb1` | 392 | 10.2 |
| Runs of blocks, and one row for a stratum | 186 | 13.7 |
| Runs in the order of a hash, and a bit for being in the head | 170 to 186 | 15.3 |
| Loops that only load, before the slots and the rows are used | 160 | 15.3 |
| Columns packed by vectors, and no LZ4 | 125 | 18.9 |

## The bytes

A run is blocks of 256 cells. A name is up to eight words, and each position has a dictionary of words that lasts for the run. So a region or a type costs a few bits, and nobody parses a name.
Codes and numbers are bit-packed, with as many columns in a word as fit.

| Option | Verdict |
|---|---|
| Spelled names and varints, under LZ4 | Not built. About 36 bytes before LZ4, and every cell is a chain of branches on both sides |
| Omitting known names | Deleted before it ran. It saved no bytes, and needed streams, epochs and a dictionary on every reader |
| A fingerprint in each cell | Eight bytes that do not pack. Hashing the words takes 5 ns |
| Each column packed by itself, from its least value | Built (`400e6b2e`). Unpacking took 20 ns a cell, against 7, and it saved 0.8 bytes |
| LZ4 on top | It saved 12%, for 10 ns a cell in the merger and a pass in the reader. A partial is now compressed only if a sample shrinks by a quarter, as sampled cells and long names should |

**The price is bytes.** The old form coded whole values, and a campaign's id is now eight bytes wherever its run has not had it. At full size partials are about 100 MB/s (computed), beside 6 GB/s of input.
Mergers hold them until the close, so they need nearly twice the memory for that.

## The table

The plan was one table for both sides, with rows in the order of fingerprints. The merger has its own instead (`NamedRows`): rows end to end in order of arrival, and an index of ints.
Both were timed on the same runs, finding the row and adding one to it:

| | ns a cell, four rounds | Bytes a row |
|---|--:|--:|
| The reader's `GroupTable`, in the runs' own order, sized beforehand | 86, 102, 96, 93 | 195, with the reader's tags and lists |
| Rows in order of arrival, runs in one order | 96, 107, 109, 104 | 73, and up to half as much spare |
| The same, every run shuffled | 100, 115, 117, 113 | |

It is a tenth slower, and was kept all the same. A stratum has a number that never changes, so groups, moments and the head are plain arrays beside it. The close walks no empty slots and sorts nothing.
And the merger need not know the readers' hash, so its own is salted, and no order of cells can slow a table that is still small. Names are compared in full, and a test gives all names one hash.

**Wrong guesses:**

- *That order is the gain.* In the spike it took 46 ns to 11. Here it gives 7%. A run touches a quarter of the rows, too few for the processor to fetch ahead. The spike also added many runs to one stretch of the table, which needs runs held back, and would make the rows' order depend on timing.
- *That a loop without branches overlaps its misses.* One of 25 instructions took 40 ns a cell. With a loop before it that only loads, the two take 27.
- *That reading the whole index in order first would warm it.* It cost 11 ns a cell, and saved 3.
- *That huge pages would help.* 132, 81 and 129 ns with them, and 119, 109 and 116 without.

## The head

The head used to be the strata that came first, which were mostly large ones, since readers sent them as they had met them. In the order of a hash the first are nearly all single events, and the tail's bounds would have had no peers of middle size.
So a run that does not fit is added to the table, and then sampled by priority: a stratum's events, times a power of two from a fixed hash of its name. A job whose strata all fit is added as before, and its recorded results did not move.

Learning and planning were already after the commit. The head's rows and its part of the ledger are still before it. They are about a quarter of a long window's draft, and do not grow with the groups.

## Rows

One pass over the strata adds up every source. Then `TailMeasures` bounds 256 groups at a time, column by column, for exact, missing and skipped input alike, and names are copied in stretches.
It replaced a fast path for exact rows alone. Rows with sketches or evicted strata still take objects. A shard is drafted on one thread, so cores are used through [shards](default-shards.md).

On real processes, with 113,000 groups a window in two shards, `weir verify` passed and a replay of 772,000 rows was identical.

## What is left

Of 134 ns a cell, in a profile: the index's misses 17 and the rows' 19, hashing and comparing names 31, decoding 16, adding and the head's cells 22, grouping new strata 12, and holding the partial 8.
Grouping was a fifth dearer until a group's name was taken from the start of its stratum's, and conditions were tested only when their fields changed.

- **Names are half of it.** The spike sent none. Dense ids would remove that, and were turned down for needing a dictionary on every reader.
- An exact draft is no faster. It streams the table twice and fills about 110 bytes of arrays a row, and its time follows memory.
- Partials are still held until the close, and results still outlive the young generation, so `QuietCollector` stays.
