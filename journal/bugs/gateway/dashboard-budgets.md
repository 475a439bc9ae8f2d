# Budgets' figures on the dashboard misled (DASHBOARD-1)

Found by an independent test, which used the dashboard as a campaign manager would, on the demo.

## Fixed

The tests drive Chromium. They are in `BudgetsDashboardIT`, but for the last, which is in `HonestDashboardIT`. The first three rows are tested with a token for one campaign.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Spent $9.59" beside "-$97,476.12 left of $117.00" | "Left" was the API's `left`, which is the limit less `pace` | It is the limit less the spend that is shown. While that is an estimate, every figure made from it says "about", and the API's figure is given as the worst case | `whatIsLeftAgreesWithAnEstimatedSpendAndTheWorstCaseIsNamed` |
| Two spends for today | A budget's day is in its own zone, and no screen said when it began | Budgets has a column "Counted since". A campaign's card gives the budget's spend and its start | `aBudgetSaysWhenItsDayBeganInThePagesZoneAndItsLinkCoversThatDay` |
| A name in Budgets led to another spend | The link kept the last period | It begins at the row's `period_start` | The same |
| `tz=Asia/Kolkata` gave the browser's clock | `Intl.supportedValuesOf` lists one name of each zone | Both views ask the browser to use the name. Budgets names its zone, and points out a wrong one | `anyNameOfAZoneIsUsedAndNamedAndAWrongOneIsPointedOut` |
| "Runs out Jun 3", for 2031 | No date had a year | A budget's dates have one, unless it is this year | `aLimitThatLastsForYearsSaysWhichYear` |
| One late result put every row "On hold" | Any row that was not `safe` said so | Overdue results add a note to the status | `statusesStayWithANoteWhileResultsAreOverdue` |
| "Daily budget" led to an earlier search, and only 50 rows could be reached | The link kept the search, and the list had one length | The link searches for its campaign. "Show more" goes up to 10,000 rows | `everyRowCanBeReachedAndACampaignsPageLeadsToItsOwn` |
| Presses and selections were lost | The table was replaced every 2 s | It waits during a press or a selection, and says so | `aRefreshKeepsASelectionAndAPress` |
| A new budget needed a reload | The job was fetched once | The Budgets tab fetches it at each refresh | `aBudgetThatIsAddedToTheJobAppearsWithoutAReload` |
| Names scrolled away on a phone | The whole table scrolled | The first column stays | `namesStayInViewWhileTheTableScrollsOnAPhone` |
| "On time and on target" with 33 of 40 windows late | Only the latest window counted | The page warns if several, and over a tenth, were late. `weir status` and the metrics are unchanged | `theClusterTabWarnsAfterManyLateWindowsThoughTheLatestWasOnTime` |

**Cost.** A page that shows more rows fetches them all at each refresh, and each refresh makes one more small request. Sorting by "Left" still goes by the worst case.

## Not fixed

There was no time to try these. Only the first has a test, `aShortBurstDoesNotMakeABudgetRunOut`, which is expected to fail. Most need a change in the gateway.

- A burst of 20 s moves a forecast from 68% to 415%, since forecasts carry on the last minute's spend.
- A node that wakes from a freeze says "No input… Check the producers" for 2 s.
- "Runs out", rising, puts overspent rows last.
- A budget's CSV has no status and no share used.
- An open page other than Budgets needs a reload to show a budget that `weir apply` added.
- The search in Campaigns does not find a campaign that has a budget and has never spent.
- A chart of one point has an axis of months. A future range has a wrong title. CSV gives no sign while the node is frozen. A heading on Cluster is cut off at 1,280 px.
- On a crowded machine the default demo exits when its generator falls 60 s behind.
