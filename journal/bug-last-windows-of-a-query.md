# A removed query's last windows in event time were never recounted (CHANGE-1)

Found by `RandomChangesTest`. Totals over those windows stayed open for good.

**Cause.** They were still within their lateness at the change, and no reader answered the query afterwards. So the composer of recounts had no panes for that time.

**Fix.** It reads those panes from the input, under the query's last version (`LeadOut`), as it does the panes from before a new query.

The first fix published those windows with the query's last pane, since the ledger has one time for all. Other composed queries' recounts waited, so it gave up after 15 minutes.
From format 5 they go with the first later pane to end once they have closed. Every replica works that pane out from the job's versions, so one time is still enough.

**Cost.** The composer of recounts saves no snapshot meanwhile, so after a restart it adds up the panes since the change again.

**What is left.** The windows are given up if the change also removes a source or a followed table that they need. A wait of over 15 minutes is still given up beside a composed
query before format 5, or if a job that was left with none gains one.

**Tests.** `RandomChangesTest.aWindowThatAChangeClosedEarlyIsRecountedToo`, which was expected to fail, `PendingLeadOutsTest` and `ChangedLatenessIT`.
