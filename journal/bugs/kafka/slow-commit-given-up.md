# A slow claim or commit failed after 5 s, and a dropped connection was kept for 15 (SLOW-1)

Found by [runs with slow replication](../../runs/after-a-slowdown.md), in which 21 of 24 shards were claimed again as the slowdown ended.

| Cause | Fix |
|---|---|
| A slow request was kept, but the call that waited for it ran out after `max.block.ms`, and the writer resigned | The call is made again, which sends nothing, if a request was kept during the wait and no connection was lost. It waits four times at most |
| Nothing told a connection that a firewall had forgotten from a slow one | A slow Kafka holds up several of a process's connections. One that is late alone is given up after 4 s, and twice as late each further time |

**Cost.** A write that is slow alone can be sent twice more than before, in its first 15 s. A connection that is dropped while others are late is still kept for 15 s.
A result that says it is on time still gives its commit up at its deadline, as it must.

**Tests.** `OneBadBrokerTest.aFenceThatIsOnlySlow…` and `SlowRequestsTest.aConnectionThatAlone…`.
