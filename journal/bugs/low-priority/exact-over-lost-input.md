# A query of low priority called a window exact though its input was lost

**Found by** an independent test of `62c35477`, the outside cases `doubt_is_exact` and `power_cut_is_exact`.

**How it showed.** The input had one replica. Its broker fell silent, lost power and its unflushed tail, and came back. Pacing was flagged, and the time was recorded as in doubt.
The query with `unique` had exactly 1,002 events of 1,411, in its result, its total and its bill.

**Cause.** The publisher asked for losses and doubts only before it read. A broker that is merely silent is no doubt yet. The read waited for it, and took the shortened log as whole.

**Fix.** Before each commit, the publisher waits until the node's watch over leaders has compared every partition since the read ended, and asks again (`LaneInput.isSound`).
If the window is now lost or in doubt, it forgets what it read. Asking again without that wait would be a race, since the reader often finds the new leader first.

The publisher also took "the watch has not looked", as after a pause, for a doubt over all time. It now waits. A second reading that meets a doubt is put off, where it used to be given up for good.

The recount coordinator did ask again, but had that race. It now waits in the same way before it publishes a window that missed input (`WindowRecountState.verdict`). That race was only reasoned, and has no test of its own.

**Cost.** The watch looks five times a second, so such a result comes up to 0.2 s later, less the time to build it.

**Test.** `LowPriorityTroubleIT.aWindowIsNotExactIfItsReadingWaitedForABrokerThatMayHaveLostEvents`.
