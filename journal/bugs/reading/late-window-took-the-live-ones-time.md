# A late window took the live one's time

Found in the simulator, with readers that got their partitions just after a job's first window had ended.

**How it showed.** Twelve readers were 60% busy, and had time for the second window. They skipped 58% of it, and the first was still 12.6 s late.

**Cause.** A window that has just missed its deadline goes first, and is sampled to fit the time that the live one can spare. But a live cursor that waits fetches nothing, and a new one had never heard how fast its partition grows.
So the live window seemed to need 1.4 s, and not 6.4. The late one was read in full until 2.4 s before the next close. Any new owner of a partition that is a window behind meets the same.

**Fix.** The live window is also reckoned by the rate that the late cursor of the same partition hears (`LateWindows`). In that case the first window now takes 3.9 s, and the second is whole.

**Cost.** The late window is sampled more thinly: 88% of it was skipped, and not 25%.

**Test.** `StartUnderLoadTest.aFirstWindowThatIsLateAlreadyLeavesTheSecondItsTime`.
