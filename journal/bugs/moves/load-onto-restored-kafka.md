# A load onto a restored Kafka skipped new events

Found by an independent test.

**How it showed.** Producers stamped the input. A save ended at offset 400, and Kafka was restored from a cold backup that ended at 100. Of the next 500 events, a bill had 200 and exited 0.

**Cause.** A load kept the saved cut whenever the topic's id was the same. Nodes could not tell by the leader epoch, since the restored broker used the same number again.

**Fix.** `CutAfterRestore` keeps a partition's cut only if the log reaches it and has the copy's landmarks right before it. Otherwise the cut moves to where timestamps put the save, with a warning. A leader epoch must begin there too, as one does where a backup ends. If none does, a timestamp is wrong, and the load is refused.

**A copy from 0.3.0** has no landmarks, so at first it noticed only a log that was still short at the load. It is now refused if timestamps put the save before its cut, at the start of a leader epoch or of the log.
The cut is not moved there, since a fast clock just after an election leaves the same log, and those events would count twice. The cost is that such a sound log is refused too.

**What is left (MOVE-OLD-COPY).** If the first new event is stamped before the save, a restored log looks like a sound one, and that copy has nothing else to go by.

**Tests.** `MovedJobIT.aLoadOntoARestoredKafkaBillsAllNewEvents…` and `aCopyWithoutLandmarks…`. `itNoticesARestoreWhatever…` shows what is left.
