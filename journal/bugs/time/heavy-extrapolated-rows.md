# Extrapolated rows took over twice the bytes, which made results late

Found by replaying a real reader's partials, after runs on many machines in which skipping windows were slow to write.

**How it showed.** When all readers of a million groups skipped, a shard's result took 9 MB where an exact one takes under 4.

**Cause.** Each range has its own odds, so no row repeated the one before. The benchmark gave all ranges the same odds, and so hid that.

**Fix.** [Rows are rounded to what their errors justify](../../decisions/coarse-rows.md). A result now takes 6 MB.

**Tests.** `TailRowsTest.soDoMostRowsIfEachRangeWasSkippedWithAnotherChance`, and `TailRoundingTest`.

**What it costs.** Small groups' bounds are about 3% wider. The method is 29, so replay declines windows of method 28.
