# Some stragglers never corrected a query of low priority

**Found by** independent tests of `62c35477`, the outside cases `suspected/removed_unique_keeps_short_row`, `suspected/stragglers_open_low_priority` and `copies/stragglers_open_other_source`.

**How it showed.** Events were stamped into the last window of a removed query, and its export kept exactly 280 for 350. A straggler in a source that the query does not read left its total with no upper bound for good.

**Cause.** The publisher learnt of stragglers only from its own reading of the next window, in its own sources. Gateways hold every query to the stragglers of all sources, under any version.

**Fix.** It also follows the recount coordinator's notices, which are what gateways go by. A reading that begins after a notice has all of those stragglers that concern it, so it states that count as included.
The corrections topic says which notices are answered, so nothing more is saved. `SecondReading` chooses between a recount and a correction.

The test for this found that a source which no query of normal priority reads got no notice at all, so that even those queries' totals stayed open. Any result that follows stragglers is now read again.

Counting stragglers by source would have saved the needless correction, but changes results, notices and saved totals.

**Cost.** An idle lane asks for one offset every 2 s. Stragglers in any source cost each lane a reading of that window, and with `unique` of its `within`.

**Test.** `LowPriorityTroubleIT.stragglersOfAnySourceCorrectEvenTheLastWindowOfARemovedQuery`.
