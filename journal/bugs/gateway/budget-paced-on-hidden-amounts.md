# One lightly sampled window held every campaign (PLAIN-1)

Found by an independent test, in plain use: the outside case `plain-use/sampling_stops_every_campaign`.

**How it showed.** A query grouped by a field that is not in the key, and 3,841 of 4,000 events were decoded. A campaign that had spent 15,098 had a `pace` of 1,000,015,098.
All 40 campaigns were held, and got a `maybe` alert.

**Cause.** Budgets were always added up as for a limited token. That replaces what a breakdown left unlisted, which is other groups' spend, with every event of the window at its most.

**Fix.** Alerts, and callers who may read every group, get the real allowance. A limited token keeps the wide `high`. Its `pace` is the real one, rounded up to
a tenth of the way from its estimate to its limit (`Spending.pacedNear`). A view hides by default, so a new route cannot leak by omission.

| For a limited token | Verdict |
|---|---|
| The wide `pace`, with the real `safe` | `left` is negative in a safe row, and the example bot bids 1% |
| The real allowance, rounded up to a power of ten | It gives the size of other groups' spend in every window |
| Tenths of what the group has left | Chosen. It says only how near the group is to its own limit, which any true `safe` says too |

**Cost.** A limited token holds once the margin takes nine tenths of what is left, and not all of it. Inexact rows are added up twice for it. In a sum of regions each region rounds its own part.

**Tests.** `BudgetTotalsTest.aLightlySampledBreakdown…` and `aLimitedCaller…`.
