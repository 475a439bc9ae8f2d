# Trying to break moves, totals by step, copies in doubt and regions

The tester had written none of them. The trials ran `b4b4d3af1` on real brokers and nodes, on crowded cores, with windows of 2 s and topics that producers stamp.
The truth was the tester's own count of what kcat or a stock Java producer had sent, and when. Each trial ran once, unless a find needed it again.

| | Trial | Result |
|--:|---|---|
| 1 | Two exports by step. A change adds a measure and a shard, and the node and an export are killed in it. Then a move to another broker, a change at the first start, a kill, and `accept` | Every total, step and bill equalled the truth. But `unique` was exact just after the move: find 2 |
| 2 | ACLs and only the topics of `weir topics`. Two changes add composed queries, a measure and shards, with a kill in the first. An export by step. A move to another such broker | Held, with no refusal in either node's log. Finds 4 and 5 |
| 3 | Two regions. One reader has 0.05 cores and gets 1.8 million events. Its merger is killed in a change, and later frozen. An export by step and a save during that. Both regions then change their groups | Bounds held while windows missed input, and a silent peer left them open. Find 1 |
| 4 | `unique` within 6 s: 109 events, of which four tenths reuse an id, half of those with another cost. Stamps are wrong by up to an hour, either way. Three kills, one of them in a change and one in a start, and a freeze | All 839 bounds over ranges held, and all 26 of steps. The bill was refused for 24 copies in doubt |
| 5 | A move, and then an event with a stamp that is an hour old | Find 3 |
| 6 | A backup under a steady stream whose stamps lag by up to 1.5 s. The job is removed and loaded over the same input, and killed after `accept` | Find 3. After the fix it equalled the truth in both runs |

## Finds

All five are fixed, the fourth in part. The first three were wrong exact answers.

1. **Regions that replaced a query at different times.** The sum began at the earlier change, and lacked the other region's events until its own: 163,149 for 221,838. It said `clipped_by_change`, but the range that it stated was false.
   It now has no upper bound there, as a budget already had. Asking again from the later change would give an exact answer, at the price of a third round.
2. **`unique` after a move.** The ids from before the save stay behind, and a recorded loss was to say so. Windows by arrival never look before the job's first, so they did not meet it, and a retry across the move would be billed twice.
3. **The first cut after a move** was found by producers' stamps and taken as sound, though the saved totals end at another cut. Trial 6's total and bill were 1.5% short, and trial 5 lost its event.
   A save now carries its last cut, and a load commits that if the input is the same topic. If the input is still empty, the load commits a cut at its start.
   A mirror has neither, so its stamps are still believed, which the manual lists as a limit. Doubting that cut would refuse every bill across the move for good.
4. After a move, the log blamed the time in doubt on a restart of Kafka. That error and a refused bill now name the move alone. `weir status` and the warnings of a query of low priority still list every cause.
5. An export that may not create its topic tried for ever, and did not say which topic it lacked.

`RegionsTest`, `MovedJobIT` and `LockedDownKafkaIT` have the tests.

## Seen, and left

- `job_version` is not passed to peers, so with `regions=all` it is refused as `peer_mismatch` unless their present query is the same.
- An export with a step under 15 minutes never completes the step in which the job moved. Its old rows stay, with `complete` false.
- A load that may not use the job's topics names only the first.

## Not tried

Budgets and tokens across regions. Sums over regions of windows that were sampled rather than unread. A move with corrections, event time, a registry or a joined table, or onto a real mirror.
A load that is killed while it commits a cut. An export of days of history, in event time, or two at once. `unique` under overload or long transactions. More than one broker in a cluster. `weir verify` and replay after a move.
