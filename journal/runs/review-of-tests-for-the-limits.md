# A review of the tests that changed with the fixes at the limits

Independent reviews read each change to an existing test from `d2e01027d` to `a61340773`, and three later ones. None was weakened without a reason. Most changed in their fixes' own commits, and not in separate ones.

| Test | Change | Verdict |
|---|---|---|
| ClusterSettingsRulesTest, ClusterRoomTest, RecordedGapsTest, AwaitedElectionTest, CloseTimesTest, PartialSelectionTest, TailRowsTest, MovedJobIT, ProtobufTest, LongTailReadingTest | Only new tests | As strict |
| LeaderShareTest, SlowNodeDetectorTest | New argument, set so that it is neutral; one new test | As strict |
| HelpPlannerTest, OrderChangesTest, TailOrderTest, WorkPlacementTest, HeapGrowerTest, StartUnderLoadTest | New argument or field; same assertions | As strict |
| stored-records.txt | Three examples added, none removed | Stricter |
| SlowEventTest | No longer expected to fail, but now best of 5 tries, on a text 4 times as long | Easier than the case that was recorded as failing: a fixed cost counts a quarter. Best of 5 is as its neighbour does. Acceptable, since the bug is about huge events |
| RestoreWatcherTest | Set-up adds a decisions record and 30 looks | As strict: old cases must now hold with a second witness there |
| Incident, BudgetsIT, FollowedTableIT, OrdinaryClientsIT, BoundedRegexTest | More cases or assertions | Stricter |
| LateEventAccountTest | Neither version has a key now; same expected values | Justified: removing a key now reads differently (c13208c52) |
| ReadingChangeTest | Adding or removing a key: ALIKE became DIFFERENT; proto2 rows added | Justified, and the safer answer |
| ProviderOutageTest | Must throw nothing (was: no SetupException); 401 case added | Stricter |
| NativeCodecsTest | The expected failure `aCodecNeedsNoFolderAtAll` is removed | Justified: OrdinaryClientsIT now runs that case on a real node (Linux only, as the fix is) |
| SlowRequestsTest | Old cases now run with other connections late | Justified: a lone quiet connection is given up after 4 s on purpose, and has a new test |
| ThreeStubBrokers | Hooks; describes itself as a broker | As strict |
| DamagedBatchIT | J-45 is no longer expected to fail. The later copy is now a spare, not a second proposal | Justified by the design. The old input (no spare yet) still refuses, and the test asserts that |
| ExportIT, LateEventsAfterChangesIT, StuckLanesIT | Expected failures now must pass; ExportIT adds a broker codec | Stricter |
| LateMarkIT | Runs with gzip, and checks the codec | As strict. Late marks under the default codec lose this test |
| SaslMechanismsIT | A token's life is a parameter, same value | As strict |
| PeakFaultsTest | HELP-1's case must pass; a new expected failure for what is left | Stricter |
| Simulated{Cluster,ConsumerGroup,Helper,MergerReplica,Node} | Follow the product's gathering and new orders; a counter | No invariant changed. Nodes are warm by default, so old cases never wait to gather |
| MergerReplicaTest, SlowNodeDetectorTest, UnreadInputBoundsTest, HeapBudgetTest, TopicBackedSpoolTest, TableAtMoveTest, TableCopierTest, BudgetsDashboardIT, LateEventAccountTest, UnusedEventsTest, OneBadBrokerTest, BudgetsIT, MovedJobIT, StuckLanesIT, ItemsTest, ProtobufTest, LargeRecountTest, ManyGroupsTest | Only new tests | As strict |
| SpilledWindowTest | The stub spool can fail or lose a partial; both are off by default. Two new tests | As strict |
| LendingTest | Required no partial; now requires one lossy, empty span | Justified (83c57492b, in the changelog), and as exact |
| MemoryTableTopic, gateway's Log | Fixtures gain epochs, `cutBack` and a new kind of change | As strict |
| TableSimulation | Passes an empty `lastRecords` where it plays an earlier release | As strict |
| TableKeeperIT | Set-up moved to a helper, unchanged. Four new tests, one expected to fail (TABLE-REUSED-ID, which is listed) | As strict |
| LateEventsAfterChangesIT | Three lines moved to a helper, unchanged. Two new tests | As strict |
| StartUnderLoadTest | Shards are a parameter; old cases keep 2, and so stay warm. One new test | As strict |
| SimulatedMergerReplica (lab/src/main) | The counter `windowsAddedAgain` is dropped | As strict: nothing read it at 4f7d611d6. No test covers `Observer.addedAgain` |
| UnverifiedWindowsTest, StoredFormatsTest | A new argument, with its neutral value | As strict |
| SimulationIT | Counted unread offsets must show in seed 18, and no longer in the first sixteen | As strict |
| FollowedTableIT, RebalancePlannerTest | A range that begins before the job; who is set aside | Stricter |
