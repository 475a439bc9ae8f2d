# A result was exact a moment before its time fell into doubt

**Found by** CI, where `LowPriorityTroubleIT.aWindowIsNotExactIfItsReadingWaited…` failed once: no result of the live query lacked an end. That run's results were not kept, so this is the likely cause and not a proved one.

**How it showed.** The input had one replica, which did not flush. Its broker was frozen for 6 s, killed and started, six times over. Each time was recorded as in doubt.
In three, a result of the live query inside that time was whole, with no flag. Had the broker lost its tail, that would have been a wrong exact answer.

**Cause.** Readers can find a new leader before the watch does. So results are flagged as soon as a doubt is sure to come, which it is once every replica's idle connection has ended (`InputLossDetector.comingDoubt`).
But `BrokerUptimes` looked at the connections only of replicas whose partition had a leader. Kafka had taken that from the frozen broker, so its death went unseen until it led again.

**Fix.** The end of any broker's connection is noted. The same six faults then left no whole result in doubt.

**Wrong guesses.** That the frozen broker's other roles mattered, or that the test read the doubts before they were saved. It passed with that broker leading the results, and a command's own look needs no saved doubt.

**Test.** `BrokerUptimesIT`.
