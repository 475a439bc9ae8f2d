# `weir accept` ended a move's doubt before any node had started (MOVE-3)

Found by an independent test, the outside case `moves/accept_before_start`.

**How it showed.** After a load, an `accept` of a time an hour earlier said that none of it was in doubt. A later window, whose events went to the old cluster, was then an exact 0.

**Cause.** A move's doubt is open while the topic of the input's ends is blank. `accept` recorded the doubt up to now and wrote ends, whatever its range, so the first merger found nothing to record.

**Fix.** During a move, `accept` records the doubt so far and writes no ends. The first merger records the rest, from the end of the last recorded doubt (`LostFindings.doubtOfMove`).

**Cost.** A script that runs `load`, `accept` and `run` needs another `accept` once nodes run. The command says so.

**Tests.** `MovedJobIT.totalsBillsAndAlerts…` accepts twice before the start, and the later gap is still in doubt.
