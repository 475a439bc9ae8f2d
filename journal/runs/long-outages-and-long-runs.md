# A day's backlog, long names, and nodes that come and go

All on three cores of one machine, which the runs shared with each other and with builds. So paces and delays are only lower bounds on what a node can do.
Each run had one `weir kafka --no-flush`, four partitions stamped by the broker, and `examples/pacing.yaml`. A client of the runs' own added up spend by group from the broker's acknowledgements.
It compared every row with that, counted the rows of windows that claimed to list all groups, and looked for windows that came twice. Recounts' rows were not judged. Heaps are after a full collection (`jcmd GC.class_histogram`).

## A day's backlog held

The input's log was written offline with 24 hours of batches: 8,640 windows of 600 events, among 3,000 groups. Then 2,000 events/s went on, and two nodes of 1 GB began with `--start earliest` and two shards.
One had the gateway, and the other was killed after two minutes. The first was later killed and started again after 50 s, and then frozen for six minutes.

| What | Measured |
|---|---|
| Windows | 8,762, each once, and no wrong row. About a dozen live ones, from before the judge began, were only counted |
| The live window | On time, within 0.9 s, except those that ended while no node was running. After the freeze the next was on time. The first ones were not timed |
| The backlog's pace | 25 to 29 windows a second near window 2,500, and 19 to 22 near 5,300, when the cores were least crowded. It followed the free CPU, down to 5, so a small growth would not have shown |
| A total over 8,460 of them | Exact and right, for all groups and for one. The latter took 53 ms |
| Heap of the node with the gateway | 50 MB after 400 windows, 101 after 1,600, 76 after 5,000 (restarted) and 126 at the end |
| Its descriptors and threads | 190 to 197, and 101 to 108 |
| Its resident memory | From 0.7 to 1.3 GB, with the gateway's mapped files |
| The largest topics | Results 302 MB, and partials 39 MB |

Each window is a transaction of its own, so a backlog of small windows drains at some tens a second, however few their events. While it drained, `weir-edges` was the busiest thread, at a tenth of a core:
it looks up the 16 oldest windows' offsets, though their partials are about to come. That was left. No window of the backlog was sampled, so this run had no recounts to speak of.

## Long names and too many groups found three bugs

Three mergers of 384 MB had three shards, beside a reader of 512 MB and a gateway of 384 MB. The broker capped messages at 1 MB, and its policy refused larger settings of topics.

| Load | Before | After |
|---|---|---|
| 50,000 new groups a window, names of 1 kB | [All mergers ran out of memory](../bugs/publishing/long-names-fill-the-heap.md), and [partials were refused](../bugs/publishing/records-over-a-megabyte.md) | 12,000 to 14,000 rows, flagged. Heaps of up to 315 MB, with a recount under way |
| Then two mergers are killed | | The survivor has 8,100 rows, on time, in 233 MB |
| 400,000 new groups a window, short names | | 103,000 to 111,000 rows, flagged, in 182 MB |
| Then 3,500 groups of 1 kB | | Exact from the second window |
| The reader is frozen for over 20 s | With 6,000 groups and a heap of 2 GB, [no result](../bugs/publishing/records-over-a-megabyte.md) until it was back | Each window on time and flagged, and then exact again |
| Names of 4 kB, which is over the documented limit | | No rows, flagged |
| 40,000 new groups, names of 500 bytes | | 11,500 rows, flagged, in 215 MB |

No exact value was wrong and no window came twice, before or after.

**What is left.** One partial was still refused, just after the reader woke, and its window was flagged. The likely cause is that a partial cannot end in the middle of a skipped range (`OpenPartials.cutsNoSampleShort`). `LargeBatchTest.norIfTheReaderSkips` shows that this can do it (CAP-1).
The gateway's heap stayed near 30 MB, but its resident memory grew to 1.2 GB. That is probably its mapped files, and was not traced.

## Nodes that come and go held

Windows were 1 s long, which is the shortest that a query may have. Of 1,000 events/s among 700 groups, 300 groups were replaced each second. Two nodes of 700 MB stayed, and one had the gateway.
A third joined 23 times for 17 s, and was killed or, each third time, stopped. The broker was away for 30 s in the sixth round.

All 605 windows came once, and no row was wrong. The broker's absence, with one replica, put its time in doubt and flagged those windows. Within 45 s of its return no window was owed.

| After round | Heaps, MB | Descriptors | Threads |
|--:|---|---|---|
| 4 | 45 and 70 | 183 and 186 | 99 and 90 |
| 8 | 78 and 56 | 212 and 207 | 109 and 94 |
| 12 | 72 and 61 | 195 and 186 | 95 and 86 |
| 16 | 74 and 66 | 195 and 186 | 94 and 86 |
| 20 | 51 and 69 | 194 and 186 | 93 and 86 |

Few classes grew through rounds 12, 16 and 20, and none by over 2,000 objects. The gateway's are the day's windows. `LargeEventHistory` and `RecentWindowCloses` have limits that the run did not reach.
`SampledRange` looked like a leak in readers, but a heap dump put it in `SamplingWarmUp`, which lets go after 20,000 events. By a reading of `ReaderRoster`, it forgets a node's claims a minute after its last report, so it holds at most live nodes times partitions.

This was ten minutes, and not hours. A leak of a few objects for each join would not have shown.

## Not tried

A backlog that must skip and is then recounted, one with large windows, and a gateway with no disk on long ranges ([K-27](../bugs/gateway/heap-after-inexact-windows.md)).
