# Budgets are totals set against a table, in the gateway

Status: current, but for where limits come from and when an alert repeats. [A later decision](budget-tables.md) changed those.

## The problem

A bot had to fetch a total, know its limit and its day's start, and decide from six fields whether the total could be trusted.
Each user would have written that rule again, some of them wrongly, and nothing could raise an alert.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where limits come from | Each gateway reads the table's topic. Readers know nothing of it | The join's history of the table: a cut must act at once, and not from the next window |
| Where spend comes from | The totals' own sums, on demand | A running sum for each budget: a second store that must follow recounts, corrections and changes of the job, and could disagree with `/totals` |
| How 250,000 are affordable | Where every window of a span is exact, `SpendingAdder` only adds estimates. Any doubt goes to the whole machinery, and a test compares the two row by row | The whole machinery for every row. That was the first guess, and it cost about 100 µs a row |
| Which rows are judged for alerts after a window | Those whose headroom that window could have used up. A sweep over all, with a fifth of a thread, finds what recounts and new limits change | All of them |
| Who writes alerts | Any gateway, under one shared transactional id. It reads the topic to its end before it commits, and claims the id only if an alert stays unwritten for 1.5 to 3 s | A merger: it has no totals. An elected gateway: the fence is needed anyway |
| How a frozen gateway shows | A comment each second, withheld while the stream waits for a step | A timer of its own, which would beat on while the rows went stale |

## Smaller rules

- An alert's id is a hash of the budget, group, period, limit, threshold and certainty, and the topic is compacted by it. So a limit that goes from A to B and back does not repeat A's alerts.
- The period before is still judged, since its last windows and recounts come after midnight. That is only done if the row and the budget have not changed since, because the old limit is not kept.
- A period that began before the job did is `clipped`, but safe. Otherwise every budget would hold on the job's first day.
- A null limit means no limit.
- An old start is known only to its quarter of an hour, and after 60 days to its UTC day, since finer sums are gone by then.
- If the bots' wins are all that a source has, holding keeps it silent, and so stale. The example bot then tries 1% for a moment each minute.

## What was measured

`scripts/pacing-trial faults` passed, on three shared cores: 300 bots and 589,777 bids, through a fivefold burst, cuts and raises, frozen and killed
gateways, a killed node, a frozen broker, a change of the job, and a midnight with no gateway. The truth was what the broker acknowledged to the bidders.
No bot bid later than 15 s after its limit was spent. All 970 alerts came once, each of the 716 `surely` was true, and none was missing.
The most spent of an unchanged limit was 111.5%.

With a third of the nodes' CPU, every check held too, but only because all bots held for most of the run, and there were 1,741 `maybe` alerts.
Input that goes unread raises every campaign's pace, and so alerts for all of them at once.

`scripts/pacing-trial scale --window-s 20`, with `WEIR_JAVA_OPTS=-Xmx7g`, **missed its goals** of 0.5 s to a stream and 1 s to an alert. It has 250,000 budgets over a million
groups. Kafka, the producer, 300 listeners, the node and the gateway shared three cores of a busy machine, so this is not what a gateway of its own would do. That is not measured.

| After the first window | Seconds |
|---|--:|
| From the commit to the last of 300 streams, of ten campaigns each | 2.3 to 3.9 |
| From the commit to the last of 200 alerts | 2.7 to 4.1 |
| The 50 with least left, at first and again | 1.7, 0.5 |

One thread reads and sorts a window's rows, which took about a second in a profile. So the goal needs the shards to be read in parallel, however cheap budgets become.
[They now are](gateways-in-a-burst.md). Working streams out once for a window, and not for each shard, made no difference that showed above the noise.
