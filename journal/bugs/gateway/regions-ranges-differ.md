# `regions=all` added ranges that end at different times (CLIENT-4)

Found by an independent test, the outside cases `budgets/regions_add_ranges_that_differ` and `budgets/regions_claim_a_longer_range`.

**How it showed.** Two regions shortened their windows 40 s apart. A range that ended in between was exactly 650, for a time that had 500.
A region that began after a range of 10 s answered that the sum covered 30 s.

**Cause.** A part carried its start and not its end, and the sum took the end of the region that was asked.

**Fix.** Parts carry both. The sum's range comes from the parts that have windows, and each region's must be just that, less any time before the region began. Otherwise the answer is 409. It costs nothing.

**Tests.** `RegionsTest.rangesThatEndAtDifferentTimesAreNotAdded` and `aRegionThatBeganAfterARangeDoesNotLengthenIt`
