# A moved job is the same job with one more version

Status: current. It landed in 4147e03f8.

## The problem

Once results have expired, only the rollups have a job's totals, and nothing could copy them. A user mirrored all of a job's topics.
The rollups survived, but the results were skipped as written outside a transaction, nine windows stayed open for good, a bill was refused,
and `weir accept` said that no time was in doubt.

## The choices

The rejected options were weighed from the code, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is copied | Rollups, versions, acceptances, schemas, notices of stragglers and the ids of alerts | Results too: rows for each window and not each quarter, and every offset in the rollups would have to be rewritten. The price is that ranges before a move must be whole quarters |
| What the job is on the new cluster | The same history, with a version that is marked `moved`. `JobHistory.first()` is the first version that ran here, which is what nearly all of its callers meant | A new job to readers and mergers, with a past that only gateways know. Versions would have two numberings, and counters of late events name the versions that they serve |
| The quarter in progress | The save adds it up from results, with the gateway's own `GapFiller` and `RollupWriter`, into a file | Only what gateways had saved: up to 15 minutes short, and at another time for each query |
| Where a running job's copy ends | At the newest window of any query and shard. It then waits for the others to reach that | At the oldest: one query that is stuck for a day would cost every query that day |
| The gap | A time in doubt, recorded by the first merger. `weir accept` ends it, and its windows are then recounted from the new log | No results for it: a lifetime budget could never be safe again. A doubt that the load records: it would end before the nodes start |
| Time before the move | A recorded loss in each source, and a refusal in `TimeRangeRecount` and `ResultStore.rows` | Only a doubt: once accepted, an empty log would give exact zeros |
| A load that dies | One transaction commits the versions, last. Each load draws a seed, and so a job id, which its rollups carry. A mark keeps nodes from beginning a new job meanwhile | Writing the first version last, with no transaction: the first record of each later version counts, so a dead load's would win |
| Alerts | Only their ids, as records of the kind `earlier_alert` | The records themselves: a consumer on the new cluster would notify everybody again |
| A change that has not begun | Left out, and the load says so | Carrying it over needs sealed ledgers, which the load would have to forge |

## Trials

`MovedJobIT` moves a job between two brokers, with another number of partitions, and holds totals, bills and alerts to what its seeded producer sent.
`TotalsFolderTest` changes and cuts every byte of a copy.

A longer trial had two sources and six queries: two plain, one hopping, one in event time, one of 14 s over panes of 2 s, and one with `unique`. It changed the job before
and after the move, killed the load with SIGKILL after its first rollup, accepted the gap, and moved the job back. Every total's bounds held the producer's truth, and every bill that was
given equalled it. The plain queries were exact across both moves. Open for good were 17 windows in event time (2 of lateness and 15 of earliness), the one long window, and 2 of `unique`.
For those, `weir verify` over the whole time reports refused bills. `weir replay` declined the two windows of `unique` that followed the doubt, once that was accepted.

A restore into the same cluster, after `weir remove`, gave exact totals and bills for the last whole quarter in each query that was asked. That in event time had no upper bound and no bill until the gap was accepted.

The machine had over ten times as many runnable threads as cores, so these are upper limits, of one run each:

| Copy | Size | `weir totals save` | `weir totals load` |
|---|---|---|---|
| 6 queries, 3 groups, 2 minutes | | 14 to 15 s | 10 to 15 s |
| 1 query, half of 752,000 events in 196,910 groups, 6 minutes, all from results | 3.4 MB | 14 s | 10 s |
| 1 query, 10 days of empty quarters, 972 rollups | | 35 s | 40 s |

## What went wrong

- The first composer did not publish the windows in event time that were open at the move, so they were missing and not only open. A new query owes no such windows, but a moved one does.
- A budget's rate reads the last minute, which just after a move needed single windows from before it. That was found by reading, and the rate now begins at the move.
- A save of a stopped job lacked the last window of a query with `unique`, which is published after the others. The save warns of that, and the manual now stops the nodes after it.
- With a new input that producers stamp, 5 rows in 45 differed from a truth by those stamps. Windows by arrival do not follow them, so that truth was the wrong one, and that case had no exact check. [Later trials](../runs/trying-moves-steps-and-regions.md) found two wrong answers there.

## Next

- Carry the composer's open windows and the recent ids of `unique`, so that a move leaves no window open for good. Both hold offsets today.
- Let an operator recount time from before the move, if the new input is a whole mirror.
- A load waits for each part in turn. Several writers would speed up a long history.
- Saves are full copies. A later one could skip the periods that an earlier one has.
- No trial has moved a job with corrections, a schema registry or a joined table, or into a cluster where nodes may not create topics.
