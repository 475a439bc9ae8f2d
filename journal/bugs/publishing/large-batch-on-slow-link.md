# A large late result never crossed a slow link

Found by [the black-box case](../../runs/bug-cases-on-the-new-path.md) `compose/composer_duel`, which held at `cf026fb1`. No release had the bug.

**How it showed.** A composer wrote windows of 4 to 7 MB over a link of 2 MB/s, and published none in 75 s. Each attempt ended with the same 19,286 records expiring.

**Cause.** [A result now goes in one or two large batches](../../decisions/rows-to-batches.md), and a request times out after 1.5 s. A failed write was meant to be followed by batches of 1 MB.
But `ReceiptWriter.flush` waited only for records that had a deadline to meet. For a result that was already marked late it returned as if all were well, and the failure came out later, in its caller.
So the very results that a slow link makes never got smaller batches.

**Fix.** The flush waits for the last record, whatever its deadline. `ResultBatchSize` then gives 1 MB after one failure, and 256 KB after two in a row, which was the earlier release's only size.
Batches stay small for as long as writes take over 1.5 s, and a minute more. They used to grow again after a minute regardless, which would have cost another failure each minute.

| One run each, on crowded cores | `cf026fb1` | Before | After |
|---|--:|--:|--:|
| Composed windows published in 50 s at 2 MB/s, of 5 | 3 or more | 0, in two runs | 5 |
| A plain result of 19,200 long names at 1 MB/s, in s after its end | 14 | 41 | 20 |

| Turned down | Why |
|---|---|
| A longer timeout for requests after a failure | Most failures are a dead or frozen broker, and noticing the next one would take longer |
| 256 KB after the first failure | Any takeover or dead broker would then cost a large shard some twenty round trips for each result, for a minute |

**Cost.** The first large result on a slow link still loses 10 s, until its batch expires, and 20 s on a link under 0.7 MB/s. In batches of 256 KB, blocks hold fewer rows each, so a replay gives the same rows in other blocks.
A writer could avoid both by sizing batches from the speed of its last writes.

**Tests.** `OverdueResultIT.theFlushOfAMarkedResultFailsIfItWasNotWritten` and `ResultBatchSizeTest`. The second stage has not been run on a real link.
