# Alerts went by a limit that their day never had, or never came (CLIENT-7, K-3, K-11)

Found by independent tests. The names are those of the outside cases.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `budgets/new_file_limit_alerts_yesterday` | A limit applied after midnight gave the day before a `surely` | Listed rows had no date | Each version of the job is a change to the listed rows, from its first window |
| `suspected/slow_clock_alerts_yesterday` | The same, from a producer whose clock was 15 s slow | A change was dated by its stamp | It is dated no earlier than the last look that did not find it, once for all gateways |
| `suspected/next_limit_loses_alert` | A day spent 2,000 of 1,000 while no gateway ran. Its row then got the next day's limit, and no alert came | Only the present row was kept | A row keeps what it said when the last two periods ended |
| `suspected/limit_cut_back_has_no_alert` | 1,000 alerted, was raised to 5,000, and was cut back at 3,000 spent, with no alert | An alert's id had only the limit's value | It is due in a new round if the higher limit was set after it was written. The first round keeps its old id |

[The decision](../../decisions/budget-tables.md) has the options.

**What is left.** A change that came while no gateway ran has only its stamp. If that is from a slow producer, and before midnight, the day before is still judged by it.
A gateway that starts after the history has begun a new chapter does not know the limits from before that. It then writes no alert, and never a false one.

**Tests.** `AlertsTest.aLimitThatIsCutBack…`, `aCutThatIsFound…`, `aDayIsJudgedByTheLimit…` and `theRowsThatAVersionLists…`. `BudgetRestartTest.aSlowClock…`, `aDayKeeps…` and `aDayIsNotJudged…`.
