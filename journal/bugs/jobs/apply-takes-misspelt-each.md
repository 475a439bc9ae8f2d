# `weir apply` took a file that left out every event

**Found by** an independent test of `62c35477`, the outside case `copies/apply_takes_misspelt_each`.

**How it showed.** The new file said `bid[]` for `bids[]`. `apply` exited 0, and from then on totals were exactly 0.

**Cause.** `JobTrial` compared how many events each version left out. A record with no items has none to leave out.

**Fix.** It compares, record by record, how many events each version uses. It does so even if the new file has no fault by itself.

**Cost.** The running version is now always tried on the sample too. A change that gains some events and loses over 1% of others needs `--force`.

**Test.** `JobTrialTest.soIsOneThatFindsFewerEventsInTheSameRecords`.
