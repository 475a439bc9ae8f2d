# An export by step of a breakdown lost all that was over an hour old (CLIENT-2)

Found by an independent test, the outside case `budgets/step_export_of_breakdown_stops`.

**How it showed.** With `--step 1d`, the day's row stayed at exactly 100 while the API had exactly 10,100. `totals?by=` over such a range got 410.

**Cause.** A breakdown's bounds are narrowed by its whole groups, window by window. Once the single windows were forgotten, that refused the whole total.

**Fix.** `TotalsAdder.pairsWith` gives up narrowing when single windows are gone, in memory or in Kafka, and the total comes from the range's sums.

**Cost.** Inexact totals of a breakdown over such a range have wider bounds than over the last hour.

**Test.** `StepSweeperTest.aBreakdownsStepGoesOnOnceItsFirstWindowsAreForgotten`
