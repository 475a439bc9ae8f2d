# With stock brokers, a broker's death left a window late and incomplete

Found by [killing stock brokers near a close](../../runs/a-dead-broker.md).

**How it showed.** Some shards had `missing_input`, and no upper bound, at 8 and at 13 s. The others were whole a moment later.

**Cause.** A window waited 5 s for an election, and stock brokers need 9 s, or 12 if the controller dies too. A result was then drafted without the dead broker's partitions, though it could not be committed before that election.

**Fix.** If every partition of the input has a second replica, the window waits up to 15 s. So does any other that ends during that wait. With one replica nobody can be elected, and the wait is still 5 s.

**Cost.** If all replicas of a partition are down while Weir's own topics work, the outage's first 15 s of windows are late, and not only its first window.

**Tests.** `AwaitedElectionTest.withReplicas…`.
