# A window joined an old row, since its own was compacted away in an outage (COMPACTED-1)

**How it showed.** `sources-and-table` broke P59 with seeds 2901 and 3001, [after the deposed leader was dealt with](bug-stale-table-row.md#on-real-brokers). All nodes were down for 18 s, a campaign moved twice
in that time, and the windows between the moves had the owner from before both. They said exact, and their recounts agreed.

**Cause.** Kafka's cleaner had removed the first value. The copier took the gap in the offsets for nothing, since a consumer also passes over transactions' markers and aborted records without a word.
The first runs kept no broker's files, so a run of seed 3001 with the fix confirmed it. Offset 55 of partition 1 was gone when the nodes came back. By the writer's own record, it was sent 0.8 s into the outage and overwritten 9 s later.

## The rule

The value cannot be had, but compaction leaves evidence: it removes a record only for a later one with the same key, in the same partition.

1. **A gap is a loss** if it is beyond the offsets that were copied, and no marker or aborted batch fills it. `OffsetGaps` reads the batches to tell. A topic with no gaps never opens that connection.
2. **A key could have been in it** only if its next record in that partition comes after it. Its row is unknown from the timestamp of the record before the gap until that next record (`LostRecords`).
3. **No pane is settled** until the copy reaches ends that were asked for after the gap was met, since the displacing record may be newer than the ends in hand.
4. **The history's offsets stay before the gap** until then. So a node that takes over meets the gap again, and steps need no new field.

An unknown row is one more change in the history, so results, recounts, bills and replays agree on it. Its events are invalid, and the rules for those do the rest.

| Option, weighed on paper | Why not |
|---|---|
| Doubt every window of an outage | A restart would cost bills, even when nothing was compacted |
| Take every gap for a loss | The same, for any table that is written in transactions |
| Flag the whole pane as missing input | It says that a recount will help, and takes every key and query with it |
| Use the next value for the time between | Another guess that passes for exact |
| An ordinary bad row, as first sketched | A query that reads only the `ON` columns would count its events as exact, though the lost record may have been a tombstone |
| **A row that fails the join itself**, marked by its first byte | Chosen |

**Tombstones break step 2**, as they go with no successor after `delete.retention.ms`. A row that a sweep finds gone used to be deleted from the start of the outage, which was a guess too. It is now unknown from the first
gap to the last. A key that came and went may leave no trace at all, so then every event that finds no row is invalid for that time. The same holds if record keys are not the join keys, since a lost value may have named any.
A copier that was only paused or cut off never swept. It now does if it meets a loss.

**Cost.** One lost record puts in doubt every key that is written after it in that partition, until the copy catches up. The log does not say which it was. A table that is written in transactions has its new batches fetched twice, which was not timed.

## What is left

These follow from the design, and none was seen.

- Gaps are dated by their neighbours' timestamps, so they are as right as the producers' clocks. If those two are out of order, the doubt begins with the outage.
- A key that is written to two partitions in one outage is in doubt only from its last surviving record in either.
- The first copy takes no gap for a loss. A record that is overwritten and cleaned during that very copy is replaced by its successor only if that is read before the copy ends.
- A topic that is deleted in an outage takes its last changes with it, and leaves no offsets to compare.

## Tests

`TableKeeperIT` has a real cleaner, transactions, a first start, vanished tombstones and a takeover beyond a gap.

The judge of promises had no way to accept a campaign with no owner. It now does, only in a window that is flagged `invalid_input`, after a value that was sent and overwritten in an outage of all nodes, and for a campaign
that was written again in that outage. Those events then count as invalid in its truth, so every other row must still be right, totals must be past their tolerance, and a bill must give their exact number. P58 and P59 are judged as before.
It still rejects the three earlier records that broke P59. It also rejects a new record from which the flags, or the outage, were taken out.

Each row is one run of `lab/promises/check`, on five shared cores, with the scenario unchanged. A campaign in a window counts once.

| Scenario | Seed | Wrong rows before | Promises broken now | Rows seen | Rows in doubt | Windows flagged for them |
|---|---|---|---|---|---|---|
| `sources-and-table` | 2901 | 1 | None | 1,689 | 21 | 5 of 90 |
| `sources-and-table` | 3001 | 4 | None | 1,749 | 19 | 4 of 94 |
| `table-split` | 5 | 0 | None | 873 | 0 | 0 of 48 |

So far more rows are doubted than were wrong. The scenario rewrites one of twelve campaigns every second, which puts most of them after any gap.
