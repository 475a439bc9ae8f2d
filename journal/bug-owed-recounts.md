# Recounts that were owed were never made once recounts were turned off

**How it showed.** A tester of the core applied `recounts: off` while nine windows awaited their recounts, and restarted the nodes. Those totals stayed estimates.

**Cause.** The coordinator goes by each window's own version, but a node started its readers only if the latest version had recounts.

**Fix.** They start if any version has had them.

**Cost.** Idle threads in a job that once had recounts.

**Test.** `RecountsIT.recountsThatAreOwedAreMadeThoughALaterVersionHasNone`.
