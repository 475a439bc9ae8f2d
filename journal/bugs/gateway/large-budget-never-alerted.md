# A large budget never alerted, and nothing said so (CLIENT-3)

Found by an independent test: the outside case `budgets/large_budget_never_alerts`.

**How it showed.** With 50,000 rows by the query's second field, a campaign at 1,001 of 500 had no alert. Rows said `too_old` in a job three minutes old.

**Cause.** All rows were added up at once, which did not fit. That refusal was taken for "too old". The judge of alerts swallowed every other refusal, and retried the same step for ever, so one row could stop all later ones.

**Fix.**
- Such rows are added up 20,000 at a time, and a part that does not fit is halved. One row that does not fit says `too_large`. Exact ones take the short way that rows by the first field do.
- A step that is refused waits for the next sweep. Reads of old rows are bounded, and one that is refused leads to a coarser start.
- `BudgetWatch` finds stale tables, bad and lacking rows, and refusals that last 30 s. They go into the node's status, and so to `weir status` and `weir_trouble`, and into `weir_gateway_budgets_unjudged`.

**Cost.** A budget with no `notify_at` is now swept once a minute, only to find what cannot be judged.

**Tests.** `BudgetTotalsTest.aLargeBudget…`, `aRowWhoseOldWindows…`, `aGatewaySaysWhich…` and `aRefusalThatLasts…`.
