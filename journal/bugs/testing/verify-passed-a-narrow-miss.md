# `weir verify` passed a wrong recount if its bound was narrow

**Found by** a reading of `86bd5b326`, which [let a recount's arm be 2^-21 of its estimate](../bills/rounding-cost-the-recount.md). No release had it.

**How it showed.** A recount of 2^60, with a bound as wide as rounding, passed though the truth was a few hundred. And a live result with so narrow a bound was no longer due a recount.

**Cause.** Only a bound that is a point was compared with the truth. Any other counted towards the coverage, which is not kept for recounts. One rule also served both results and recounts.

**Fix.** Every bound of a recount must hold the truth, unless its row is sketched. A live result must be exact, as before, to need no recount.

**What is left.** The width is allowed at any size, since a ratio's sums are not published. So a recount that is right to 2^-21, but could have been exact, passes.

**Tests.** `RecountAuditTest.soIsOneWhoseBoundIsOnlyAsWideAsRounding` and `aResultIsDueARecountHoweverNarrowItsBound`.
