# Long names ran mergers out of memory

Found by [a run at the limits](../../runs/long-outages-and-long-runs.md).

**How it showed.** Three mergers of 384 MB had three shards, and 50,000 new groups in each window, with names of 1 kB. All three ran out of memory within 80 s, one after the other.
Results should only have been flagged `too_many_groups`.

**Cause.** `WindowRoom` charged for a name of the tail twice in a job of one query: in the table, and in the query's groups. A heap dump of a shard with a room of 21 MB showed more.

| Holder of names | MB |
|---|--:|
| The table, whose buffer grows by half | 10.3 |
| The query's groups, likewise | 10.2 |
| The groups that the last eviction kept | 6.8 |
| The head's strata and keys | 5 |
| The last window's head, in the plan and the rates | 8 |
| `StratumToGroupCache` | 5 |

A late window's draft has a second table beside the live one, and an eviction copies the names. With short names, a stratum's fixed charge has slack for all this.

**Fix.** The bytes of a name beyond its first 64 are charged three times as much. Jobs with shorter names have the same room as before.

**Cost.** With names of a kilobyte a merger keeps about a third as many groups. One with all three shards keeps 8,100 a window in that run, where it kept 23,000 just before it exited. A job that fitted only through the heap's slack now needs a larger heap to stay exact.

**Not tried.** Sharing one copy between the table, the groups and the eviction would win that back.

**Test.** `ManyGroupsTest.longNamesLeaveRoomForAllTheirCopies` checks the charge. Only the run checks the heap.
