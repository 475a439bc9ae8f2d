# After a power cut, a shard never published again (AUDIT-1, KNOWN-15)

**How it showed.** All brokers lost power, with `__transaction_state` at Kafka's default, which does not flush. Shards then
timed out in `InitProducerId` for good, on nodes that stayed ready.

**Cause.** Results and ledgers are flushed, so they came back ahead of their coordinator. It tried to abort a transaction
that they had long passed, they refused its marker as too old, and Kafka does not try again. The shard had no other id.
The same gap can leave a transaction open that the coordinator never heard of. It then hides all later results, or is
committed as part of the next.

**Options.** Flushing the transaction log is right for `weir kafka`, but on another's cluster it is not Weir's to change.
Refusing to start there would refuse nearly every cluster. Moving to a new id after a timeout would give two writers
whenever a coordinator is merely slow.

**Fix.** `TransactionalId` compares the coordinator with the partitions. It aborts what is open and forgotten. It begins a
new generation of the id only if a partition has passed the marker that the coordinator is trying to write, and a fence
then fails too. A deposed coordinator would look the same, so it first writes through the coordinator, and trusts only an
answer that shows that write. Generations have the same hash code, and so the same coordinator. Mergers, composers,
recounts, changes of a job and the export all use it. Decisions and the recount ledger are now flushed too.

**Cost.** Each replica makes four small requests every 4 s, off the path of a takeover. Aborting needs `Alter` on the
cluster. Readers wait for one more fsync, of their sampling record.

**Two holes in that fix.** If the coordinator was only one transaction behind, aborting the open one made its marker
acceptable again. The next restart of the coordinator then brought the old id back to life beside the new one, for any
writer that had not heard of the change. That abort now has a later epoch. And a writer trusted a survey for 20 s, so
one that outlived a short cut could claim without looking, and commit a forgotten transaction with its own. Between its fence
and its first write it now needs a survey from the last 5 s, which a takeover from a healthy broker already has.

**Not fixed.** If the id itself was made in the seconds that were lost, nothing ties an open transaction to it, and that
must be aborted by hand. A cut between one commit's markers leaves it committed in some partitions and aborted in others,
which loses the result if only the ledger had its marker: Kafka's admin client can write an abort, but no commit. An
export that outlives a cut is fenced by the older epoch, and exits as if it had a rival. All three are expected failures in
`PowerCutIT`. An id has 16 generations.

**Tests.** `PowerCutIT.aShardPublishesAgainThoughItsCoordinatorCanNeverEndItsTransaction`,
`anIdThatWasReplacedStaysFencedAfterItsCoordinatorRestarts` and `aWriterThatOutlivesAShortCutDoesNotCommitWhatKafkaForgot`;
`TransactionalIdTest`.
