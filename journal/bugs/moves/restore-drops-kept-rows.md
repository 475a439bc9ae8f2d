# A loaded job lost the rows that only its history had (MOVE-2)

Found by an independent test, the outside case `moves/restore_drops_kept_rows`.

**How it showed.** Retention took a row's record, and the job kept the row. After a save, a remove and a load, 1,000 new events of that row gave an exact 0 and an empty bill.

**Cause.** The loaded job read the table's topic afresh, and a first copy takes records before the log's start for no loss.

**Fix.** That of [MOVE-1](restore-joins-later-rows.md). On the same topic the row is kept. On another topic that lacks it, it is unknown until its key is written. With a copy from 0.3.0, a topic whose records have expired makes every event that finds no row invalid. The load says which of these holds.

**What is left.** A copy from 0.3.0 that is loaded beside a new topic cannot tell that the topic lacks a row. The load says that the copy has no rows.

**Tests.** `TableAtMoveTest.aRowWhoseRecordHadExpiredIsKept`, `aSavedRowThatAnotherTopicLacks…` and `withoutSavedRowsATopicThatHasExpired…`.
