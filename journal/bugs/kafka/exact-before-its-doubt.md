# A result was exact a moment before its time fell into doubt

**Found by** CI, where `LowPriorityTroubleIT.aWindowIsNotExactIfItsReadingWaited…` failed once: no result of the live query lacked an end. That run's results were not kept, so this is the likely cause and not a proved one.

**How it showed.** The input had one replica, which did not flush. Its broker was frozen for 6 s, killed and started, six times over. Each time was recorded as in doubt.
In three, a result of the live query inside that time was whole, with no flag. Had the broker lost its tail, that would have been a wrong exact answer.

**Cause.** Readers can find a new leader before the watch does. So results are flagged as soon as a doubt is sure to come, which it is once every replica's idle connection has ended (`InputLossDetector.comingDoubt`).
But `BrokerUptimes` looked at the connections only of replicas whose partition had a leader. Kafka had taken that from the frozen broker, so its death went unseen until it led again.

**Fix.** The end of any broker's connection is noted. The same six faults then left no whole result in doubt.

**A death that ends no connection,** as in a power cut, had the same race. Behind a relay that hid the end of the broker's connections, one fault of seven left a whole result in doubt. With only one source, none of fourteen did.
So mergers now also take a doubt for likely once Kafka has left a partition without a leader, until the watch has compared it (`likelyDoubt`). Lanes and recounts wait for that look instead. Seven more such faults then left none, which is too few to prove much.

**Cost.** If such a broker was only frozen, a result that is ready before that look is flagged and recounted. A flushed input, or one that has another replica in sync, pays nothing.

**What is left** (DOUBT-1, by a reading of the code). If every broker loses power at once and the node does not, nobody tells it that a partition has no leader, and the race remains.
To close it, a merger would have to hold back a whole window until the watch has looked. To flag on silence alone would cost every short freeze of a lone broker its exact results.

**Wrong guesses.** That the frozen broker's other roles mattered, or that the test read the doubts before they were saved. It passed with that broker leading the results, and a command's own look needs no saved doubt.

**Tests.** `BrokerUptimesIT` and `InputLossDetectorIT`.
