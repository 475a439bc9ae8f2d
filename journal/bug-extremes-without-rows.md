# A bill of only MAX left out groups

**Found by** an independent trial of the operator's tools (OPERATOR-1).

**How it showed.** A group that was shed, or had a name of 300 bytes, had no row in `weir bill`, which exited 0. `weir recount`
had it.

**Cause.** A query with no sum has no `unlisted` ceilings, and their absence was read as "every group is listed". The window was
taken for exact and never recounted. Only the upper ceiling was looked at, too, so unlisted negative sums did not count.

**Fix.** Without ceilings, the window's flags decide. That needs no new format, so it holds for stored results too.

**Cost.** Such windows are now recounted. Rollups that an older gateway has already saved still count them as exact, so a bill of a time before format 5 reads the input
while that is whole. After that nothing records which groups they lack.

**Tests.** `BilledExtremesTest.aWindowThatMayLackAGroup…`.
