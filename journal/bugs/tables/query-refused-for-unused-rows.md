# A query was refused for rows that none of its events joined

**Found by** a chance failure of `FollowedTableIT.aQueryJoinsTheRowsThatTheJobRecordedAtTheTime` in the suite.

**How it showed.** `weir query` asked for `--trust-table-timestamps`, though the job had recorded the rows of every event. Its range began a moment before the job's first window.

**Cause.** The command loads the rows of the range's start, to fail early. Before the job, those are dated by producers, and loading them counted as having joined them.

**Fix.** Only an event's lookup counts (`RowsOfTheTime.prepare`).

**Test.** The same, whose range now always begins before the job. It was not run without the fix.
