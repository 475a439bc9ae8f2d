# Rows whose records had expired vanished after a table's topic was cut back

Found by an independent test.

**How it showed.** Retention had taken the records of two rows, and a power cut then took the topic's last record, of another key. Both rows were deleted, and `weir bill` exited 0 with 31 of 90 events.

**Cause.** A topic that has lost records is swept as a new one, and such a sweep deleted every row that it did not meet, trimmed or not. That took the row `weir-lost-rows` too, which should have made those events invalid.

**Fix.** No sweep of a trimmed topic deletes a row that it has not met. After a new start such a row is unknown, since nothing says whether its record expired or was lost.

**Cost.** Events that join those rows, or find none, are invalid until the rows are written again, and then a tombstone with the key `weir-lost-rows`.

**Test.** `TableCopierTest.aLostTailLeavesRowsWhoseRecordsHadExpiredUnknownAndNotDeleted`.
