# A quiet tiered partition blocked a bill

**How it showed.** One partition had no local record left, and no event in the billed range. At 1 s for each remote read the bill failed after 71 s. At 0.3 s it was right.

**Cause.** A search by time that finds nothing may have failed, so `WindowStartLocator` bisects the log to be sure. Each step was a remote read.

**Fix.** The first step now reads the last batch. If that is older than the window, the search is over. Otherwise it has cost one more read.

**Tests.** `WindowStartLocatorTest`, against a stub broker.
