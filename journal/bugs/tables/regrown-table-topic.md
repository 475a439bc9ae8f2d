# A table skipped the changes that took the offsets of lost records

Found by an independent test.

**How it showed.** A power cut took the last record of a table's topic, which nodes had copied. A change of another row got that offset before a node looked. The job never read it, and billed events to the old row as exact. A load onto a restored Kafka did the same.

**Cause.** A copy knew only the topic's id and offsets, so it noticed a loss only while the log was shorter than those.

**Fix.** Each step of the history has the offset, leader epoch and hash of each partition's last copied record. `TailCheck` reads those records again whenever the copier opens a consumer, sees another leader epoch, or has not heard from the brokers for 3 s. A load does too. If one differs, the topic counts as made again. If it is gone, as by compaction, the leader says whether its epoch still reaches that far. Budgets' tables have the same copier.

The epoch alone would not do: a broker that is restored from a cold backup uses the same number again. The new part of a step is the deletion of a key that no row has, so earlier releases still read it.

A reading of the code found the same mistake in `TableKeeper`, which follows the table's history. A node that was away while that topic was cut back and grew again kept the lost steps, and missed those in their place. It now reads its last step again after a new leader epoch or a silence of 3 s.

**Cost.** A hash of each record, about 12 bytes for each partition in each step, and a fetch of one more batch from each partition at each check.

**What is left (TABLE-TAIL).** A loss goes unnoticed if an epoch's number is used again and the record at the last copied offset has been compacted too. So does one in a partition of which this release has copied no record.

**Tests.** `TableCopierTest.aChangeAtTheOffsetOfALostRecordIsCopied`, `aLostTailIsNoticedByItsEpoch…`, `TableKeeperIT.aKeeperThatWasAway…` and `TableAtMoveTest.aRestoredTopicThatHasGrownBack…`. `TableCopierTest.soIsOneWhoseEpochIsUsedAgain` shows what is left.
