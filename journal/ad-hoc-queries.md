# Ad hoc queries over the past

**Problem.** A new question about the last hour took a second job, which left its topics behind. `weir query` must answer from a raw topic within
a time that the user gives, with no node, no writes and honest bounds, on input that clusters by partition and by batch.

## Reading

`RangeScan` was the first guess. It needs an `InputSource`, whose clock writes to a topic and whose cuts come from a job that has run, and it
addresses ranges by time, so each of thousands of blocks would cost a search. The query instead searches each partition once and reads blocks of
offsets with `BlockingBatchFetcher`, as replay does. It adds events with a recount's `ExactTotals`, classifies them into windows with a bill's
`BilledWindows`, and makes rows with the composer's evaluator and selector, so validity, lateness, `HAVING` and top-N are not written again.

On a `CreateTime` topic, a search for `--to` is no end: one record from a fast clock would cut the range short, and the answer would say that it was
exact. So it reads to the log's end and tests each record's stamp. An old range pays for that.

## The sample

These were weighed by arithmetic, and only the last was built.

| Design | Trouble |
|---|---|
| One shuffle of all blocks | A hashed key is in one block in P. That alone gives a relative variance of (P − 1) / n: ±17% with 16 partitions and 2,500 blocks |
| Each partition a stratum, with its own moments | Right, but the state is groups times partitions |
| **Rounds:** each takes one block of each partition, by independent shuffles | None of that variance, and one set of moments for each group. It has only as many degrees of freedom as rounds |

Rounds count in the order in which they were dealt, since those that finish first are the cheap ones. The clock ends the query, never a bound's width.
So an answer is a function of the log, the seed and the number of rounds, and `--rounds` repeats it.

## The bound

It is Student's interval on the rounds' totals, with the product's usual allowance for unseen extremes (`ConfidenceConstants.arm`). `RoundBounds` adds
what the other groups show: their pooled variance for each unit of the sum, and their outliers. A group in under 10 rounds is bounded by the largest round
of any such group. Leaving those open would have made every small group a contender for every top N.

Ratios use interval arithmetic on their two sums, at a Bonferroni confidence. A linearised bound would be under half as wide, and is the next thing to build.

## Measured

`AdHocSampleTest` has seven kinds of traffic: even, hashed keys, batches of one campaign, rare such batches, a Pareto tail of index 1.2, rare dear events, and campaigns that
come and go. With 60 seeds, after 20 and 100 of about 780 rounds, bounds held 98.2 to 100% for sums and counts and 97.9 to 100% for a signed sum. So they are wider than they need be.
No allowance was taken out to see what it gains by itself.

[The manual](../docs/ad-hoc-queries.md#how-fast) has the figures for 100 million events. The aim was ±2% in 5 s on two cores. Two runs of three met it, and the first read half as much and
gave ±3.2%. The machine's load average was over 55 throughout. Of 100 seeds at 42 rounds, 98 were within ±2%, and no estimate was off by more than 1.9%.

The roofline is far off. A full read cost 1.7 µs of CPU an event, so two cores could read 6 million events in 5 s, and the cold process read 0.7 to 1.6 million. Starting and compiling
presumably take the rest, but no profile was made. The next things to try are the node's archive of classes, and the vector decoder that `weir recount` trains.

**A wrong guess.** A deleted start seemed to show as the first match being a partition's oldest record. On a `CreateTime` topic the oldest may be a late record from before the range, and a
test that trimmed there got a short answer with no refusal. It now asks for as many older records as a missed boundary's cut does, and refuses an emptied partition, which dates nothing.
A longer run of late records at the log's very start would still deceive both.
