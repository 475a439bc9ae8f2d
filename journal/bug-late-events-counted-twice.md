# A changed query's first recount counted late events again (CHANGE-3)

**How it showed.** After a change of query, a total said 107 late events for 57. Bills counted them once.

**Cause.** A query's first window reports the late and wild events of all the panes that it draws on. Its result has only the panes since the change, but its
recount reads earlier ones again (`LeadIn`), and the old query's last windows had reported those. `weir verify` had the same rule, and so agreed.

**Fix.** A lead-in works out from the job's versions when a window of that name last closed in event time, and does not count the late and wild events of panes
up to then. Panes between that close and the change are still counted, since no old window had them. Nothing new is stored. The verifier works out the same time by itself.

Letting every first window report only its last slide would have been simpler, but would lose the late events of a longer lateness, and a total must not be short.

**What is left (CHANGE-4).** Two cases can still count an event twice, and never miss one: a new, longer pane that spans the old query's last close, and a shorter
lateness, by which the new query closes windows before the change. Events after that close may be late for its own windows, and a pane does not keep a late event's time.

| Design, on paper | Against |
|---|---|
| Forget the late events of every pane that the old query had reported, in whole or part | A shorter lateness makes events late that were on time before, and the rest of a spanning pane was never reported. Totals would be short, which is worse |
| Read those panes under both versions, and subtract | It is exact only if both have the same filter. A spanning pane must also be read in parts, and a lead-in knows one version and one length of pane |
| Let a pane keep each late event's slice | It has no bound on its rows, which is why it keeps only four ages |

**Test.** `LateEventsAcrossChangesTest` has both cases, and checks that neither misses an event. `RandomChangesTest` holds the count to the log, through random changes of columns, panes and earliness.
