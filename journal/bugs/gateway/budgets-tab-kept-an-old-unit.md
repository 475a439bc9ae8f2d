# An open Budgets tab kept the unit of an old measure

**Found by** an independent test.

**How it showed.** After the measure changed from micros to dollars, an open tab showed 2,400 of 1,000,000,000 as "$0.0024 of $1,000.00".

**Cause.** The view was redrawn only if the job's budgets had changed, and their queries are no part of those.

**Fix.** It is redrawn for any new version of the job.

**Test.** `BudgetsDashboardIT.anOpenListFollowsAChangeOfItsMeasuresUnit`.
