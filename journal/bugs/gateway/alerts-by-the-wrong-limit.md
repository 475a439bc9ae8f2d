# Alerts went by a limit that their day never had, or never came (CLIENT-7, K-3, K-11)

Found by independent tests. The names are those of the outside cases.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `budgets/new_file_limit_alerts_yesterday` | A limit applied after midnight gave the day before a `surely` | Listed rows had no date | Each version of the job is a change to the listed rows, from its first window |
| `suspected/slow_clock_alerts_yesterday` | The same, from a producer whose clock was 15 s slow | A change was dated by its stamp | It is dated no earlier than the last look that did not find it, once for all gateways |
| `suspected/next_limit_loses_alert` | A day spent 2,000 of 1,000 while no gateway ran. Its row then got the next day's limit, and no alert came | Only the present row was kept | A row keeps what it said when the last two periods ended |
| `suspected/limit_cut_back_has_no_alert` | 1,000 alerted, was raised to 5,000, and was cut back at 3,000 spent, with no alert | An alert's id had only the limit's value | It is due in a new round if the higher limit was set after it was written. The first round keeps its old id |

[The decision](../../decisions/budget-tables.md) has the options.

**The rest of K-3.** A change that came while no gateway ran has only its stamp. A slow clock after midnight and a true one before it leave the same record, so the day's limit cannot be known. It was taken to be the new one, with a `surely`.
A change that a producer stamped now also has the time at which it was found (`RowChange.foundMs`). If a period ended between the two, both limits are judged, and neither gives more than a `maybe`.

| Not chosen | Why |
|---|---|
| Date it when it was found | A raise at noon would then leave a false `surely` by the old limit |
| Write no alert | A day that really overspent its new limit during an outage would never be told of |

**What is left.** A stamp after midnight is believed. If that clock was fast, the day is judged by a limit that it did have until just before its end.
A gateway that starts after the history has begun a new chapter does not know the limits from before that. It then writes no alert, and never a false one.

**Tests.** `AlertsTest.aLimitThatIsCutBack…`, `aCutThatIsFound…`, `aDayIsJudgedByTheLimit…` and `theRowsThatAVersionLists…`. `BudgetRestartTest.aSlowClock…`, `aLimitThatOnlyAProducersStamp…`, `aDayKeeps…` and `aDayIsNotJudged…`.
On real processes, a cut from 10,000 to 1,000 after midnight, stamped 15 s slow while the only node was stopped, gave the day before one `maybe` and no `surely`.
