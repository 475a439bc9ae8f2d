# An upgrade failed where nodes may not create topics (MOVE-5)

Found by an independent test, the outside case `moves/upgrade_with_printed_topics`.

**How it showed.** The operator ran what `weir topics` printed, as the changelog said. The new node exited for lack of the next version's four topics.

**Cause.** A change shares the last version's topics if Kafka refuses it its own, but an upgrade would not, in case older nodes misread their ledger. The script also lacked the `clock-N` topics, and a node that may create no topic never used one that existed.

**Fix.** An upgrade from format 4 or later shares too. Those releases' nodes pass over a ledger's record with another key or id, and their recovery keeps the seal. That was read in the code of `04f58b82` and `cf026fb1`.
The script asks Kafka for its brokers, and makes a `clock-N` topic on each. A node that is refused that topic looks whether it exists with the right settings.

Printing the next version's topics was rejected. The command has no broker to tell it which version that is, and every new job would get four idle topics.

**What is left.** A job of format 3 or earlier still needs those topics. The node prints the commands.

**Tests.** `UpgradeIT.soItDoesFromFormat6WhereNodesMayCreateNoTopic`, `ClockPartitionAssignerTest.oneThatAnAdministratorMade…`.
