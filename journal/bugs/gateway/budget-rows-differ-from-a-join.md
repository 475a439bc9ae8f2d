# A budget's table lacked rows that a join of it had (OTHERS-2, OTHERS-3, OTHERS-5)

Found by an independent test: the outside cases `others/budget_rows_repeated`, `budget_row_expires` and `budget_row_unreadable`. The last two rows were found by a reading of the code, and in passing.

| How it showed | Cause | Fix |
|---|---|---|
| A file had one campaign with 500 and with 9,000. It was `safe` at 700 | Nothing checked listed rows | The job is refused, as it is for a row with no group or an illegal zone. In a stored job the row is `bad_row` |
| After retention took a record, a new gateway had no row or alert at 701 of 500 | Each gateway read only what the topic still had | Gateways [keep a history](../../decisions/budget-tables.md), as joins do |
| An unreadable record removed its row, if keys did not name rows | The parser was not given the key's earlier row | The same. A record whose `by` is illegal also leaves its key's row, as `bad_row` |
| A row whose name had a decomposed accent was `safe` with exactly 0, while events with the composed one spent | A join tries both spellings, and a budget did not | A row has the spend of its other spellings, unless they have rows (`RespeltGroups`) |
| A name with half a surrogate pair was `safe` with exactly 0 | A table's JSON made that half `?`, and an event's made it U+FFFD. A join missed the row too | Both make it U+FFFD. A row that a join's history already has stays as it is until it is written again |

**Cost.** One more topic for each table that budgets follow. See the decision for the rest.

**Tests.** `BudgetSettingsTest.aListedRow…`, `BudgetRestartTest.aRowOutlasts…` and `aRecordThatNamesNoGroup…`, and `BudgetTotalsTest.aRowHasTheSpendOfItsOtherSpelling…`.

## A name that is partly composed (BUDGET-9)

An independent test of this fix spelt a name partly composed in its events. A join normalizes the event's name, and finds the row. A budget looked only for the row's two normal forms, so it was `safe` with exactly 0 at 700 of 500.
The same holds for the Kelvin sign in place of `K`, and for a group with one field composed and another not. A reading of the code found that another spelling's invalid events did not widen the row either.

**Fix.** The spellings of a name cannot be listed, so each table of totals lists its groups that are in neither normal form (`OddSpellings`). One rule says which row has a group's spend (`BudgetTable.ownerOf`): its own, else the one that a join finds, else another spelling's.

| Not chosen | Why |
|---|---|
| Normalize names in readers | It adds to the path of every event, changes results, and mends no stored total |
| Normalize every group whenever a budget is read | A sweep of 250,000 rows would read every table 250 times |

**Cost.** A gateway with budgets reads each table's names once more, and decodes those that are not ASCII. It keeps 8 bytes for each odd one. That was not timed.

**Tests.** `BudgetTotalsTest.aRowHasTheSpendOfASpellingThatIsPartlyComposed`, `eachSpellingIsCountedOnce…` and `aRowAllowsForTheInvalidEvents…`.

The same test deleted the row of one spelling. The other row then owned its 700, but stayed `safe` on a cached 0 until the next window. A row that comes or goes now clears what is known of its other spellings' rows (`BudgetTotalsTest.aRowHasTheSpendOfItsOtherSpelling…`).
