# Results of format 5 were believed though they could be wrong (K-13)

It was a stated limit. A review of the limits found that Weir can tell which jobs are at risk.

**How it showed.** Outside cases and an upgrade trial had exact results of format 5 with misread events or uncounted late ones.

**Cause.** Those mistakes leave no sign in a result, and [the decision](../../decisions/unverified-windows.md) declined to mark every job that could have met them.

**Fix.** A query of format 5 or earlier is unverified if it joins a followed table, reads events with a registry's schemas, or reads an optional JSON field by a nested path (`PastMistakes`).
The first covers Debezium's mark and late events whose row was deleted. A required field that met JSON in text was invalid already.

By the same rule, two mistakes of format 6 are marked: `unique` on Protobuf events, and a time pattern with a name in it.

The first try gave format 5 the cause of format 4, whose bills take a table's rows from its topic. But that believes producers' stamps, where the history was nearly always right.
So a bill of format 5 keeps to the history, unless a row there holds Debezium's mark (`RowsOfTheTime.isMisread`).

**Cost.** Such a job needs one `weir accept --unverified` for each of those queries. Until then its old bills read the input. Format 5 was never a numbered release.

**What is left.** A local time in the repeated hour is suspect only for the day after clocks go back.

**Tests.** `UnverifiedWindowsTest`, and `StoredJobsIT` on `format-5-day`.
