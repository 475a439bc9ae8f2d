# A load onto a restored Kafka skipped new events

Found by an independent test.

**How it showed.** Producers stamped the input. A save ended at offset 400, and Kafka was restored from a cold backup that ended at 100. Of the next 500 events, a bill had 200 and exited 0.

**Cause.** A load kept the saved cut whenever the topic's id was the same. Nodes could not tell by the leader epoch, since the restored broker used the same number again.

**Fix.** `CutAfterRestore` keeps a partition's cut only if the log reaches it and has the copy's landmarks right before it. Otherwise the cut moves to where timestamps put the save, with a warning. A leader epoch must begin there too, as one does where a backup ends. If none does, a timestamp is wrong, and the load is refused.

**What is left.** A copy from 0.3.0 has no landmarks, so it notices only a log that is still short at the load.

**Test.** `MovedJobIT.aLoadOntoARestoredKafkaBillsAllNewEvents…`.
