# After a broker's death, claims waited 5 s for that broker (K-36)

Found by runs at full size, and traced by sampling the stacks of nodes with 24 shards.

**How it showed.** A third of the shards came about 6 s after the rest, with idle cores. The log said only that claiming took 6 to 8 s. With six shards it seldom happened.

**Cause.** A survey notes each partition's leader, and its search for a torn commit then enters the cluster at that address alone. A survey that began before the election waited it out,
and then searched at the dead broker until its patience ended. The claim shares that search, and so waited too. A longer election, as when the controller dies, catches more surveys.

**Fix.** Any producer or consumer that enters at chosen brokers falls back on the user's addresses (`KafkaSettings.at`). That also covers the search for loss notes, a ledger's recovery and a prepared writer.
And [one broker's death calls for no search](../../decisions/ruling-out-a-power-cut.md).

**Cost.** One more of Kafka's private fields is used.

**Tests.** `OneBadBrokerTest.clientsThatEnterAtABroker…`, `ClaimAfterFailoverIT` and `ReplicasSeenTest`. [The runs](../../runs/a-dead-broker.md) have the times.
