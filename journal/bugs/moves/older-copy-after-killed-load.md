# An older copy after a killed load left the time between them lost

Found by a reading of the code.

**Cause.** Before its commit, a load records all time before its copy as lost. A load of an older copy inherited that record, so its first windows could never be exact.

**Fix.** It is refused, and says to run the first again or delete the topics (`JobArrival.requireNoLaterCopyBegun`). Readers only ever add losses up, so the record cannot be withdrawn.

**Test.** `MovedJobIT.anOlderCopyIsRefusedAfterAnUnfinishedLoadOfALaterOne`, which writes the dead load's record itself.
