# A restart made a budget safe on a limit that was cut long ago (CLIENT-6)

Found by an independent test: the outside case `budgets/hidden_cut_safe_after_restart`.

**How it showed.** Another producer's open transaction hid a cut, and the row rightly said `stale_table`. After a restart it was `safe` for 30 s more.

**Cause.** A hidden change was dated by when this process found it. A change of leader reset that too, and so did the end of the first of two overlapping transactions.

**Fix.** Nothing is dated. Each look at the topic notes where its committed records end, hidden or not. The table is fresh as of the latest look that its history has reached (`TableFeed`). A new gateway has no such look until it has every change.

**Cost.** A gateway that starts while a change is hidden holds that budget at once, even if the change is only a second old. It answers 503 for the first 5 s of that.

**Tests.** `BudgetRestartTest.oneThatRestartsAtAnyMoment…` is seeded. It runs the real copying of a table through writes, bad records, compaction, retention, open transactions and outages.
`BudgetsIT.aCutThatAnotherProducersOpenTransactionHides…` restarts a real gateway.
