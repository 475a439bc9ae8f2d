# Two slow writes cost a result most of its rows (K-39)

Found by the check of promises: a window of 19,746 groups kept 6,209 rows, and said `too_many_groups`.

**Cause.** A write had 10 s, however well it was getting on, and then began again with the same 10 s. From the second slow failure on, the result was halved. A failure of the commit counted too, though every row had then been saved.

**Fix.** Each slow failure doubles the next attempt's timeouts, as it already did for composers (`WritePatience`). A result is halved only from the third failure, and only for failures of the write itself.

**Cost.** A result that can never be written holds its shard up for about a minute before it is first halved, and not for 20 s.

**Tests.** `LargeResultsTest`, `WritePatienceTest`. The sighting itself was not repeated.
