# A rescue missed the cutoff if partials were slow to save (HELP-1)

Found in [the simulator](../../decisions/one-way-to-mend.md). **It is fixed for rescues with saves of 0.6 s. It is open for loans at that, and for saves of 0.8 s.**

**Cause.** A death just after a close is noticed at 0.4 to 0.6 s, and helpers are done at 0.9 s. A save of 0.4 s then ends just after the cutoff, although a shard with few groups needs only 40 ms more.

**What failed.** Having helpers aim earlier by the time of a save was not enough: those with two tasks were still done at 0.9 s.

**Fix.** A shard whose closes are quick waits 0.2 s longer for a window that is being rescued (`CloseTimes`). Helpers aim earlier only by what a save takes beyond that.

`./weir simulate peak --save-ms N --faults zone,kill --moments=-7000,-3100,-300,20,100,250` has twelve cases:

| A save takes | Missed input before | With that fix | With the second |
|---|--:|--:|--:|
| 0.4 s | 5 | 0 | Not run |
| 0.6 s | Not run | 6 | 2 |
| 0.8 s | Not run | 8 | 6 |

**The second fix.** With saves of 0.6 s, helpers' partials came at 1.45 to 1.52 s. The quickest reader's last partial shows a shard what a save takes, so it now waits that long after 1.1 s, as far as its result can still be on time.

**What is left.** Survivors that are short of CPU lend until 0.45 s after the close, and a loan takes two saves. Ending loans sooner by that much was tried, and **not kept:** of 16 cases with saves of 0.6 s, 9 missed input, against 6.
The owner then read on past the time from which its own partial could be saved, and no shard waits for an owner.

**Cost.** A window whose rescue fails is published at 1.5 s and not 1.3 s, or at up to 1.8 s if saves are slow.

**Tests.** `PeakFaultsTest`, `CloseTimesTest`.
