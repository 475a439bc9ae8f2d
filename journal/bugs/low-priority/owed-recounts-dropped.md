# Recounts that a query of low priority was owed could be forgotten

**Found by** a reading of the code, and the outside case `suspected/oldest_owed_recounts_dropped`.

**How it showed.** Past 100 separate stretches in doubt, the oldest were never recounted. Nor was any, once the recount ledger had been deleted. Their totals had no upper bound for good.

**Cause.** The list is saved with every result, so it was cut to 100 runs. It was read only from the ledger, though every decision has a copy.

**Fix.** The nearest runs of a version are joined instead. The list comes from the latest copy in the ledger, the decisions or the results. Either can make it too long, so the recounts topic is asked before a window is recounted (`EarlierReadings`).

The first fix joined runs after every second reading too. Reading the window between two joined runs parts them again, so by the code that would never end, and the outside case timed out twice. Now only a result that adds a run joins any.

**Cost.** Each batch of second readings reads the recounts since its first window.

**Tests.** `SecondReadingsTest.tooManyRunsAreJoinedWithinAVersionAndNoWindowIsDropped`, and `LowPriorityTroubleIT.aWindowInDoubtIsRecountedThoughTheRecountLedgerWasDeleted`.
