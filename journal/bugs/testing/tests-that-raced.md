# Process tests that assumed what they should have awaited

Found by the suite, and by reading the process tests that had lately changed. No log of the suite's failures was at hand.
So a forced cause is one that makes the same test fail, and is not proved to be the one that struck.

| Test | Cause | How it was forced | Fix |
|---|---|---|---|
| `SlowClockIT` got an unflagged window | A broker that stalls for 2 s loses its partitions for up to 10 s, and its clock then holds nothing open. A result that is 8 s late is rightly whole too | Pausing that broker for 5 s. A late result was not forced | It judges the first window during which that broker led, and whose result came before that broker's clock reached its end |
| `LostInputIT`'s stragglers | The same loss of the lead gives the events true stamps | Pausing the leader for 7 s made the expected failure of KNOWN-5 pass | It waits for that broker to lead. A stall in the 2 s after that would still do it |
| `LostInputIT.stragglersInANewPartition…` | It awaited one exact window, but stamped into one of the last three | An open transaction in those windows | It awaits three |
| `FirstWindowIT`, `ForgedBatchesIT`, and by reading `BillsIT` and `UncertainCutsIT` | Live windows can come before the backlog, and have no gap among themselves | A merger that was patched to hold its backlog for 12 s | `Site.awaitBacklogAndWindowsPast` |
| The expected failure of QUOTA-1 could pass | It asked for five windows in time. In one run 4 of 30 were, three of them in a row | Not forced | It asks for fifteen |
| `RemovedJobIT` | Its gateway might not have joined the job yet | Not forced | It waits for that |

Each forced failure is gone with its fix. The tests take a few seconds longer, and QUOTA-1's takes 20 s longer.

## `weir verify` ran out of its two minutes

On two cores of its own, `verify` took 39 s in `RaisedShardsIT`. About 27 s of that went to six bills, one for each query of each version, and each in a new JVM.
So it takes cores that are three times as crowded to fail. The limit stays. That test, and the longest in `OtherTopicsIT` and `RecountsIT`, now have the tag
`real-deadline`, which gives them four cores that no other test uses. That does not protect them from work outside the suite.

## Not explained

- **`RestoreIT.aNodeThatRunsThroughIt…`.** The guess was that a node which is slow to reconnect never sees the log grow past the backup. It was paused until the last moment, three times, and noticed the restore each time.
  The test is unchanged. [A log that grew back](../kafka/restore-missed-while-away.md) would fit too, and is fixed.
- **`SourcesIT`.** Nothing says which of its tests failed, and reading them found no race.

Another wrong guess was that `ExactnessIT`'s flood would not overflow if a boundary split it. Half of it still does.

## A later reading of every test that changed after `62c35477`

These were traced in the code, and none was forced.

| Test | The race | Now |
|---|---|---|
| `SilentSourceIT.soTheyAreWhile…` | It asked `weir status` once, as soon as the gateway said stale. The command dates the last event only to its window, and may say so a window later | It waits for the same words |
| `ComposedWindowsIT.eachWindowIsPublishedOnce…` | With a lateness of 2 s, a write of the clock that waits for a second at a window's end flags it `late_input` (`BrokerStalls`). Starved cores do that | It has the tag `real-deadline` |
| `SourcesIT.aSourceIsAddedToARunningJob…` | Its bill begins at a new source's first cut, which is exact only if a node sees it within 0.5 s | It has that tag too |

No assertion changed. To allow the flag or to accept the cut would have hidden a build that always needs them.
