# A lane stayed with a table that had outgrown the heap, and waited for a deleted topic (LANE-1, LANE-2)

Both were found by an independent test of [lanes](../../decisions/lanes.md).

| How it showed | Cause | Fix |
|---|---|---|
| After the table was narrowed, the query stayed at the old version, and a small node could run out of memory | Each try at the owed window had the old table loaded again | A node remembers that a dropped table did not fit. The lane publishes such a window as `too_large`, with no rows, and goes on |
| `input_lost` came about 40 s after the topic was deleted | A read asked whether its topic existed only once its patience was over | A read with no leader asks the brokers every 2 s (`PartitionFeeder`). That serves recounts and bills too |

Such a window stays owed a recount, which a node with more heap makes. Calling its rows gone would have been shorter, but would have given it up for good.

**Cost.** After each start, a node loads the old table once more to learn that it does not fit.

**Tests.** `StuckLanesIT`. No test gives the node more heap afterwards.
