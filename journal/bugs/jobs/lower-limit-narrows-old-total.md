# Lowering a limit narrowed the bounds of earlier time

**Found by** an independent test of `62c35477`, the outside case `copies/lower_limit_narrows_old_total`.

**How it showed.** A window beside an uncertain cut had 2,000,000, and its total was 0 to 5,000,000. After `max_items` went from 50 to 5, it was 0 to 500,000.

**Cause.** Offsets in doubt, late and invalid events, and a pace's worst cases were all priced by the version that was asked about.
A reading of the code found the same in a composed window that spans a change: its missing input and its cuts were priced by the version that closed it.

**Fix.** `RecordLimits` is what one record can be worth to a query. A total takes the loosest of the versions that its range draws on, and a composed window those of its panes.
A raised limit no longer widens earlier totals either. The limits are now those of the query's own sources.

`events_late_error` counted a missing record as one event. It now counts `max_items`, as a lead from the same test suggested. So did `unlisted_events` beside an uncertain cut.

**Cost.** A total across versions works their limits out once, and keeps them.

**Tests.** `UncertainCutTotalTest.aLowerLimitLaterOnDoesNotNarrowIt`, `LateEventAccountTest.lateEventsAreWorthWhatTheirOwnVersionAllowed` and `LimitsAcrossChangesTest`.
