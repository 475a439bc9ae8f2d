# One stuck source stopped every query of low priority

**Found by** an independent test of `62c35477`, the outside case `copies/deleted_source_stops_billing`.

**How it showed.** The topic of clicks was deleted. A query with `unique` that read only wins had no result again, even once the report on clicks was removed.

**Cause.** All such queries had one position, and a topic that is gone was tried for ever. An open transaction or a table that cannot be read held the others up in the same way.

**Fix.** Queries that read the same sources and followed tables form a [lane](../../decisions/lanes.md), with its own thread and position. A topic that the controller does not know gives its own queries `input_lost`.
A lane heeds only its own sources' doubts. It also goes on if the record that a version is finished was lost, which used to stop it until a restart (by a reading of the code).

The test's log showed that a deleted source also stopped every ordinary recount, since the coordinator describes all topics. It now takes such a topic for one that was replaced, which costs only its own queries their recounts.
Decoders of a job with one source waited for all its followed tables, and now only for those that their own queries join.

**Cost.** A version's lanes share the heap for ids and sums equally. A change of their number makes each read `within` again.

**Tests.** `LowPriorityTroubleIT.anOpenTransactionOrADeletedTopicHoldsUpOnlyTheQueriesThatReadIt`, and `UniqueDecisionTest` for what earlier releases stored.
