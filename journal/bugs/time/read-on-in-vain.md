# Readers read on in a window that another had skipped, and made it late

Found by a reading of the code, and shown in the simulator.

**How it showed.** With many groups and about as much load as CPU, windows were both extrapolated and late.

**Cause.** Each reader took up to 1.2 s to avoid its own first skip, and did not know that another had already skipped.

**Fix.** [Readers hear of it, and end early](../../decisions/skipping-together.md).

**Test.** `LongTailReadingTest.onceOneReaderHasSkippedAnotherDoesNotMakeASlowCloseLateByReadingOn`. Its second window took 2,180 ms, and now takes 1,550.

**What it costs.** That window skips 18% where it skipped 14%, for 2% more variance. Readers' reports and planners' orders have new versions.
