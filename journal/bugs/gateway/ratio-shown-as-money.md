# The dashboard showed a ratio of two amounts as money, a million times too small

Found by an independent trial of the dashboard.

**How it showed.** `SUM(revenue_micros) / SUM(cost_micros)` was 0.0000025 for 2.5, there and in `currency_csv`. That format did the same to a distinct count of amounts. An exact `SUM(price) - SUM(fee)` of 1,246.12 was shown as 1,246.

**Cause.** The page and the CSV each looked only at how the numerator's name ended. Only plain aggregates kept their decimals.

**Fix.** The gateway decides once, and tells the page in `money`. A count is no amount, nor is anything that is divided by one. An exact expression keeps its digits if they end.

**Cost.** Such columns lose the currency after their names in `currency_csv`. `SUM(cost_micros * qty)` is still a plain number of millionths, as is a sum over a count whose condition names an amount (GATEWAY-41).
The gateway has only an expression's text. A fix would have the compiler of SQL work out each expression's unit. `CsvFormatTest` has both as expected failures.

**Test.** `HonestDashboardIT.onlyAmountsAreShownAsMoney…`.
