# An unverified window kept its exact values in `latest`, its gauges and streams

Found by a reading of the code, while looking for others like [HISTORY-1](history-at-an-uncertain-cut.md).

**What was wrong.** `history` and totals take the bounds from a window that an earlier release may have misread. `latest`, a stream and the gauges served the same window as exact.
That needs such a window to be the newest, as just after an upgrade, or a stream that resumes from before it.

**Fix.** Every way in which a window leaves the store goes through `QueryResultHistory.asBelieved`, and gauges take their bounds from the window. It costs nothing.

**Test.** `ChangedJobTest.andFromTheLatestWindowItsGaugesAndAStream`
