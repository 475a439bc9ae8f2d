# The first windows of a new or changed query were never recounted (COMPOSE-6, COMPOSE-8, AUDIT-9, KNOWN-16)

**How it showed.** After an event-time query was added to an idle job, six windows were flagged and given up as
`no_decision`. The total stayed `[3935, null]` for a true 3,935, though the log was whole.

**Cause.** Those windows take events from panes before the boundary, which nobody had read under the new query.

**Fix.** Before a version's first pane, the composer of recounts reads those panes again under the new version
(`LeadIn`, `LeadInRecount`). It holds the input to the earlier version's decisions, uses only spare CPU, and feeds the
panes to a second composer of the query, which replaces the first when it is done. A restart begins it again. Owing a
new query no such window would have been simpler, but every window that ends after the boundary is promised a result.

**Cost.** One thread of one node reads them, and later recounts of composed windows wait. So it goes back at most an
hour. It is also not done where the change altered the input's fields, since events that were valid when they came
could then count as invalid. Those windows stay flagged, and only `weir recount` computes them.

**Tests.** `ComposerReplicaTest.theFirstWindowsOfAChangedQueryAreRecountedWithThePanesBeforeIt`. What is left is in
`ComposerReplicaTest.aWindowThatOpenedHoursBeforeItsQueryIsRecounted`, which is expected to fail.

A pane is read in one step of its thread, which on a busy job can take more than the minute of CPU after which the health check
fails. So the read notes its progress (`StuckThreadDetectorTest.aLongStepThatPollsOrGetsSomewhereIsNotStuck`). This was found by reading.
