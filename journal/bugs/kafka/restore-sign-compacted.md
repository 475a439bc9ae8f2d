# Compaction hid a restore from a node that was away (RESTORE-2)

Left over from [the first fix](restore-missed-while-away.md), which wrongly guessed that no test could show it.

**How it showed.** A node was paused, Kafka was restored, and the input-ends topic grew back and was compacted. The node ran on with what it had read from the old log.

**Cause.** It looked for a sign of change, and took the lack of one for proof.

| Option | Why, or why not |
|---|---|
| Each node writes a record under its own key, and must find it again | It must be newer than any backup, so that is a flushed write a second from each node. Killed nodes' keys stay for ever, and 50 nodes would crowd the ends out of the 50 records that a new node reads |
| Exit whenever the last record seen has been compacted | Segments roll every 10 minutes, so any longer pause would end a healthy node, and so would some short ones |
| Ask a second topic that is never compacted | Chosen |

**Fix.** A node also notes the status topic's latest stamp, without waiting for the answer. After a silence it goes on only if one of the two records is still there. Otherwise it exits,
and the next node judges by the leader epochs. The status topic is not the first witness because it is not flushed, so a power cut would look like a restore.

**Cost.** One more small request a second. A node that is away for over an hour, while others run, exits even if nothing was restored. A backup that has the last status record which the node saw,
so one from its last 2 or 3 s in touch, was not noticed once the ends were compacted, until [RESTORE-3](restore-to-the-last-seconds.md) was fixed.

**Test.** `RestoreIT.oneThatIsAwayUntilThatIsCompacted…`, with and without a restore. A `segment.ms` of 100 makes the real cleaner run within its next pass.

## An absence of over an hour (K-48)

The status topic keeps an hour, so a longer absence left no witness. Any record that was written in the epoch will do, however old. So a node now also notes the latest stamp of the decisions, which are kept for a week,
and goes by that record if the status has expired. It asks every 30 s, which adds a thirtieth to that cost.

It still exits if it has no such record: after a week, or if it lost touch before it had seen a window published in that epoch and is away for over an hour. `RestoreWatcherTest.norIsAnAbsenceThatOutlastsTheStatus` shows the fix.
