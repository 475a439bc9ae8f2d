# A window waited for a full reading until it was late

Found in a run at full size: 1,200 partitions, 1.4 million groups, and 24 readers at the edge of their CPU. **The wait is fixed. That readers themselves can end such a window late is open, as SKIP-1.**

**How it showed.** A window skipped 12%. Its owners' partials were saved by 0.7 s, yet the median shard was merged at 1.73 s and committed at 2.3 s.

**Cause.** One merger's flight recording shows its three shards with nothing to add from 0.55 s, and all three beginning their drafts at 1.23 to 1.27 s.
Readers had lent to each other all through the window, and most began to skip in its last two seconds. The planner still saw room, so shards waited for helpers to replace the samples.
That wait ended at 1.2 s whatever the shard's size. Their close then took 1.05 s, twice that of the exact windows before. It was not cold code: no method was deoptimized before the drafts were done.

**Fix.** A shard with many groups stops waiting when its close could just end by 1.8 s (`CloseTimes.lastChanceMs`). It goes by its last close, doubled if that skipped nothing.
With closes of 0.5 s that is at 0.8 s, so this window would have been committed at about 1.85 s. That is computed: no run at full size followed.

| Turned down, on paper | Why |
|---|---|
| Do not wait if the planner sees no room | It saw room |
| Double every close, as the cutoff does | A close that skipped would forbid the next wait, and so cause the next such close |

**Test.** `AwaitedFullReadingTest`.

**What it costs.** A full reading that would have come between that moment and 1.2 s is no longer used, so such a window is extrapolated where it could have been exact. Shards with few groups, or exact closes of under 0.3 s, wait as before.

## What is left (SKIP-1)

With about as much load as CPU, a reader [reads on](../../decisions/the-slowest-reader.md) for as long as it may yet skip nothing. A slow close then ends late, whether the window is whole or skips at the last moment.
`./weir simulate shortage --readers 4 --runs 2 --row-us 25 --windows 4 --far --loads 0.93,0.97,1.0` has medians of 2,420, 1,990 and 1,660 ms with the fix, and 12 whole windows of 24.
Skipping sooner would give up those windows' exact rows. That was not tried.

The same recording shows two costs that were left. The planner took about a third of a core, mostly to merge 24 shards' equal lists of lent gaps in each round. And shard 0 chose among all partials again in each round, to say which samples could be replaced.
