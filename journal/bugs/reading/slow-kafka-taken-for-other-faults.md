# A slow Kafka was taken for other faults, and answered with more work

Found by a reading of the code. The last two rows were not on its list, and showed in runs.

Each reader thread now times its saves (`SaveTimer`), and its node reports the result (`SaveDelay`). Planners take the median.

| Loop | Bound | Test |
|---|---|---|
| Periodic partials and loans went on while saves lagged, and each repeats its groups | None while one has been unsaved for 0.5 s | `LastPartialTest`, `SlowReplicationTest` |
| The producer's 32 MB filled, which blocked the reader's thread | Threads hand it no more than it holds (`ProducerRoom`) | `ProducerRoomTest` |
| Readers whose reports were slow, or whose outboxes were full, were rescued through the same brokers | No rescue, loan or second reading while most saves take half of the deadline | `HelpPlannerTest` |
| A reader that was done but unsaved got a rival | Reports say which windows only await a save | `HelpPlannerTest` |
| The choice among overlapping partials was made again after each | It stands for 1 ms for every 20 partials, up to 0.1 s | None of its own |
| A slow broker was doubted every 150 ms, before any witness | The pause follows the time that answers take, up to 2 s, and three witnesses are asked meanwhile | None of its own |
| A write was forecast from heartbeats that had queued behind partials | Their offsets show which did (`RoundTrips`) | `RoundTripsTest` |
| Kafka's delay counted as a merger's lack of CPU, so it left partials out | Not if it mostly waited for them | `OverloadedMergerTest` |
| Shards reported their gaps in every round, saved or not | Each report is saved before the latest is sent | `SlowReplicationTest`, `PlanSenderTest` |
| A standby fenced a leader that had seemed idle for a second, since its heartbeats were slow to come | Only the leader's own heartbeats can show that it has been idle, and it stays busy, with frequent heartbeats, until its commit shows in the ledger | `RivalMergersTest` |

**The fencing** showed on real processes with 24 shards, as up to 15 claims in a window, each of which threw a write or a receipt away. The first half of the bound left up to 12.

**The reports of gaps** showed as soon as simulated brokers took time by the bytes. With 24 shards and replication at 1.3 times its need, every window after a slowdown missed input.
The reports kept their broker 10 s behind, which kept the windows incomplete, which kept the reports coming. With the bound on them, on heartbeats and on readers' reports, of which the engine had the last two already, the second window was on time and whole.

**What failed.** At first no reader that was done got a rival. `./weir simulate peak --runs 1 --seed 76` then missed input: a reader with a tenth of its core is slow to save too. So the rule holds only while most readers' saves take 0.2 s.
Doubling the pause between doubts on time alone was not built, since it would delay every clean failover.

**Cost.** While Kafka is that slow, a dead reader's partitions wait for the consumer group, and a reader that is behind skips instead of lending.
