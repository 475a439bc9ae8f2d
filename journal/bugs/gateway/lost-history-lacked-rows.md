# A table whose history was refused or lost lacked expired rows, and did not say so

Found by a reading of the code.

**How it showed.** While Kafka refuses the topic of a budget's history, each gateway copies the table into memory. After a restart, a row whose record had expired was gone, and nothing said so.
With several partitions, an older record of the group could outlast a later cut, and the row was then `safe` on the old limit. A join's history that was deleted lacked such rows too.

**Cause.** A first copy takes the topic as it finds it. That is right for a new table, and a copy that followed a lost one could not be told from that.

**Fix.** A history in memory now leaves the mark that a saved one does (`CopyMark`). A first copy that finds the mark, inherits no rows, and meets a trimmed topic records that rows may be lacking, as after records that expired unread.
`weir status` then names the budget, and a join's events that find no row are invalid. If a budget's topic has several partitions, none of its rows is `safe`. A tombstone with the key `weir-lost-rows` ends both.

| Not chosen | Why |
|---|---|
| Doubt every first copy of a trimmed topic | Each new budget on a topic with a retention would begin with an alarm |
| Doubt only the rows whose keys may have moved | It needs a sweep of the topic at each start, for a state that one command ends |

**Cost.** Until the history has a topic, the doubt returns at each restart.

**Tests.** `BudgetRestartTest.aGatewayThatLostItsHistory…` and `norIsARowSafeWhoseCut…`, and `LockedDownKafkaIT.aBudgetAlertsThough…`.
