# A broker that has caught up can show aborted transactions (ABORT-1)

Open. It is Kafka's fault, in 4.4.0; other versions were not tried. Found by [the check of promises](../../runs/promises-check-of-the-release.md).

**How it showed.** In `split-arrival`, a broker was split off for 170 s, caught up, and led again. A stock `read_committed` consumer then got six receipts, whose transactions are always aborted.
The consumer that had followed the topic live got none. They were the aborted transactions after the first that the broker had missed, up to the end of one fetch.

**Cause.** Each entry in a log's index of aborted transactions has the last stable offset at that abort. A search ends at the first entry whose offset is past the fetch's end.
A follower applies a whole response to its producers' state before it writes those entries. So if another producer begins a transaction later in the response, earlier entries get that one's offset, and the search ends too soon.

**Shown with Kafka's classes alone.** Producer 1 aborts four transactions of one record, and then producer 2 one. They go to `UnifiedLog.appendAsFollower`, with `index.interval.bytes=1`. A committed `read` asks for the first three.

| Appended | Entries' last stable offsets | The read lists as aborted |
|---|---|---|
| Batch by batch | 2, 4, 6, 8, 10 | 0, 2, 4 |
| All at once | 8, 8, 8, 8, 10 | 0 |

**What it can cost.** `BatchSplitter` believes that list, so aborted input would count, in an answer that is called exact. A stock consumer would get an aborted attempt at a result. Neither was seen. `cf026fb1` believed the list too.

**Not fixed.** An abort marker whose producer is not listed could condemn that producer's earlier batches in the same fetch. That leaves a transaction whose marker comes in a later fetch, when its events have been counted.
The whole fix is to hold a transaction's batches until its marker is read, or to fetch again up to the last stable offset when such a marker shows the list to be short. Kafka should be told too.

**Test.** `FetcherTest.aTransactionIsAbortedThoughItsBrokerDoesNotListIt` is expected to fail.
