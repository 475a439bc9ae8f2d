# A rescue missed the cutoff if partials were slow to save (HELP-1)

Found in [the simulator](../../decisions/one-way-to-mend.md). **It is fixed for saves of 0.4 s, and open for 0.6 s.**

**Cause.** A death just after a close is noticed at 0.4 to 0.6 s, and helpers are done at 0.9 s. A save of 0.4 s then ends just after the cutoff, although a shard with few groups needs only 40 ms more.

**What failed.** Having helpers aim earlier by the time of a save was not enough: those with two tasks were still done at 0.9 s.

**Fix.** A shard whose closes are quick waits 0.2 s longer for a window that is being rescued (`CloseTimes`). Helpers aim earlier only by what a save takes beyond that.

`./weir simulate peak --save-ms N --faults zone,kill --moments=-7000,-3100,-300,20,100,250` has twelve cases:

| A save takes | Missed input before | Now |
|---|--:|--:|
| 0.4 s | 5 | 0 |
| 0.6 s | Not run | 6 |
| 0.8 s | Not run | 8 |

**Cost.** A window whose rescue fails is published at 1.5 s and not 1.3 s.

**Tests.** `PeakFaultsTest`, `CloseTimesTest`.
