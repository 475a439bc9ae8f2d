# What may be trusted of Kafka?

**Problem.** Weir survived kills and pauses, and then published wrong, exact, unflagged answers when
topics were reconfigured, created again, cut back or moved. Each had one cause: something that a
proof rests on was checked once at the start, or never. The
[architecture page](../docs/architecture.md#assumptions) lists what is checked now. `OperatorsIT`
has three tests, and all three fail on the commit before this work.

## A record stamped by its producer

| Option | Verdict |
|---|---|
| Read the topic's setting more often | Not enough: old records stay after the setting is put right, which was the reported case |
| Count such events in the window of their offset | Exact by offsets, but an hour of them would land in one window, unflagged |
| Take the batch as missing, from every window up to the next broker's stamp | Chosen. It needs only the batch's header. Compaction's gaps go the same way |

A search by time is misled in both directions. It passes over records stamped long ago, so a cursor
now starts one record early and sees what came before its window. And it stops at a record stamped in
the future, whatever time is asked for. Reading on from there is right, and was my first version, but
on a long log a live cursor is abandoned before it arrives, and its successor starts at the same
record. `Locator` steps back from the log's end instead. The setting is still watched, for the sake of
offsets that are shed without being fetched.

## A log that is not the one that was read

Checkpoints carry the topic's id and the leader epoch of the last record, and brokers check both on
a fetch. They check neither on the requests of an idle proof, which go by name: 100 events, a new
topic and 100 more would have proved a window closed. So the proof ends with a fetch of one batch.

For a re-created topic I weighed a history of topic ids in the job topic against no state at all. The
charter's id is enough: in any other topic, offset 0 is treated like the start of a log that retention
has cut, so windows are flagged until its first record. Mergers flag too, because a partition that no
longer exists has no reader to say so. The price is that a partition of such a topic that has never
had a record flags the window in which a reader looks up its place there.

Replay could have compared topic ids. A checksum of each span's partials, kept in its trail, also
catches a cut or compacted log, and costs nothing for each event.

## Whose clock

| Option | Verdict |
|---|---|
| Look up who leads each clock partition more often | A move between two looks still gives one broker's stamp to another |
| Refuse to run unless each has one replica, in its place | An outage after each rebalance, and hosted clusters may not allow such a topic |
| Send the write to the broker itself | Chosen. Only a leader accepts it, so placement decides whether there is a reading, never whose it is |

## The job's own topics

Refusing a topic with a wrong setting would be simplest, but Kafka's default lets any producer create
a deleted topic again, wrongly, within milliseconds. The topics are Weir's, so nodes repair the few
settings that answers depend on, and refuse only if Kafka does.

A junk record on the ledger cannot just be passed over: it may be the latest ledger, damaged, and
compaction will soon leave nothing else. Refusing would stop the job for good. Each result is committed
with its decision, so a publisher in doubt reads those. Doing so after every claim would be simpler, but
would lengthen every takeover.

Mergers used to wait 400 ms for the partition count and then use the old one. They now ask again
every 100 ms and upward, and publish nothing without an answer.
