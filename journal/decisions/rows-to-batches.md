# From a result's columns straight to a few batches

Status: current. It replaces how [blocks of columns](blocks-of-columns.md) are written, batched and leapt over. Their format stands. A row now [repeats the end of the one before](rows-in-order-of-counts.md).

## The problem

On the large load every burst window was late. A trace showed that nearly all of a close comes after the last partial, and that a row cost a merger 1,260 ns as JSON and 690 as a block.

A row was written as Arrow with shared buffers, parsed, written as Arrow again, decoded, written as JSON, copied into a record and searched by LZ4. The producer then made two objects for it.
Each block of 3,700 rows was a batch. A broker takes a connection's requests one at a time, so each batch waited for a round trip to every replica.

## The floor

A JSON row is 410 bytes, of which about 25 are new. Formatting those and naming the rest is about 100 ns. Its block is 185 bytes. LZ4 takes 48 ns on the four columns of estimates alone,
and 120 on the whole block, and finding two names takes about 40. So the floors are about 160 ns as a block and 260 with JSON, on the 2.8 GHz Xeon that was used.

## What was built

1. **One pass** (`100199b3`). A result's parts hold its columns. Arrow is written once, straight into the record. The form with shared buffers is gone, though old blocks that have it still open.
2. **The writer of a row makes the LZ4 block** (`RowText`). It knows what repeats: the text between values, short names, small counts, and a row's whole end if that has only small counts.
   A repeat becomes a match with no search, and the row never exists in full. Other codecs, and rows that may pass 8 KB, get plain text from the same code.
3. **Numbers have no branch on their length**, up to eight digits on either side of the point. The last 1,024 other doubles are remembered, since ratios of small counts repeat.
4. **A batch is a run of blocks:** 12 with JSON and 32 without, about 4 to 5 MB, or less if the topic takes less. Idle cores write later runs while the broker takes the first.
   Each record stays under 1 MB, for mirrors. After a failed write, batches are 1 MB for a minute, in case the link is slow. Recounts always use 1 MB.
5. **Weir frames LZ4 itself,** so that a block of Arrow is one LZ4 block. Kafka's stream cut it every 64 KB, which parted `low` and `high` from the `estimate` that they copy.
6. **The producer has objects only for the records that are awaited.** If a broker has a batch split, the rest are made then.
7. **Weir's own readers leap over rows inside a batch** (`UncoveredRecords`). An LZ4 block begins with literals, so the number of its first record shows without unpacking it.
   The recount coordinator had leapt by seeking with a stock consumer, which would have unpacked a large batch once for each of its blocks. It now reads batches as gateways do.
8. **A block is read by taking its columns over** (`3b480a74`), where each value had been copied again.

## What it gained

A million pacing rows with a Zipf tail in eight shards, from `ResultRows` to finished batches, on one thread with a node's compiler settings, on JDK 25. Times are the thread's CPU,
as the median of 9 to 21 windows. Old and new ran side by side three times, on a machine that had more work than cores, so trust only the ratios. The producer's share is in neither.

| Exact rows | `cf026fb1`, ns | Now, ns | Ratio | Bytes sent | Bytes allocated | Batches a shard |
|---|---|---|---|---|---|---|
| JSON with blocks | 1,311, 1,443, 1,859 | 425, 625, 754 | 0.32, 0.43, 0.41 | 90, now 98 | 1,047, now 196 | 34, now 3 |
| Blocks alone | 557, 739, 831 | 173, 188, 301 | 0.31, 0.25, 0.36 | 33, now 24 | 826, now 73 | 17, now 1 |

**The goal was a third. Blocks meet it, and JSON met it in one run of three.** What is still allocated is the batches themselves, and buffers for each run.

| Other cases | `cf026fb1`, ns | Now, ns | Bytes sent |
|---|---|---|---|
| Every row extrapolated, as JSON; one run | 3,587 | 1,926 | 176, now **223** |
| The same as blocks | 1,309 | 741 | 72, now 74 |
| 6,560 rows in eight shards, as JSON | 3,437, 3,222, 3,331 | 1,737, 1,952, 1,694 | 134, now 161 |

