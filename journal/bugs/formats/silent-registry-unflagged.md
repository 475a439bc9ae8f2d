# Results were unflagged while a silent registry may have reused an id (J-28)

Found by an audit of the limits, and first listed as one.

**How it showed.** Nodes could not reach a registry that had given an id to another schema. Results and totals were wrong and unflagged until it answered, though recounts and bills already waited for it.

**Fix.** A partial says whether the last question to the registry went unanswered, and its sampling record keeps that for replay. Results, composed windows and totals then have the reason `unconfirmed_schema`. Such a window needs a recount, which waits for the registry and has no flag.

| Option | Why not |
|---|---|
| Flag each partial that was not confirmed before it was sent | It waits for only 50 to 200 ms, so a slow but healthy registry would flag most windows |
| Let gateways follow the notes of unconfirmed windows | Consumers of the results topic would see nothing |

**Cost.** Every window of an outage is recounted.

## A flagged row still had `low == high`

The first fix kept the bounds, in the belief that dropping them would hold every budget in every outage. That was a wrong guess: a total whose window has no upper bound still has a `pace`.
A reused id can change any value, group or time, so no narrower bound is honest, and the flagged rows broke the rule that `low == high` is never wrong.

**Fix.** Such a result is published as a misread one is, with its estimates and no bounds (`ResultParts`). Only queries that read a source with a registry are flagged.

**Cost.** Through an outage, and until its recounts, those queries' totals have no upper bound, and no `surely` rests on its spend. A `pace` adds a group's busiest window for each such window, so it counts the outage's spend at least twice.
Such rows are made one at a time, as beside an uncertain cut, which is slow with very many groups. That was not timed.

**Tests.** `MisreadResultsTest.norDoesOneWhoseSchemaIsUnconfirmed`, `SchemaMissesIT.suchAResultHasNoBounds…` and `BudgetTotalsTest.aWindowWhoseSchemaIsUnconfirmed…`.

## What is left

Nodes ask every 5 s and after each partial, so the first seconds of an outage can be unflagged. Those windows are still noted, and corrected. A recount that stops waiting after three days has no flag.

**Tests.** `SchemaCacheTest.itsResultsAreThenFlagged…` and `SchemaMissesIT.aResultIsFlaggedWhile…`
