# Open bugs, by id

[The known issues](../../docs/known-issues.md) give these to users by symptom and remedy, with no ids. Each test here is expected to fail, and names its id: `git grep 'Known issue'` finds them.
[What was seen only in single runs](../runs/seen-in-trials.md) has an entry of its own.

| Id | Symptom | Test |
|---|---|---|
| MOVE-EMPTY | Saved events count twice if [a mirror begins after the load](moves/mirror-without-its-place.md) | `MovedJobIT` |
| MOVE-OLD-COPY | A copy from 0.3.0 [skips new events on a restored Kafka](moves/load-onto-restored-kafka.md), if the first of them is stamped before the save | `MovedJobIT` |
| MOVE-REGISTRY | A moved job [misreads another registry's ids](moves/move-to-another-registry.md), if neither the load nor the file names that registry | `MovedJobIT` |
| TABLE-TAIL | A table [skips changes after its topic lost its tail](tables/regrown-table-topic.md), if the epoch is used again and the last copied offset is compacted | `TableCopierTest` |
| AUDIT-10 | [Results are late](kafka/slow-fetch.md) on a link that slows | `SlowLinkTest` |
| KNOWN-5 | [A limit](../../docs/concepts/limits.md#input): a broker's clock that steps back leaves a final result short | `LostInputIT` |
| J-31 | [A limit](../../docs/concepts/limits.md#windows-by-arrival): producers' timestamps are believed before a job's first start | `UncertainCutsIT` |
| J-5 | For about 10 s, nodes write to another program's topic that has replaced one of theirs | `HandMadeTopicsIT` |
| START-9 | With a million groups, [a job that starts under load](../decisions/starting-under-load.md) skips most of its first window | `StartUnderLoadTest` |
| SKIP-1 | With many groups and about as much load as CPU, [readers read on until a window is late](time/waited-for-a-full-reading.md#what-is-left-skip-1) | `ShortageTest` |
| J-57 | Readers that nearly stop at a close leave its end unread | `SharedBacklogTest` |
| HELP-1 | [A loan misses the cutoff](reading/rescue-saved-too-late.md) if partials take 0.6 s to save, and a rescue if they take 0.8 s | `PeakFaultsTest` |
| J-39 | A result that turns late while it is written [is written twice](time/written-twice.md) | `OverloadedMergerTest` |
| KNOWN-11 | Delay and loss on a link near a close leave input unread | `DisturbanceStudiesIT` |
| J-38 | A source's queries [all wait](tables/sources-wait-for-table.md#an-attempt-at-what-is-left-which-failed) for a table that cannot be read | `TableReadyGateTest` |
| QUOTA-1 | A fetch quota of a few batches a window makes every window miss input | `FetchQuotaIT` |
| KNOWN-21 | Partials' offsets, and the notes on those that skipped, can fill a merger, even under `--exact` | `MergerTest` |
| BOUNDS-10 | A new job that is overloaded from its start has wide bounds | `LearnedBoundsTest`, `SkippedRangeBoundsTest`, `SkippedRangeCoverageTest` |
| BOUNDS-13 | Totals over skipped input are wide until their recounts | `PacedCampaignTotalTest`, `SimulationIT` |
| J-65 | A group that was partly evicted has a very high upper bound | `ManyGroupsTest` |
| J-60 | A composed `MIN` or `MAX` is opened by a source that cannot add to it | `SourcesTest` |
| J-61 | A recount that is too large is given up | `LargeRecountTest` |
| PACING-3 | Totals cannot use a recount that outgrows the gateway, or a name of over a megabyte | `HugeRecountTest`, `LargeRecountTest` |
| CHANGE-1 | A removed query's last windows are not recounted if its `lateness` is long | `PendingLeadOutsTest` |
| TOLERANCE-5 | A total is degraded although its own group is within the `tolerance` | `UnusedByGroupTest` |
| DISK-2 | A total is refused if its rollups do not fit `--disk-mb` | `ChurnTest` |
| J-70 | A percentile inside an expression has no total | `ComputedTotalsTest` |
| GATEWAY-5 | In event time, a new measure has no `pace` over the time before it was added | `PaceTest` |
| CUT-1 | A result that raced with a guessed cut has no bill if the leader changed too | `AcceptedCutsTest` |
| GUARD-1 | A part of `WHERE` that could itself fail does not guard a lookup's key | `GuardedLookupKeyTest` |
| SOURCES-2 | A query that groups by a field of another source's key leaves an invalid event out | `SqlMeaningTest` |
| TABLES-28 | An outage's changes to a table are dated only if they are in order or fit the heap | `TableCopierTest` |
| DISK-1 | A gateway exceeds a small `--disk-mb` | `ChurnTest` |
| GATEWAY-41 | The dashboard shows some amounts in millionths | `CsvFormatTest` |
| TABLE-REUSED-ID | [A table's record is misread](formats/tables-and-reused-ids.md) by an id that a silent registry has reused | `TableKeeperIT` |
| TABLE-OLD-IDS | [A table's older records are misread](tables/changed-registry-ignored.md#what-is-left) by a new registry whose ids differ | `TableKeeperIT` |
| QUERY-1 | `weir verify` rejects a huge Protobuf event | `ProtobufTest` |
| KNOWN-9, BOUNDS-1, J-12 | [A limit](../../docs/concepts/limits.md#bounds): a skipped range can hide a campaign's first expensive events | `AdHocSampleTest`, `LumpsIT`, `SimulationIT`, `SkippedRangeCoverageTest` |
| J-33 | [A limit](../../docs/concepts/limits.md#input): compaction between two looks at the settings goes unseen | `InputSettingsWatcherTest` |
| K-25 | One node does all the work of `unique` and low priority. [It says when it cannot](../decisions/lanes-that-fall-behind.md) | `LaneAdviceTest`, by the measured limits |
| K-27 | A gateway with no disk [can outgrow its heap](gateway/heap-after-inexact-windows.md) | `StoreRoomTest`, by the sum of its limits |
| K-28 | Every start parses every version | `JobHistoryTest` |
| K-36 | An election that ends near or after the next deadline [makes two windows late](../runs/a-dead-broker.md), as when a stock controller dies. A broker's return at a close can spoil another, which has no test | `SlowCloseTest` |
| K-48 | A node [exits though nothing was restored](kafka/restore-sign-compacted.md), if it saw no record that Kafka still has. The log then looks as it would after a restore | `RestoreWatcherTest` |
| QUERY-22 | [A huge event holds its reader up](sql/long-event-ends-node.md) under very many regular expressions, or while a match with a counted gap is extracted or replaced | `SlowEventTest`, for extraction |
| J-45 | No node can start if damage on every replica [takes both copies](time/damaged-job-or-cuts.md) of a version or of the partitions' numbers. Nothing else has them, so the refusal is right | `DamagedBatchIT` |
| DASHBOARD-1 | Forecasts jump after a burst, a gateway that wakes blames the producers, and [some smaller faults remain](gateway/dashboard-budgets.md) | `BudgetsDashboardIT`, for forecasts |
| REPLAY-ACCEPTS | [Replay declines](moves/replay-after-accept.md) a window of a `unique` query that was published between two acceptances | `MovedJobIT` |
| CAP-1 | A partial cannot end inside a sampled range, so [brokers with a cap of 1 MB can refuse it](../runs/long-outages-and-long-runs.md#long-names-and-too-many-groups-found-three-bugs) | `LargeBatchTest` |

These are open too, and have no such test unless they name one. Most show only at full size, or as a duration, which no test may assert.

| Id | Symptom |
|---|---|
| J-34, K-24, K-34 | [The large load is late](../runs/full-size-with-smaller-partials.md#what-stands-in-the-way) behind one slow broker or reader, or help that overlaps, and light skipping takes most spend off its target. `SlowCloseTest` shows a slow broker and a slow merger |
| K-23 | [A thousand nodes are mostly late](../runs/faults-and-many-nodes.md#the-fifth-run-a61340773-73-core-hours), behind their slowest readers. `SlowCloseTest` shows a starved host |
| JOIN-1 | A new group [gave out no work](../runs/faults-and-many-nodes.md#the-fourth-run-a61340773-104-core-hours) while ten nodes a second joined. Seen once, with an inferred cause. It needs many processes |
| J-37 | A frozen broker [held composed windows](../experiments/failures/composers-coordinator.md) for 20 s. No freeze is known to bring it on: in 11 simulated ones, they came within 0.3 s of the broker's return |
| J-47 | Some windows were late, and were never traced. In 42 simulated kills and freezes of a node near a close, the slowest result took 0.75 s |
| J-40 | A large `HOP` is late if its panes skipped. That is CPU time, and the simulator's composer takes none |
| J-41 | With a million groups, windows are late when a reader joins. In four simulated joins of a cold reader, with 6,000 campaigns, none skipped or was late |
| QUORUM-8 | By arrival, [results miss input](time/cutters-on-slow-links.md) over a round trip of more than 1 s. The cuts are right and only slow, and the simulator has no cutters |
| K-33 | With spread keys, [bounds in overload are still wider](../decisions/a-small-node-in-a-burst.md#where-it-stands) than at `cf026fb1`. With hashed keys, good capacity is a tenth lower |
| K-41 | A lane that is losing ground [fills the heap that live merging shares](../decisions/lanes-that-fall-behind.md#beside-live-results-k-41), and live results come later. That is probably the collector's pauses, which the simulator lacks |
| REGISTRY-SLOW | With a registry that answers in 0.7 s and 20 changes of a table a second, 3 to 5 of 19 windows missed input. `ReusedIdGate` asks about one id at a time. An independent test found it, as a cost of that gate, and no test is written yet |
| REPLAY-CODEC | `ReplayCommand.create` does not set `compression.type=producer`. The same test found it, and none is written yet |
| K-44 | `regions=all` is stale with very many groups |
| K-21 | All roles share one principal |
| NUMBERS-1 | [Partitions are renumbered in silence](jobs/renumbered-after-truncation.md) after Kafka truncates the job topic, and earlier bills are refused. A wrong bill is suspected, but was not seen |
| J-25, K-15, K-16, K-18 | Unflagged wrong answers that [stay limits](../decisions/limits-that-stay.md) |
| SILENCE-STATUS | With no gateway, `weir status` [names a silence up to a window late](gateway/silence-by-offsets.md) |
| KAFKA-ABORTED | A broker can [show a user's consumer an aborted result](kafka/aborted-on-a-follower.md). That is Kafka's fault, and Weir is not misled |
