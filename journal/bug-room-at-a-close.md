# Overloaded readers lent each other the end of a window (P25)

**How it showed.** In `lab/promises/check burst-small --seed 2901`, with no fault, 14 of 26 judged results lacked up to 6,600 events.

**Cause.** A trace of the shedder's turns showed the plan saying that the cluster had room from about 0.3 s after each such close. The planner judges the open window, which by then is the next one,
and readers hope for most speed at a window's start. Readers took that room for the window that they were closing. They stopped skipping until 0.45 s, and lent its rest to others who were as busy.
Some ranges were first fetched 1.08 s after the close.

**Fix.** A reader counts on help for a window only if the room came at least 0.3 s before its end.

**Not chosen.** The planner could refuse to find room during a close. But with a deadline of several windows some window is always closing, and it would never find any.

**Result.** P25 held on 22 results, and on 6 in a second run on crowded cores. In the first, only the job's first two windows missed input.

**Wrong guesses.** Recounts on small nodes, and [the regression under quotas](bug-trailing-under-quota.md), had nothing to do with it.

**Left.** The false room still lasts for a moment of each new window, and puts off its first skip. What that costs in width was not measured.

**Test.** `LendingTest.roomThatComesOnlyAtTheCloseIsNoReasonToStopSkipping`.
