# SAMPLING-6: the first window that skipped missed a lump that every window had

Found by scoring only the first overloaded window of 200 simulated jobs (`simulate lumps --windows 1 --runs 200 --spans 1`). With one batch of dear events in each window, rows' sums held 68% and their total 63%. Over 100 windows, the same misses vanish in the average.

**Cause.** Lumps are learned from sampled blocks, and exact windows have none. Their dear events were remembered, but as if they came one by one.

**Fix.** Until a burst has read five windows' worth of offsets, a group that has had outstanding events allows for a skipped block that makes up what its sample lacks of its past mean (`LargeEventHistory.lumpLacking`). It is recorded with the other remembered blocks, so replay and formats do not change.

| Rows held in the first window | `timeouts-in-long-ranges` | `four-slow-hosts` | `lingering-timeouts` |
|---|--:|--:|--:|
| Before | 67.8% | 92.6% | 94.9% |
| The shortfall, scaled to the window, if over one deviation | 93.1% | 98.8% | 94.9% |
| The same, if over half of one | 100% | | 96.3%, and the median arm goes from 34 to 53% |
| Any shortfall, with only the part past one deviation scaled | 100% | 99.9% | 97.7%, and it stays at 34% |
| The same from 0.4 deviations, without the largest past event (chosen) | 99.9% | 99.9% | 97.2% |

The last but one also widened plain heavy tails, which have their own allowance, so `simulate mutations` no longer noticed when that was removed.

**Cost.** This was measured on that wider variant. In a burst's first 12 windows, campaigns' median arms are the same on the reference load, and at most 2% longer with heavy tails or rare dear events. A group whose prices have really fallen gets a longer upper arm for those windows.

**Still open.** Lumps of ordinary events, and percentiles, learn nothing from exact windows. In the first window, totals of campaigns that come only in a batch hold 74%, and p99 with four slow hosts holds 92%. A fix needs readers to sum blocks in exact windows too, which was not tried. Over 200 windows, sums on all 13 traffics hold at least 96%, in totals of up to 100 windows.

**Tests.** `LumpsIT.theFirstWindowThatSkipsAllowsForTheDearEventsOfExactOnes`, and two expected failures beside it.
