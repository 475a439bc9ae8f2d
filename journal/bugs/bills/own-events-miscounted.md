# Totals miscounted a query's own events, and so disagreed with `weir recount`

**Found by** independent tests of `62c35477`, the outside cases `copies/copies_dilute_tolerance` and `copies/other_source_has_items`. The rest came from a reading of the code.

| How it showed | Cause |
|---|---|
| With each event sent five times and 0.3% of junk, the total was exact and `weir bill` exited 0 | Dropped copies counted as the query's own events, also in `by_source` |
| With 0.02% invalid, a group's total was degraded for good | Its sums were divided by another source's `max_items` to find its events |
| Not seen | Another source's tombstones were taken from a query's own events |
| Not seen | Events that a `WHERE` rules out counted as a subset's own in totals. So did other windows' events, in event time |
| Not seen | Under a `WHERE`, totals in event time dropped the invalid events that came just beside their range |

**Fix.** Each count is now of the query's own items, and [one class judges them](../../decisions/tolerance.md).

**Cost.** A gateway adds up the columns of a result in event time once more, as it does under a `WHERE`.

**Tests.** `UnusedEventsTest.norDoDroppedCopies` and `invalidEventsBesideARangeCountUnderAWhereToo`, and `ToleranceTest`, which holds totals and bills to one verdict.
