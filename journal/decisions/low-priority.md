# A query of low priority is put off, and never sampled

Status: current.

## The problem

One query that groups by user, or fifty small ones, made pacing late on a node that had CPU enough for pacing alone. `priority: low` must make such a query the first to suffer.

## The options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Readers offer its table only a share of their blocks when they are busy | A third stage of sampling, with its own weights, bounds and record for replay. Mergers would still write its rows in pacing's transaction |
| Give it a small room in readers and mergers | Bounds memory and rows, but not the CPU of fifty queries |
| **Leave it out of the live job, and add it up afterwards, as for [`unique`](unique.md)** | Nothing that it does can reach a reader's table or a merger. It adds no statistics, and one publisher serves both |

Queries that keep every event need no pass for ids, and those on the same sources share one pass for sums.

**An open transaction hides pacing's results,** since both go to partition 0. A write already began no later than 3 s before a close, but a million rows can take longer. So a write is [paced, and aborted before it would pass the close](../bugs/low-priority/write-hid-live-results.md),
and tried again just after one. After three tries with 20,000 rows or more, the largest result is published with no rows, as `too_large`, and recounted.

## What it gains

Five nodes of one core each read 100,000 events/s of 820 campaigns side by side for twelve windows, on JDK 25. Each ran pacing and other queries over the generator's fields: 19 or 49 small breakdowns, or one by user.
Each row is one run. Times are from a window's end to the stamp of its `window` record. The rows of the small queries were counted, and only `UniqueIT` checks sums.

| Queries | The others' priority | Pacing | The others |
|---|---|---|---|
| 20 | Normal | Exact, after 0.2 to 1.1 s | The same |
| 50 | Normal | 10 to 15 s late, from 5 to 11% of the events | The same |
| 50 | **Low** | **After 0.1 to 0.4 s.** Exact from the second window; the cold node decoded 97% of the first | Exact, after 27 to 76 s, and by then catching up |
| By user | Normal | 7 to 10 s late, from 20 to 38% | The same |
| By user | **Low** | **After 0.1 to 0.5 s,** and exact in the same way | One window of 617,000 rows, after 57 s, and no second |

Each small query costs about 100 ns an event. The query by user is added up as objects, several times over in shares that fit, and the serial collector then took a ninth of the core.
Its pauses stop pacing too, though none made it late.

**The isolation is not whole.** With windows of 1 s at 200,000 events/s, the node published two windows of 175,000 rows by user at the end of a minute. Meanwhile five of pacing's were on time, but sampled and degraded.
Building and writing rows are long steps that the throttle does not pace. That cause was not confirmed by a profile.

## What remains

- One node reads all input for these queries, so at full size they fall behind for good. Sharing the pass among nodes, or sampling ranges once they are behind, is next.
- A breakdown with a million groups needs the flat rows that strata have. On one core it falls behind for good.
- Building and writing rows should go in steps of spare CPU, as reading does.
- Readers still decode and compute the fields that only such a query uses.
- Composed queries and sources with a schema registry are refused.
- A consumer of partition 0 must still read past a large result to reach pacing's next.
- `weir apply` does not try a change's cost.
