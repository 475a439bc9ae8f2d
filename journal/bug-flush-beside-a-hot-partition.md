# A flush of strays to a hot partition is never learned (BOUNDS-14)

**Open.** Found by a tester of bounds. No fault is needed.

**How it showed.** Keys are hashed. One campaign fills partition 0, and 30 small ones live in three others. Every 4.7 s a second producer sends 1,200 of the small
campaigns' events to partition 0. After eight exact windows came a burst, of which 85% was skipped. On a real node 310 of 434 rows held, at a stated 95%. In four windows none
did: `high` was 5% above the estimate, and the truth about double. With the same flush sent to the campaigns' own partitions, 464 of 465 held.

**Cause.** Beside a hot partition, `KeyPartitioningDetector` takes keys for spread once strays are over a tenth of the other partitions' events, and then gives their share as 0.
So no window that reads the batch teaches anything. `StratumHomeHistory` does not learn it either, since it needs a window at home on each side. A window that skips the batch
seems perfectly hashed, and the small groups get no room. The misses end once a sampled window happens to read a batch.

**A small flush can do it too,** as writing the test showed, in the simulator only. One of 60 events, a twentieth of the other partitions' events, held in over 99% of rows at five places in the window.
At the window's start or middle, where a reader begins a new partial, 24 to 43% held. The likely cause, by reading: a partial counts a stratum's events in the partition of its first one,
so if that is a stray, the rest seem to be strays too, and keys again seem spread.

**The fix left to try.** Remember the share of strays of a window whose keys seemed spread. In a window that skips soon after, either do not take keys for hashed, or allow for the
missing share as for [a batch of many campaigns](bug-runs-of-strays.md). Either changes how bounds are computed, and must not flag every row after one campaign was sent round all partitions.
It was found too late to be tried.

**Tests.** In `SkippedRangeCoverageTest`, `aLargeFlushOfStraysToAHotPartitionIsCovered` (74% of rows hold) and `aSmallFlushOfStraysAsEachWindowBeginsIsCovered` (35%) are expected to fail.
`aSmallFlushOfStraysToAHotPartitionIsCovered` is their control, and passes.
