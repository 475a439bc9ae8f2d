# A review of the tests that changed with the faster close

Someone who wrote none of these changes read each one's diff, from `0e155ae9f` on. Nothing was run for the review, but all of these passed in the whole suite.

| Test | Change | Verdict |
|---|---|---|
| `LowPriorityTroubleIT.aWindowIsNotExact…` | Kills its broker later, names the window that must be in doubt, and waits for the node's own record of that | Stricter. It had failed by chance, probably for [a real bug](../bugs/kafka/exact-before-its-doubt.md) |
| `SpilledWindowTest`, `ManyReadersTest` | More groups and events | As strict. Smaller cells had made them too small to fill a merger |
| `PlacementIT` | Expects two replicas of partials, and even leaders | Stricter |
| `PowerCutIT`, `OverdueResultIT` | One more argument | The same |
| `MovedJobIT`, `LockedDownKafkaIT` | An expected failure now passes, and both ask more | Stricter. The move's bill is now awaited |
| `SchemaRegistryIT` | An unconfirmed result is also off its target | As strict |
| `ReadingChangeTest` | Another registry's address is a different reading | It follows a change of the product, to the safer side |
| `SilentSourceIT` | Waits for `weir status` | **Weaker in time,** by the window that the command may lag |
| `ComposedWindowsIT`, `SourcesIT` | One method of each runs on cores of its own | The assertions are the same. Neither failure was forced |
| `ThroughputEstimatorTest` | The CPU slows during the trial of sampling, and not after it | **It no longer covers a CPU that slows later.** The product now believes a saving until the overload ends |

`SilenceJudgeTest` changed too, and was not read. The changes to `PlacementIT`, `PowerCutIT`, `OverdueResultIT`, `MovedJobIT`, `LockedDownKafkaIT`, `ReadingChangeTest` and `SilenceJudgeTest` came in their fixes' commits, and not in their own.
