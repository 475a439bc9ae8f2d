# A budget's table has a history, made by the code that joins use

Status: current.

## The problem

Each gateway read a budget's topic straight into memory. That second follower knew nothing of what the first had learned to survive: retention, lost records, a topic that is made again, or a record that cannot be read.
And all that it knew died with its process, so [a restart lost rows](../bugs/gateway/budget-rows-differ-from-a-join.md), and [dates](../bugs/gateway/alerts-by-the-wrong-limit.md).

## Where rows come from

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Keep the follower, and warn if the topic's start has moved | The row and its alerts are still gone, and the warning never ends |
| Keep it, and save its rows somewhere | A second copy of the rules for lost records, which took many fixes in `TableCopier` |
| Share the history of a join | Every reader would hold the table. A change there holds from a pane up to two windows later, so a raise just before midnight would count for the next day. A dead writer is replaced only after up to 10 s |
| A history of its own, which only gateways keep, in which a change is dated by when it was made | Chosen |

`FollowedTable.isOfBudget` makes three differences. The history has another id. A change is dated by its stamp, between the last look that did not find it and the present. And a key's new row overwrites its old one in memory, since no pane needs that.
A new history inherits from any other of the same topic, so an upgraded job has the rows that its join has.

A save and a load carry the history as they do a join's.

The first version required the history's topic. An upgrade would then have stopped where nodes may not create topics, and so would a new budget on a table that the job had.
So a refusal is only logged, with the command that makes the topic. Until it exists, each gateway runs the same copier into memory alone.

**Cost.** A topic for each table and `by`, with a small record every 2 s. A cut takes one more write and read to reach a gateway. If the writing gateway dies, it takes about 2 s more.
A gateway holds each row once more, as flat bytes. Records that expire while no gateway runs are lost to the budget even if a join has them. Their rows are then `bad_row`, and `weir status` says so.

## When an alert repeats

| Option | Verdict |
|---|---|
| Put the change's offset in the id | A row that is written again unchanged has a new offset once its first record is compacted away, so a new gateway would repeat its alerts |
| Write a record that withdraws an alert when its limit is raised | Consumers of the alerts topic would meet a new kind of record in plain use |
| Compare when the higher limit was set with when the alert was written, and number the rounds | Chosen. It needs no new record or member, and a gateway that missed the raise repeats nothing |

A wrong guess: it seemed safe to date every alert that is read no earlier than the cut that a gateway has in hand. That made the first round look later than the raise, and a test caught the lost alert.
