# A billing job over two sources could not be changed

**Found by** an independent test of `62c35477`, the outside case `copies/billing_job_cannot_change`.

**How it showed.** All queries had low priority, and the first had `unique` on a field that the other source lacked. `weir apply` threw `NoSuchElementException`, and a node with the new file exited.

**Cause.** Such a job runs a hidden query over all sources, which was given the first query's `unique`. Comparing two versions looked that id up in every source.

**Fix.** The hidden query has no `unique`. It costs nothing.

**Test.** `UniqueSettingsTest.theQueryThatStandsInForThoseOfLowPriorityNeedsNoId`.
