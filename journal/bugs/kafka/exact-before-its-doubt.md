# A result was exact a moment before its time fell into doubt

**Found by** CI, where `LowPriorityTroubleIT.aWindowIsNotExactIfItsReadingWaited…` failed once: no result of the live query lacked an end. That run's results were not kept, so this is the likely cause and not a proved one.

**How it showed.** The input had one replica, which did not flush. Its broker was frozen for 6 s, killed and started, six times over. Each time was recorded as in doubt.
In three, a result of the live query inside that time was whole, with no flag. Had the broker lost its tail, that would have been a wrong exact answer.

**Cause.** Readers can find a new leader before the watch does. So results are flagged as soon as a doubt is sure to come, which it is once every replica's idle connection has ended (`InputLossDetector.comingDoubt`).
But `BrokerUptimes` looked at the connections only of replicas whose partition had a leader. Kafka had taken that from the frozen broker, so its death went unseen until it led again.

**Fix.** The end of any broker's connection is noted. The same six faults then left no whole result in doubt.

**A death that ends no connection,** as in a power cut, had the same race. Behind a relay that hid the end of the broker's connections, one fault of seven left a whole result in doubt. With only one source, none of fourteen did.
So at 38999feeb mergers also flagged results once Kafka had left a partition without a leader, until the watch had compared it (`likelyDoubt`). Lanes and recounts wait for that look instead. Seven more such faults then left none, which is too few to prove much.

## If every broker loses power (DOUBT-1)

**Found by** a reading of the code. Nobody is left to say that a partition has no leader, so the race remained.

**Fix.** The watch pings the replicas of a partition whose end is over a second old, on connections that close after 5 s of silence. A doubt is likely once all of those have closed, or Kafka has said that there is no leader.
A likely doubt no longer flags anything by itself. Just before a commit, a merger checks whether the result has an upper bound for that time (`ShardInput.requireNoDoubt`).
If so it aborts, and the node's results wait for the watch (`ResultHold`). After 10 s they are flagged instead, so the hold cannot stall a shard. The check also catches a doubt that was found during the write.

| Option | Why not |
|---|---|
| Flag on silence alone | Every long freeze of a lone broker would lose its exact results |
| Wait for a look at every close | Up to 200 ms on a healthy close, and most nodes do not look |
| Hold all results while a partition is silent | One frozen broker would hold up results that have no bound anyway, and other sources |
| Ping on the idle connections | They would close too, and each long freeze would leave a doubt for good |

**Cost.** A healthy close sends nothing more and waits for nothing. A node that does not look keeps one more connection to each replica.
A refused commit costs a warning and a new claim. A window that was read to its end just before a lasting silence, and is not yet published, holds the node's results for the whole 10 s.

**Seen.** A lone broker with an unflushed input stood behind the relay. It was frozen for 6 s, killed and started four times, and no result in those four doubts was whole.
It was also frozen for 12 s and thawed, twice, which left no doubt. After one thaw two commits were refused, and no window was flagged for it.
After the other none was refused, and the window that ended 0.4 s later had no bound. The old build was not run in this trial, and no cut brought a refusal, so the race itself was never seen.

**Limit.** Silence takes 6 to 10 s to notice. A machine that is back sooner answers the ping with a reset, unless something between hides that too.

## Review of d1b4c95b2, 38999feeb and 5084026f8

By a reading of the code, by someone who did not write them.

- **A clean restart, a preferred election, or the death of one of three replicas** moves the lead in one step, and another replica's connection lasts. So none was flagged or delayed, and none is held now. `RollingRestartIT.noTimeIsInDoubt…` passes.
- **Mended:** an only replica that was merely frozen until Kafka gave it up had its results flagged if they came before the look. They now wait for it.
- **Mended:** Kafka's client also shows no leader if the last answer lacked the leader's address. That was remembered for the whole epoch, so a later death of that leader alone could have flagged results. It is now forgotten once that leader is seen again.
- **The changed test is stricter than before,** since it demands the silent window by name. If the lane is slow to begin its read, it can pass without reaching the check after the read, as it could before.
- **Mended: it could still fail by chance.** It took the doubt from a command's look, which goes by the saved ends until the node has recorded its own. If the freeze stops the last save, that doubt begins a window sooner than the node's, and the lane rightly calls that window exact. The test now waits for the node's record.

**Wrong guesses.** That the frozen broker's other roles mattered, or that the test read the doubts before they were saved. It passed with that broker leading the results, and a command's own look needs no saved doubt.

**Tests.** `BrokerUptimesIT`, `InputLossDetectorIT` and `ResultHoldTest`. None forces the race on a whole node.
