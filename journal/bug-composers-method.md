# Replay can give other composed bounds after a change of job in mid-upgrade (open)

**How it showed.** A tester of the fix for leaks to limited tokens rolled back and then changed the job. Replay gave one row of four composed windows as exactly 1, where 1 to 777,774
had been published, and exited 0. It was run once in each direction.

**Cause.** That fix changed what a composer carries across a change. Replay judges which way a window was composed by the method of its panes' mergers, and the composer may be of another build.

**Left to do.** Record the composer's method in its ledger. There is no test.
