# Added partitions were never placed if the group's sync was slow

Found by an independent test.

**How it showed.** Two sources each gained a partition while the only node was down. With a slow coordinator, the node then read only the old ones. Under `--exact` no result came, and otherwise the new ones were rescued at every close.

**Cause.** The new partitions got their numbers during the first rebalance. `PartitionPlacer.placeAddedPartitions` asked once for another, and Kafka's consumer forgets a request that is made during one.

**Fix.** It asks until it has placed them, or another node leads. `placeGatheredNodes` and `ColdJoin` already asked for as long as their reasons held.
`evenOut` still asks once. Its request can be lost only to a rebalance that has just placed everything, and it judges the load again in later windows.

**Cost.** None that was seen.

**Test.** `PartitionPlacerTest`.