| Change, by itself | Gain |
|---|---|
| Matches from the writer, against the same code with the library's search | 863, 1,125 and 1,400 ns became 425, 625 and 754. It costs 12 bytes a row |
| LZ4 blocks of a whole record | 33 bytes a row became 24 |
| Row ends as one passage, numbers without branches, and no `Arrays.fill` (not timed apart) | 1,229 ns became 749, at a load of 50 on 32 cores |
| A dictionary that stays in the cache (`fb03b432`) | Columns to Arrow: 197 to 212 ns became 160 to 210. That is within the noise, though a profile gave it half of its earlier share |

## On the whole trial

`scripts/large-load-trial --readers 4` on a quiet machine, three runs, at `786216bc`, which also has a new reader and merger. `cf026fb1` had 3 to 7 of 7 windows late.

| Form | Late windows | Committed, in bursts | Last row parsed | Goal |
|---|---|---|---|---|
| JSON, a consumer for each shard | None, with all spend within ±1% | 0.47-0.84 s | 1.4-1.94 s in bursts | 1 s: **missed** |
| Blocks, one thread | One of 12, in which a reader lagged and skipped 0.4% | | 0.66-0.99 s | 0.5 s: **missed** |

As JSON, about a second lies between the commit and the last row. That is twice what the client's CPU below explains, and the rest was not traced. The consumers share their cores with the brokers and the load.

## The client is now most of a JSON close

| CPU for each JSON row | ns |
|---|--:|
| The broker's walk over a batch's records | 120-250 |
| Kafka's consumer code: unpacking, and a record with its headers | 600-900 |
| Jackson, with a parser for each row | 1,400-2,850; 4,700 while it is cold |
| The same with one parser for 2,000 rows | 1,250-1,300 |
| For comparison, opening a block | 150-160 |

So a consumer needs 0.3 to 0.6 s for a shard of 160,000 JSON rows, whatever the merger does, and it cannot begin before the commit. More shards or blocks are the only cures, which is why
`weir check` and `weir status` advise blocks from 100,000 rows at a deadline of 2 s. A sample of 2,000 events cannot tell 6,560 groups from a million: extrapolating by Heaps' law gave, on paper, 540,000 for the
first. So `check` reads 100,000 if the first sample has many groups, and uses Chao's lower estimate.

The trial's judge used to stop the clock when a record left the consumer. It now parses every value first (`9bc31990`), so its earlier figures are not comparable. `--timeline` prints each step of a close.

## What was turned down

| Option | Why |
|---|---|
| Always one batch a shard | The broker could not begin until all was written, and a slow link would pass the request's timeout |
| Sending a batch whenever the last is answered | It takes two round trips where one would do. On paper |
| One larger block for each batch | A record of 6 MB passes no stock producer, and so no mirror |
| The `window` record in a batch of its own, so that readers could pass over whole batches | One more round trip before every commit |
| Arrow's null type for empty columns | A query's blocks would differ in schema |
| Joining a match to the last one whenever they adjoin | Built first. A row's end as one passage saves 6 bytes more, and has no such branch |
| **Moving the readers' aim and the cutoff later** | A result that waits for the cutoff has missing input, and inexact rows take 1.9 µs to write and longer to parse. A million need all of the 0.7 s that is left. The aim alone would take time from helpers, and lets a reader that is too slow pass one more window at most. Nothing was measured at full size |

## Wrong guesses, and what is left

- The first version was hardly faster: 1,499 ns against 1,731. `Arrays.fill` was not among the methods that a node compiles fully, and took over a quarter of the samples.
- Plain and compressed text shared what they remembered, so a block's first row sent later matches astray. Kafka's own parser caught that, in the test of odd rows.
- Inexact rows are a quarter larger, since only whole passages are matched and never the digits of two near numbers.
- Both of a shard's mergers still fetch all of its results, to mark late ones. They unpack only the blocks.
- `weir status` and `weir tail` still take every row through a stock consumer.
