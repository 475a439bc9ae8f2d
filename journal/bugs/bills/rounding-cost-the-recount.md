# One value past 2^53 cost its whole query the recount

**Found by** independent tests of `62c35477`, the outside cases `mainpath/large_maximum` and `copies/large_sum_empties_window`.

**How it showed.** A query with the `MAX` of a 64-bit id never had a recount, so its sums stayed estimates. At low priority, one large sum left every group without a row.

**Cause.** Such a value's bound allows for the rounding of a double. A recount took any bound that is not exact for a group that had not fitted, split the groups twelve times, and gave up as `too_large`.

**Fix.** A recount is whole if each bound is exact or only as wide as rounding (`RecountResultBuilder.isWhole`). Live results keep the strict rule, since a sampled bound can be that narrow too. `weir verify` allows the same width in a recount, [if the truth is inside](../testing/verify-passed-a-narrow-miss.md).

**Cost.** None. A live window with such a value is still recounted, for nothing if it was not sampled. Its row's basis stays `sampled`, so a bill over it reads the input.

**Test.** `LargeRecountTest.aValueThatADoubleMustRoundCostsNoOtherValueItsRecount`.
