# A broker that has caught up can show aborted transactions (ABORT-1)

Fixed for all that Weir reads. It is Kafka's fault, in 4.4.0; other versions were not tried. Found by [the check of promises](../../runs/promises-check-of-the-release.md).

**How it showed.** In `split-arrival`, a broker was split off for 170 s, caught up, and led again. A stock `read_committed` consumer then got six receipts, whose transactions are always aborted.
The consumer that had followed the topic live got none. They were the aborted transactions after the first that the broker had missed, up to the end of one fetch.

**Cause.** Each entry in a log's index of aborted transactions has the last stable offset at that abort. A search ends at the first entry whose offset is past the fetch's end.
A follower applies a whole response to its producers' state before it writes those entries. So if another producer begins a transaction later in the response, earlier entries get that one's offset, and the search ends too soon.

**Shown with Kafka's classes alone.** Producer 1 aborts four transactions of one record, and then producer 2 one. They go to `UnifiedLog.appendAsFollower`, with `index.interval.bytes=1`. A committed `read` asks for the first three.

| Appended | Entries' last stable offsets | The read lists as aborted |
|---|---|---|
| Batch by batch | 2, 4, 6, 8, 10 | 0, 2, 4 |
| All at once | 8, 8, 8, 8, 10 | 0 |

**What it cost.** `BatchSplitter` believed that list, and so did Kafka's consumer, through which Weir reads tables, budgets, its ledgers and the results that it exports.
An independent test stopped a leader cleanly for 40 s while two producers wrote transactions. `weir bill` then exited 0 with 45,607 events for 44,151, and `weir recount` with 52,094 for 51,672.

**Fix.** `MarkerSearch` completes the list of every committed fetch before anyone uses it. It follows each transaction to its marker within the response.
For those that are open at the response's end it fetches on, uncommitted, from the same broker and under the same leader epoch. The marker may lie past the last stable offset, behind another producer's open transaction.
`MarkersAhead` keeps what it saw, so a transaction that spans many fetches is searched once. If a search fails, or reaches the high watermark with no marker, the partition's answer becomes a retriable error.

`Fetcher` calls it for the input. `CommittedFetches` calls it under each of Kafka's consumers, between the consumer and its network client, since a `ConsumerRecord` names no producer by which to check it afterwards.

| Option | Why not |
|---|---|
| Believe the list if it is empty, or if it has every abort whose marker is in the response | The entry that ends the broker's search may lie before the fetch, and those left out may end after it |
| Cut each response at its first undecided batch, and fetch again | It makes no progress on a transaction that is longer than a fetch, or whose marker is behind an open one |
| Hold batches until the reader itself meets the marker | A reader that skips never meets it. Every user of `Fetcher` would need the same logic |
| Judge on `FetchedBatch`, in the package `batch` | It was built first, and passed. It made a cycle of packages, and checked the CRC of every partial twice |

**Cost,** by the code. Input with no transactions pays one look at a flag of each batch. A live partition with one transactional producer needs no search, since its fetches end at a marker.
With several producers, or on a backlog, a fetch takes at least one more round trip. Transactional bytes are fetched at most twice when read in order, and their CRC is computed three times.
A reader that skips fetches the rest of each transaction that a stretch ends in, without decoding it.

**What is left.** If a batch is damaged between a transaction's records and its marker, the broker's list stands for that transaction, since the damaged batch may have been the marker. That is wrong only if the list is short there too.
A user's own `read_committed` consumer of the results still believes the broker. Only Kafka can mend that.

**Test.** `UnlistedAbortsTest`, through both kinds of reader, against a broker that lists no abort at all. It replaces the expected failure in `FetcherTest`.
