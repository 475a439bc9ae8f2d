# A joined table ignored a change of its registry

An independent test gave an Avro table another registry, whose id 1 had two columns in another order. A row that was written 20 s into the new version was read by the old registry: 900000 for 500, in an exact total and in a bill.
The remedy for a reused id, an address with a final `/`, did nothing for the same reason. A restart cured both.

**Cause.** `FollowedTable.id()` leaves the registry out, so that the history goes on. `NodeTables` has one keeper for each id, which kept the table of the first version that the node saw.

**Fix.** A keeper is told how each version declares its table. It copies by the version whose first window has begun, and begins a new copier from the history's offsets when that declaration changes.
It compares whole declarations, so the rest of what the id leaves out is covered too: the registry's subject, the columns' names and strict reading. A renamed table keeps its old name in that node's metrics, status and log until a restart.

**Cost.** At such a change the writer stops, and any node takes over when a step is due, as after a writer's death. Rows that passed while the old registry was silent are no longer checked (TABLE-REUSED-ID).

**Test.** `FollowedTableIT.aRunningNodeReadsNewRowsByTheRegistryThatAChangeNames`.

## What is left

The registry is chosen by when a record is read, and not by when it was written. If the ids differ, an older record is misread when nodes were behind at the change, or when a later change of columns reads it again.
The same test showed the latter, in a budget too. A fix needs the offset at which each registry took over, and a reader for each. It was not attempted. `TableKeeperIT` shows it (TABLE-OLD-IDS).
