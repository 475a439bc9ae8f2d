# What uncertain cuts cost a query with `unique`

Status: current.

## The problem

UNIQUE-1, [found by a trial](../runs/trying-copies-and-lists.md#unique-1). Two events with one id came one after the other while no node ran, and the first had a stamp an hour old.
The cuts put them further than `within` apart. Both were billed, and the total and the bill said that they were exact.
Doubt belonged to [an edge, and cancelled inside a range](../experiments/reading/uncertain-cuts.md). But a distance between two events does not cancel.

Reading the code showed two more cases. The cuts can change which of two uses comes first, which matters if their costs or groups differ.
And an event beyond a range's last cut can make a copy of one inside it, so the range's `low` was too high.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Treat the `within` after an uncertain cut like lost ids | Every restart of a lone node would refuse that day's bill for good |
| Round `within` out to sound cuts | It drops an id that is rightly used again, which is another wrong bill |
| Give all windows between two sound cuts one span of time | Under long transactions no cut is sound, so the span never ends |
| Count the events in doubt, and widen their windows' own rows | Totals need no change, but a bill could then use no such result, and would be refused once the input has expired |
| **Count them, and add the count up beside the edges** | The rows as cut stay exact, so a bill within the `tolerance` outlives the input |

## The rule

`CopyJudge` has it, with its proof. From each partition's cuts it finds the first and last window in which a window's events can have come.
A repeated id is in doubt unless it is surely far from its last use, or surely near and either surely later or the same record.
`WindowEdges.copies` carries the count, and `EdgeAllowance` gives each event its worst case both ways, in results, totals and exports alike. Bills have it as one more shortfall.
`weir recount` and replay count again with the same code. `weir verify` judges the record as cut, as it does at any uncertain cut. `weir query` drops no copies.

- **The same record** means the same key, value and headers that the job reads, by a digest of 64 bits. It takes 8 more bytes an id and a second unpacking, only beside an unsound cut.
  Without it every retry in an outage, and nearly every one under long transactions, would be in doubt.
- **Ids are kept for longer** after an outage, by at most a day. If older ones are needed, or are gone, every new id is in doubt.

`CopyJudgeTest` holds every range of 1,500 seeded logs to a truth made from the real times, with outages and open transactions in two partitions. It also demands that over 1,000 of those ranges miss without the count.
`UniqueIT` has both outcomes on real processes. Its expected failure asked for an exact bill, which no reader can give: two uses that were really far apart leave the same log.

## Next steps

1. The count has no groups, so each group's total allows for all of it. The second pass could name them, as it does for invalid events.
2. A digest of the query's fields would spare retries that differ only in a member that it does not read.
3. `weir verify` does not check the count itself.
