# Ten lanes of short windows fell behind for good on an idle node

Found by an independent test. It was new with [lanes](../../decisions/lanes.md): `62c35477` kept the same job 1 to 2 s behind.

**How it showed.** With windows of 1 s, a composed query and a query of low priority on each of ten sources, those fell half a second further behind every second.

**Cause.** Each lane committed its own transaction for each window. Beside a composed query, one may begin only in a fifth of each window, which had room for four to six.

**Fix.** A lane that gets the writer takes along the results of all that are waiting, up to 2,048 rows in all (`UniqueResultLog.withCompany`). Each still has its own decision.
More rows could be cut short at a close, and that would be held against the wrong lane. The same test then caught up from 10 s in under a minute, and stayed within 2 s, in one run.

**What is left.** Lanes with thousands of rows each still commit alone, and a lane commits one window at a time, so it crosses a long gap slowly.

**Cost.** If one result turns late while it is written, those with it are written again too.

**Test.** `StuckLanesIT.manyLanesOfShortWindowsShareTransactionsAndMissNoWindow`.
