# Timestamps from before a job's first start were believed (J-31)

Found by an audit of the limits that the documents stated.

**How it showed.** 100 events came with stamps a minute old. A job that was then started with `--start` gave their window an exact, unflagged 0.

**Cause.** Cuts from before the first start recorded no doubt, so that a backlog would be exact.

**Fix.** They record it as any other missed cut does. The job's first cut is still believed, as are those of the lead-in of a job that begins now, so a total over the whole backlog stays exact.

Doubting the first cut too was tried. It closes the case above, whose stamps are older than `--start`. But every older offset in the log is then in doubt, so the bounds of the first day's totals would
allow for a week of input, and a job that is started at midnight for pacing would hold all day. So `--start` means the offsets at which the stamps pass that time.

**Cost.** On a topic that producers stamp, every window of a backlog is `uncertain_cut`, with bounds that allow for the whole backlog. Estimates are as before, and so is a bill with `--accept uncertain_cut`.

**Tests.** `UncertainCutsIT.oldStampsInABacklog…`, and the next, which is expected to fail. Three tests that took a backlog to be exact were changed.
