# A short step stayed exact once its single windows were deleted (K-5)

Found by a reading of the code, and shown by the outside case `suspected/short_step_stays_exact`.

**How it showed.** Steps were 10 s. Their results were deleted, and then as many events again came late. The API's quarter hour was flagged, and the step's row stayed exactly 700, for 1,400.

**Cause.** `StepSweeper` passed over a step that it could not add up.

**Fix.** The seal of a step that cuts a quarter hour also has a mark of that quarter hour (`QuarterMark`): its recounts and, if any total is flagged, a digest of its totals.
While the step can be added up, its last row is written again whenever that mark changes. If it cannot, and the mark has changed, all its rows are written again without bounds.

**Not chosen.** Dropping the bounds whenever the quarter hour's counts change: one late event with a very old time would then unbound all history, though the API still calls it exact.
Dropping them whenever the quarter hour is flagged, with no mark: a flag that a neighbouring step had all along would unbound this one after seven days.

**Cost.** One more row for each such step in a quarter hour that is recounted or flagged. Once Kafka has only a quarter hour's sums, all its steps lose their bounds together, since nothing says which one changed.

**What is left.** Late events that are within the tolerance of the quarter hour leave its steps as they are, though they might not be within a step's own. A change that comes after the quarter hour's sums are deleted too is not seen.

**Tests.** `StepSweeperTest.stepsWhoseWindowsAreGoneLoseTheirBoundsOnlyIfTheirQuarterHourChanges`, `StepFlattenerTest`
