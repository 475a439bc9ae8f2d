# Which unflagged limits stay?

Status: current.

**Problem.** A limit is a bug if Weir can see its condition, and a healthy job seldom meets it. These were judged by that rule, by reading. None was tried again.

| Limit | Why it stays |
|---|---|
| A sampled `weir query` searches only 200,000 offsets for old compaction (K-7) | Kafka keeps no record that a topic was once compacted, so the only sign is the gap itself. What Weir can see is that it has not searched all, and every sampled query of a long log meets that. A full search reads more than the exact answer would |
| Its proofs assume that no event came before its own range began (K-7) | They concern records that are gone. One with a fast producer's stamp and one without leave the same gap, and every topic with a retention has such a gap |
| Pages in the order of groups lack a group that a recount reveals behind the cursor (K-8) | It is flagged. An independent test saw the earlier page's rows degraded, with `open_windows`. [To refuse](paging.md) would keep a client from finishing |
| Stamps from before a job's first start are believed (J-31) | [Two attempts failed](../bugs/time/stamps-before-first-start.md). Every backfill meets the condition, so a bill that refused it would refuse every backfill |
| A table's last changes before its topic is deleted (K-18) | Weir sees the deletion, but that is how a table is reloaded. Whether a change came after the last fetch leaves no trace. To doubt every row would make all events invalid for good until the reload ends, which loses more than it guards |
| An expired tombstone of a producer with an unknown hash (K-18) | Weir doubts other partitions if any record shows another hash. With none, the gap is that of any compacted topic after an outage |

See also [the values with two readings](../bugs/formats/values-with-two-readings.md).
