# A second reading of the tests that changed after `62c35477`, and of those eased before it

The reader had made none of the changes, and read each one that removed or altered a line of an existing test or of the simulator, up to `c24ac92fe`.
**No fault test's limit, timing, workload or seed was eased without a reason that holds.** Three checks had become slightly weaker in a rewrite, and are restored.
Nobody else has yet read the restorations, which are the reader's own.

## Changed since `62c35477`

"Alone" says whether the test changed in a commit of its own.

| Commit | Test | Alone | Verdict |
|---|---|---|---|
| `21bf553b1` | `SpilledWindowTest` | No | More cases, but it compared sets, so a row given twice passed. **Restored** |
| `150ea8310` | `BudgetsTest` | Yes | It compared only the rows that it could match, so it passed if none did. **It now demands a row for each total.** A limited token's pace may now be below the total's, by design |
| `3b3b95963` | `SecondReadingsTest` | No | A new rule: a correction no longer replaces a recount. No test still saved an owed correction with its decision. **Restored** in `UniqueDecisionTest` |
| `aa069c237` | `SilenceJudgeTest` | No | Its limit went from 50 lookups to 200, with no reason given. The judge now looks at 24 windows and not six, and makes 127, so the reason holds. One missed window no longer makes a source rare, which is the fix |
| `1ceda6e8e` | `LargeResultsTest` | No | A result is halved from its third failure, not its second. That is the fix, and [its cost is recorded](../bugs/publishing/halved-after-a-delay.md). The sizes are the same |
| `acdcf3fa2` | `NodeClientsIT` | Yes | From 25 clients to 37, which is exactly the three new ones for each of four shards |
| `410345bbd` | `ExactnessIT` | Yes | A smaller heap and another order of events, so that its fault still fires. The assertions are the same |
| `209c416b6` | `FirstWindowIT` | Yes | Two of ten records are old, not all. A topic of old records is now refused, and a new test demands that |
| `818e16ffd` | `OtherProducersTest` | No | One stamp moved an hour nearer. A new test demands that farther ones are invalid |
| `97819af73` | `SchemaRegistryIT` | Yes | As strict: it demands one named reason where it demanded none |
| `2ba2fa943`, `8bc3f5e29` | `FollowedTableIT`, `HiddenEventsIT` | Yes | The same answers under a new flag, and now the refusal without it |
| `990e95ff1` | `FetcherTest` | No | The expected failure went with its bug. `UnlistedAbortsTest` demands more |
| `0e4329266`, `1ceda6e8e` | `PeakFaultsTest`, `OverloadedMergerTest` | No | Stricter. HELP-1 must pass at 0.4 s and is expected to fail at 0.6 s, and J-39 has its expected failure again |
| `4726062fd`, `e55d39718` | The simulator, `LastPartialTest` | No | Replication has a speed, which is unlimited by default. Reports and heartbeats wait for the last to be saved, as in the engine. No fault got milder. A stray loop in the new `SlowReplicationTest` did no harm, and is removed |
| `10cef771e` | `ReaderTest` | No | As strict: it names the offset at which the partial ends |
| `bed6de0d9`, `22d814099` | `ItemsTest` | No | Invalid input is weighed in items. The tolerances are the same |
| `4337c9a40`, `4372e70d6`, `460dc6463` | `StoredJobsIT`, `UpgradeIT`, `UnverifiedWindowsTest`, `MovedJobIT` | No | More formats and deaths. Joins of format 5 are now unverified, and format 6 takes over the case that is not |
| `1568ad070` | `RegionsTest` | No | A token that a peer does not limit alike must now be refused, and the old sum is asked for with a filter |
| `3e2e1e543`, `34d82bbc8` | `RivalMergersTest` | No | A commit can now be slow to show. That takes no time in the old cases |
| `30829abea`, `86bd5b326` | `LowPriorityTroubleIT`, `LargeRecountTest` | No | One more query, and one more field. The assertions are the same |
| `ef43394de` | `ReadingChangeTest` | No | Stricter: one more kind of change puts late events in doubt |

The rest add tests or follow a signature. `results.jsonl` lost two empty rows with the method's new version (`f1b083d49`).

## Expected failures that had gone while the fault stayed

| Test | Now |
|---|---|
| `LumpsIT.unflaggedRowsHold…` (BOUNDS-20) | It also runs at 12% read, and demands that a thousand unflagged sums are judged. 96.8% of 1,263 hold |
| `LostInputIT.everyEventIsInAResult…` (KNOWN-5) | Restored unchanged, and still fails |
| `HandMadeTopicsIT.aRunningNodeAddsNothingToIt` (J-5) | The same |
| `UncertainCutsIT.oldStampsBefore…` (J-31) | The same |
| Two of `SchemaCacheTest` (J-17, J-28, J-29) | Left turned round. Each has its old input, and fails exactly when the expected failure would have. J-28's results are now flagged, which `SchemaMissesIT` demands |
| `MergerReplicaTest` (J-39) | Replaced in `1ceda6e8e`, as above |

## Tests that had been eased

| Test | Now |
|---|---|
| Five tests of replay | Their wait for open transactions is gone, with [its bug](../bugs/publishing/late-mark-left-open.md). Eleven runs of twelve passed. In the other, on starved cores, `ComposedWindowsIT` took 214 s and failed on a window flagged `late_input`, which that wait could not have changed. Its own event probably came late, but that was not traced |
| `LongTailReadingTest` | The three seeds are back beside the fixed pattern, and pass |
| `RereadTimerTest` | `ExactMendingTest` has gaps in twenty windows in a row, and allows each 3 s. The old test allowed 60 s in all |
| `SharedBacklogTest` (J-57) | The one moment of four that passes, 150 ms after the close, is a test of its own. **The moment that had begun to pass, 450 ms before, fails again,** as it already did at `62c35477` |
| `PacingBotTest` | The 429 is back. The first share and its doubling came back with `c989abac6` |
| `FirstSkipTest` | **Not restored.** The reader reads on at a lag of 500 ms and not at 600, where it did at 1,200. The old line would fail, since `655daeb0` chose that rule |
| `RescueTest` | **Not replaced:** a reader that sheds under mergers with `--exact`, at a change. The simulator has no change of job |
| `CloseTimesTest`, `MergerReplicaTest`, `LendingTest`, `LoanPlanningTest`, `BrokerGatheringTest`, `LargeRecountTest`, `ComposedSketchesTest` | Left. Each states a rule or a size that was changed on purpose, and the old form would demand the old design |
| `BlocksIT`, `SimulationIT` | Left. The first would otherwise assert a speed. The second still demands every fault and effect, over 17 seeds |
| The tests of tables, `StoredJobsIT`, `UpgradeIT`, `LedgerRecoveryTest` | Left, on [the earlier verdicts](review-of-tests-for-format-6.md), and not read again |
| The suite's load, the trials of upgrades, `cut-short`, the judge of aborted receipts, `SliceSimulationTest` | **Not looked at,** for want of time |
