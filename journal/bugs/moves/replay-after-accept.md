# Replay declined the results of a `unique` query after an acceptance

Found by an independent test.

**How it showed.** Windows within `within` of some time in doubt replayed until `weir accept`, and never after: "its input … is not what it was then".

**Cause.** The lane had not read the ids of the time in doubt. Replay went by the doubts of today, so it did, and its outcome differed from the decision's.

**Fix.** A decision does not say what had been accepted by then. So near a doubt, a replay that differs is tried again as if nothing had been accepted. It is still held to the decision.

**What is left (REPLAY-ACCEPTS).** A window is still declined if its `within` has two doubts or two parts of one, and it was published between their acceptances.

**Test.** `MovedJobIT.aLoadOntoARestoredKafkaBillsAllNewEventsAndItsResultsReplayOnceAccepted`. `aResultReplaysThough…` shows what is left.
