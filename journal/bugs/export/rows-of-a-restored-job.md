# An export kept the rows of a history that a restore had undone (OPS-3, OPS-4)

Found by an independent test, the outside cases `restore_doubles_row_export` and `restore_doubles_step_export`.

**How it showed.** A job gained a second shard, and was then restored to before that. Its export went on in the same topic. Shard 0's recount had every group, and shard 1's old rows stayed: exactly 1,450 of 1,000.

**Cause.** Nothing in an export's topic said which job it came from. A loaded job has a new id, and may publish the same time again in another shape.

**Fix.** Each row has the job's id in a header. An export refuses a topic in which any partition ends with another job's row. An export by step [does the same with its seals](steps-of-a-removed-job.md), which mends OPS-3.

**Not chosen.** Withdrawing the old shards' rows. The windows' length or the queries may differ too, so only a new table is sure to be right.

**Cost.** One more header on each row, of about 30 bytes before compression. A topic is not checked if an earlier release wrote its last rows, or the export may not read it.

**Test.** `ExportProgressTest.aTopicWithTheRowsOfAnotherJobIsRefused`
