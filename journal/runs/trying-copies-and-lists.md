# Trying to break `unique`, `priority: low` and `each`

The tester had written none of them. Each trial ran once, on one real broker and up to three nodes, on crowded cores, with windows of 5 s.
Trials 4, 6 and 7 ran `0e921d95`, and the others `51bbb159` with the changes of `5f8a15fa` and `6c8aefd6`.

The truth was worked out from what a stock producer was told, with none of Weir's code. On a topic that producers stamp, events were sent only in the middle of a window.
A quarter were copies, with another cost, group and partition. Ids were UUIDs, numbers, the same digits with a leading zero, long texts, and empty or null.
Every window had to come once, and each exact value, bound and `events_duplicate` had to be true. So did totals, which were asked for about once a second, and bills.

| | Trial | Result |
|--:|---|---|
| 1 | A default topic, with three tenths of the stamps up to 50 minutes wrong. `within` goes from 7 to 22 to 3 s, and a priority up and down. A node is killed in a change, and another while the broker is frozen. Partitions are added | Held, in results, totals, replay and `verify`. A bill across a change of `within` was refused. The trial's script could not read the other bills |
| 2 | Brokers stamp. Ties, tombstones, invalid events and aborted transactions. Part of a window is deleted in an outage. Broker and node are killed together, and the doubt is accepted | Held. Bills within `within` of the deletion were refused, and windows in doubt got exact recounts |
| 3 | A default topic. An event with a stamp an hour old comes in an outage. Then windows go to 10 s beside a `HOP`, and back, and the node is killed | **Wrong: UNIQUE-1.** The rest held. `verify` was stopped after 45 s |
| 4 | 690,000 events overload a node of 0.12 cores, so such queries fall over three minutes behind, past the end of a quarter hour. Meanwhile one is removed, one raised and one lowered, and the node is killed twice | Held, also on a new gateway. A budget on the query with `unique` had its one alert |
| 5 | `each` as lines, items and OpenRTB, with byte order marks, CR, CRLF, blank lines and decoy lists. The job file has a mark and CRLF. 1.6 million records overload a reader, `max_items` rises, and the reader is killed | Held, at both priorities. No bound missed. `init` drafted each of the three, and `check` passed its drafts |
| 6 | Two sources that share ids, keys on half of the events, three shards, and a table that changes. Two nodes are frozen for 7 s in turns, six times. One topic is then made again | Held. A join of low priority had the rows of the same join at normal priority, which is no independent truth |
| 7 | Transactions stay open for 12 and 42 s, beside another producer. Then all input is deleted while the node runs | Held. Such queries waited, and were exact and late |

Replay gave the same 3,699 records in all. It declined 42 more, in the trial whose input had been deleted.

## UNIQUE-1

A cut that no node saw is placed by producers' timestamps. That only moves events between windows, so a plain total over the whole outage is exact.
But it also changes how far apart two events seem. Of two with one id, sent one after the other in an outage, the first had an old stamp and went to the outage's first window.
Both were billed, and the bill said that it was exact. `UniqueIT` has that as an expected failure. In trial 3 the total and `weir recount` were wrong too, and the copy's window had no flag.
There the two were 10.5 s apart with a `within` of 10 s, so only the rounding to windows made one a copy.

No small fix was safe. The last of these [was built later](../decisions/copies-in-doubt.md):

| Option | Why not yet |
|---|---|
| Treat the `within` after an uncertain cut like lost ids | Every restart of a lone node would refuse that day's bill for good |
| Round `within` out to cuts that are certain | No copy is then billed. But with long transactions few cuts are certain, so ids need a limit, and the verifier needs the same rule. It would also drop an id that is rightly used again across a long outage, which is another wrong bill |
| Count the events whose id has an earlier use that the doubt could move across `within`, and widen by those | The best: bills within the `tolerance` go through. Ids must be kept for longer after an outage, and totals need a doubt that does not cancel |

## Also seen

- **`weir status` says nothing of such a query that has stopped.** In trial 4 two had no result for three minutes, and it neither listed them nor had a trouble for them.
  `OverdueResults` looks only at one plain query and the composed ones. `weir_unique_behind_seconds` has an alert, but that was not looked at.
- The node of 0.12 cores published none of those windows in 75 s with no input either, as [its author found](../decisions/unique.md). One of three cores caught up.
- Beside a composed query every such window is late by the default deadline, at 2.0 to 2.5 s. A query that groups by a table's column is composed once it has several shards. The manual now says to give a longer deadline.

**Not tried.** Ids in headers, Avro and Protobuf, ids that spill to disk, a result too large to write, stragglers, several brokers, and a query that is hours behind.
