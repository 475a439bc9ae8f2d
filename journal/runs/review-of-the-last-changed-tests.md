# A second reading of the tests that changed after `23395602e`

The reader had made none of the changes, and read each one that removed or altered a line of an existing test, and the simulator's own changes, up to `bbc948d48`.
Nothing in `lab/promises` changed. **No fault test's limit, workload or seed was loosened to make it pass.** Three changes to real-process tests add a wait or allow a late mark, after failures on a slow host.
Two others lost some coverage, and four were not in commits of their own.

| Commit | Test | Alone | Verdict |
|---|---|---|---|
| `3a3de32a9` | `BlocksIT` | Yes | It now tolerates a late mark, so it no longer fails by accident on a result that takes over 30 s. Its checks of blocks and exported rows are as strict |
| `9996077c0` | Five tests of replay | Yes | The same assertions, after a wait for open transactions. The wait also hides that a stopping node leaves one open, which [is recorded](a-suite-on-a-stalling-host.md#next) and has no test |
| `b091d5cfb` | `GatewayIT` | Yes | As strict. It waits only for equal counts of recounts, and the first such pair must be identical |
| `80170900a` | `UniqueIT` | Yes | Rightly asks for doubt where it expected to fail at an exact bill. The events are the same, and a second test demands exactness where that is possible |
| `dc0358084` | `LongTailReadingTest` | Yes, with no reason beyond its subject | Three seeds of random theft became one fixed pattern, which takes more CPU for less time and adds a limit on delay. The old test, put back for one run, passes with all three seeds |
| `e3dd5646e` | `LongTailReadingTest` | **No**, with the simulator, and its subject does not name this | Stricter. The cut-off was set on the wrong clock, and never happened |
| `c663f73b7` | `RereadTimerTest`, `RescueTest` | **No**, with the code that they tested | `ExactMendingTest` replaces most of it. Nothing replaces two cases: gaps in twenty windows in a row, and a reader that sheds under mergers with `--exact` at a change of the job. On real processes the second published every window, and its total's bounds held |
| `4c94f7d3a` | `PeakFaultsTest`, `LoanPlanningTest` | **No** | Stricter: an expected failure must now pass, and has two more seeds. One expectation follows the new rule for successors |
| `3be1a5a92` | `CloseTimesTest` | **No** | It states a new policy, and has no faults. A slow close that lacks input now waits past the deadline, once in an outage, where it used to cut off |

The rest add tests, follow a signature, or follow a default: `DemoIT` has 24 campaigns for 41, and `FairnessTest` has the least of its former 3 to 6 threads.
