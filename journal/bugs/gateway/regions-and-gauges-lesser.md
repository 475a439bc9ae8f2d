# Regions refused other topic names, and a budget's CSV and gauges lacked `clipped`

Found by a reading of the code.

| What was wrong | Fix | Test |
|---|---|---|
| Regions got 409 `peer_mismatch` if a query read a second source whose topic had another name in each | Regions compare sources by their names in the job | `RegionsTest.regionsMayGiveEverySourcesTopicANameOfTheirOwn` |
| A budget's CSV gave a period's whole start beside an exact spend, though the job began later. Gauges did not say so either | CSV has a last column `clipped`, and there is a gauge `weir_budget_clipped` | `BudgetsTest` |
| A scrape left a budget out in silence on any refusal | It does so only while the gateway is catching up, and otherwise fails | None: budgets now put such refusals in their rows, so none is known to reach it |
