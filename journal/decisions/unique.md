# How a query counts each event once

Status: current.

## The problem

With 1.5% of beacons retried, an exact bill was 1.52% too high. A copy can be in any partition, so no reader can know one by itself,
and a sample cannot know one at all. The query that paces must be no later for it.

One fact shapes the design. A dropped event still counts as having come, so whether an event is a copy depends only on the log from `within` before it.
Ids are therefore a cache, and nothing about them is saved or handed over.

## Options

Only the chosen ones were built, so the figures for the others are arithmetic.

| Who publishes | Why not, or why |
|---|---|
| Mergers publish an upper bound on time, and the recount gives the exact figure | The fewest lines, but the result is then neither exact nor final |
| Mergers copy finished results into their own transactions | No second writer, but a version could not end until its slowest such window had, and the work is on the deadline's thread |
| The recount coordinator | It takes windows in any order, and each would need `within` of ids: 60 times the reading |
| **A writer of its own beside shard 0's publisher, in order of windows** | It needs no election and no new topic. The composer already works so |

| How copies are found | Why not, or why |
|---|---|
| A `Stage` in one pass, with partitions merged by time | Every partition must be open at once, with a fetch's buffer for each |
| One pass that keeps the first copy that it meets, and reads again if an earlier one differs | Two paths, and a fingerprint of the fields decides which |
| Each node owns some ids, and reads everything | The CPU grows with the nodes |
| **Read ids, merge them by time, and read again with the copies' offsets hidden** | Results, bills, `weir recount` and replay each get it by wrapping a batch. Breakdowns, sketches, tables and invalid events need no new code, since a copy looks like a tombstone |

| Where ids are kept | Why not, or why |
|---|---|
| RocksDB, LMDB or MVStore | A read and a write for every event, commonly a microsecond or more, which is above the whole budget. Their durability is of no use here. Not measured |
| A table of 128-bit digests | 24 bytes at a load of 0.83, but "never taken for one" would be a probability, and every lookup a random access to the whole of it |
| A sorted run for each window, merged with all earlier ones | Each id is passed over once for each window of `within` |
| **A log of whole ids in order of time, and an index of positions** | Forgetting drops the log's start. The log is read only for a copy, so only the index's 12 bytes need memory |

## What it costs

Events of about 400 bytes in LZ4, with random UUIDs, 1.5% copies, 12 partitions and up to 16,000 groups of a Zipf kind, from a stock producer. JDK 25.
The machine had five to ten times as many busy threads as cores, so trust only the ratios. Two nodes read the same live topic at once, one with only the pacing query,
and one with the same query again with `unique`. Each is one run of 70 s, after a minute's warm-up.

| Events a second | CPU s, pacing alone | With `unique` too | Pacing's median delay: alone, beside | `unique`'s delay |
|--:|--:|--:|---|---|
| 1,000 | 7.9 | 9.8 | 167, 164 ms | 0.6 to 1.0 s |
| 100,000 | 14.4 | 28.7 | 325, 200 ms | 1.8 to 4.3 s |

So the query costs as much again as a node that runs a plain one, and 1.8 times that node's reader and merger threads alone. Of its 14.1 s, the two passes took 8.7, and comparing ids and writing rows 5.3.
`weir recount` of 12.0 million events took 28.6, 29.1 and 28.8 CPU s for the plain query, and in turns 51.6, 49.8 and 51.6 with `unique`: **1.8 times**. It dropped 1.50%.

A node of 0.4 cores and a heap of 512 MB got 8.0 million events in 44 s, and kept most of their ids in its file. Pacing was exact and on time, after 0.14 to 0.66 s.
The other query was 31 to 65 s late, and dropped 120,077 events, which is just the number that the producer had repeated. `weir verify` passed. The producer was a throwaway, and CPU is from `/proc`.

**A UUID takes 28.7 bytes, which misses the aim of 24.** It is 17 for the id and 11.7 for the index. An integer takes about 21. Where each millisecond has only one event, its time takes 16 more.

| Change to the index, with 10 million ids | ns an id, in the heap and in a mapped file | Bytes |
|---|---|--:|
| Loads of 0.75 to 0.9, and a page looked up for each slot | 867, 828 | 28.0 |
| Loads of 0.7 to 0.87, probes within a page, and rebuilding in an array | 445, 430 | 28.7 |
| Also touching the next cache line ahead of time | 449 and 457, against 430 and 456. Dropped | |

The guess that the second line was the miss was wrong. Three fifths of what is left is loads from the index. The mapped file was never short of memory in these runs.

## Keeping out of the way

An open transaction hides all later records of its partition, and these results share partition 0 with live ones. So a transaction begins only once the live results are out, and not in
the last three tenths of a window, or its last 3 s. If the node dies inside one, the next publisher of shard 0 aborts it by its claim. Beside a composed query nothing says when that is out, so it waits for the deadline, and is late by a default one.

The first version waited for its threads by looking every 2 ms, and for work every 20 ms. On a node of 0.12 cores that alone took a tenth of the CPU, so both now sleep.
Such a node has nothing to spare even when idle, and published no such window in the three minutes after a burst.

A job of only such queries still runs readers and mergers, on a hidden count, since they prove where each window lies and that the log is whole.

## Input that is gone, in doubt, or grows

A window in doubt is published at once with no bounds, as are those of the next `within`. Waiting would have been exact more often, but a doubt that nobody accepts would stop results for good.
The first version left it at that, so one restart of a lone broker opened ten minutes of totals for ever. Such windows are now listed in the ledger, and recounted once no doubt is near them. A window that gains stragglers is listed too, for a correction.
Every decision has a copy of that list, in case the ledger is deleted.

## What is refused, and why

| With | Why |
|---|---|
| Composed windows | Their composer takes every pane in order and by the deadline. A second composer for these panes would do |
| A schema registry | A schema that comes late changes which events of the next `within` are copies, and no notice reaches those windows |
| `each` | Copies are hidden by offset, which is a whole record |

`weir query` replaces the job's queries with its own, so it counts every event, and says so.

## Next steps

1. **Spread it over nodes.** One node does it all, on up to eight threads, and compares ids on one. At 440 ns that is about two million events a second.
   The second pass needs only the copies' offsets in a `RecountRequest`. The first needs `PartitionIds` sent to an owner by hash, whose segments are already independent.
2. A takeover, and each window of a correction, reads `within` again. A standby could keep ids.
3. `ExactPartitionScan.sliceEnds` unpacks every batch a second time, which is 8% of such a query and more of a recount.
4. A page fault in the mapped file delays the JVM's next safepoint, and so live reading. Measure it on a node that is short of memory.
5. The check of promises has no job with `unique`.

**Tests.** `UniqueIT` holds results, totals, bills, replay and `weir verify` to a truth made from acknowledgements, through a kill, on a default topic and across a change of the job.
Also `UniqueMendingIT`, `RecentIdsTest` and `UniqueSettingsTest`. By hand, `weir verify` passed a job of two sources with keys, junk, transactions, blocks, sketches, a signed sum and a `HOP` beside.
