# Losses went unnoticed without the optional rights (J-7)

Found by an audit of the limits that the documents stated.

**How it showed.** A user who may not describe the cluster saw no doubt after one process of Kafka 3.9 had crashed and lost its tail. By the code, hidden settings also hid compaction from `weir query`, and unclean elections from everybody.

**Cause.** What could not be asked was taken to be Kafka's default.

**Fix.** Without the controller's epoch, a restart is known by the loss of the fetch session that mergers leave in each broker. Hidden settings are taken to allow unclean elections.
`weir query` is refused for any offset without a record, whatever the settings say, as a recount already was. Offsets that a node skips are still taken to be events, until their recount.

**Cost.** Without those rights, more changes of leader are in doubt, and so is a lone broker that drops the session for lack of room.

**Tests.** `Kafka3CrashIT`. The other two changes have none.
