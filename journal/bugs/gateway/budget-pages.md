# A later page of a budget was `safe` though spent, or covered another range (CLIENT-10)

Found by an independent test, the outside cases `budgets/regions_page_safe_though_spent` and `budgets/budget_pages_differ_in_range`.

**How it showed.** The second page of `regions=all&sort=-spent` called a row `safe` that had spent 3,000 of 1,000. In one region the same page said `overdue`, though no window was.
In the order of groups, each page ended with the latest window, so pages across midnight were of two days.

**Cause.** There were three rules for which window a page's figures and its staleness are as of.

**Fix.** There is one. The figures are as of the first page's window. Staleness is as of the latest, and a row also gets every reason to hold that it has as of the latest.
Over regions, each part has its rows as of the page's window and as of that region's latest.
The second also serves when a peer is behind. A sum had then left out what the other regions had spent since, and was not even stale if the peer caught up between the two rounds of questions.
Such a sum now keeps the staleness of the first round.

**Cost.** Once a window has closed since the first page, a page's rows are added up twice. With `regions=all` that goes for all rows that pass the filter.

**Tests.** `RegionsTest.aBudgetsPageKeepsTheFirstOnesRangeAndIsSafeOnlyIfItsRowsStillAre`, `aBudgetIsNotSafeIfOneRegionHasSpentItSinceTheLatestWindowOfAll` and `aSumIsStaleIfItEndsWhereAPeerWasBeforeItCaughtUp`
