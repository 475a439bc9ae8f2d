# One odd name, a flood of names or spread keys took the recount from every group (PACING-3, PACING-4)

**How it showed.** One campaign id of 1,100 bytes, or 60,000 new ids, made a window `too_large`, and every campaign's total
stayed wide for good. So did 28,010 ordinary groups over 50 partitions, which the live merger held.

**Cause.** Recounts had the live limits on names and strata, and whatever passed those went to the overflow, which may
belong to any group. The coordinator also held all partitions' partials at once, and each repeats every name.

**Options.** A recount with exact rows and an `unlisted` above 0 is always possible. But it is not exact, and nor is any
total of several groups: an unlisted region may be any campaign's.

**Fix.** Recounts keep names of up to a megabyte, and end a partial inside a batch if need be. `RecountAssembler` adds each
partial as it is read. A query that does not fit is added up again in 1, 4 or 16 shares of its groups, with the strata that
it cannot tell apart folded into one. So a flood of campaigns costs a query by region nothing.

**Cost.** Each share reads the shard's partials again. A recount's rows can be larger, and about three times as many, as a
result's. The live result of such a window is as wide as before.

**Not fixed.** A query with more rows in a shard than the coordinator can hold, about 160,000 for each GiB of heap, or with
a row of over a megabyte, is still `too_large`. Bills are not affected.

**Tests.** `LargeRecountTest`.
