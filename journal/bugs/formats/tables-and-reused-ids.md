# A table's records were read by a schema whose id had been reused

**Found by** an independent test, with a stand-in registry that gave an id to a schema with two columns swapped.

| Seen | Cause | Fix |
|---|---|---|
| A row that said 500 was joined as 900,000, in exact totals and a bill, and its budget was `safe` | Events are checked with the registry after they are read. A table's records were not, and a row is never read again | `ReusedIdGate` holds a record until the registry has answered a question that was put after the record was written |
| A table that only a budget used never noticed a reused id. After a gateway's restart, it could not be read while the registry was down | The job's registries were those of its joins, and a gateway alone kept no `SchemaArchive` | They include those of budgets, and every node keeps one |

A registry that does not answer must not stop a table, since saved schemas are promised to serve. The record is then read by the old schema.
If the id later proves to be reused, every row is unknown until the operator writes a tombstone for `weir-reused-id`.
Doubting only the keys that were read meanwhile would not do: a misread record may have the wrong join key, and a first copy would have to remember every key.

**Still open (TABLE-REUSED-ID).** That needs a registry which answers the producer and not Weir. Events that join the row before it answers are not corrected,
and only the copier in memory knows which ids it read unconfirmed, so a change of writer forgets them. The remedy is to put those ids in the history's steps, and to flag the panes that see them.

**Cost.** One question for each id and each look at the topic's ends that finds new records, so at most ten a second for an id. A change is later by that round trip.

**Tests.** `TableKeeperIT.aRowThatIsWrittenAsSoonAsItsIdIsReusedIsBad` and `ifTheRegistryWasSilent…`, and `BudgetsIT.aGatewayKeepsTheSchemaOfItsTable…`.
