# A result's three verdicts of exactness are held together by a test

Status: current.

## The problem

A review found that a shard's result is judged in three places. `PublishedWindowSummary.need` decides whether it is recounted, `RecountResultBuilder.isExact` whether a recount is exact,
and `TotalsRules.certainty` whether totals call it exact. If the first finds a result exact and the last does not, it stays an estimate for ever. The review proposed one verdict.

## What was tried

`ExactnessVerdictTest` puts the real scanner's and merger's results through all three. It has nine sets of measures (sums, signed sums, ratios, extremes and sketches) and 60 windows each,
read whole, sampled, skipped or cut short. It found no such disagreement in those 540 results. It has no breakdown, composed query or uncertain cut.

| Option | Why not, or why |
|---|---|
| Totals take the publisher's verdict | That goes by each row's `basis`, over all measures. Totals go by the widths of the sums that they add, so a result whose sums are exact beside an inexact ratio would cease to count as exact |
| The publisher takes the totals' verdict | It reads one column of each block. It would have to read every bound of a million rows |
| One function that each calls with its own inputs | It was written, and was three lines. All that differs is in the inputs, so it would have prevented nothing |
| **Keep the three, and test that they agree** | Chosen |

## Ranges

Bills and rollups each worked out whether a quarter hour is exact throughout, and now ask `QuarterSummary.isExactThroughout`. Exports by step ask the store, and budgets take their shortcut only if the total of a group without rows is exactly nothing.

## What is left

A range still has no single verdict. Bills (`ExactSums`) and totals (`RangeFacts.counts`) each look for short and misread windows themselves, and regions add totals in units and budgets in decimals.
