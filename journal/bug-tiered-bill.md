# A quiet tiered partition blocked a bill

**How it showed.** One partition had no local record left, and no event in the billed range. At 1 s for each remote read the bill failed after 71 s. At 0.3 s it was right.

**A wrong guess.** A search by time that finds nothing may have failed, so `WindowStartLocator` bisects the log, and each step was a remote read. It now reads the last batch first, which
settles a quiet partition at once. At 0.3 s a read the bill then took 10 s, but at 1 s it still failed, after 63 s.

**Cause.** A broker waits only `remote.fetch.max.wait.ms`, 0.5 s by default, for a remote read, and then answers with nothing. So not even one fetch could succeed, and a read
always began one record before its range.

**Fix.** If results show the range to be empty in that partition, a read that is stuck for 2 s moves to the offset that they recorded. Stragglers after it are still found.

**Not chosen.** Trusting the empty search needs no result, but one deleted record with a stamp in the future would make it false.

**What is left.** Events in so slow a tier, or a quiet partition with no results, still cannot be billed. The refusal names the setting.
No client can read them: at 1 s a read, a bare fetch that offered to wait 5 s came back empty after 0.51 s. In the case above the busy partition's events had moved there too, so it is still refused, now for that partition.

**Tests.** `WindowStartLocatorTest` and `ExactPartitionScanTest.onlyAWindowThatResultsShowToBeEmpty…`.
