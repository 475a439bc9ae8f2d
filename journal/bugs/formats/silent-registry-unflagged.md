# Results were unflagged while a silent registry may have reused an id (J-28)

Found by an audit of the limits, and first listed as one.

**How it showed.** Nodes could not reach a registry that had given an id to another schema. Results and totals were wrong and unflagged until it answered, though recounts and bills already waited for it.

**Fix.** A partial says whether the last question to the registry went unanswered, and its sampling record keeps that for replay. Results, composed windows and totals then have the reason `unconfirmed_schema`. Such a window needs a recount, which waits for the registry and has no flag.

| Option | Why not |
|---|---|
| Drop the bounds too | Every outage of the registry would hold every budget, against a fault that also takes a restore. Bills, which must be right, already wait |
| Flag each partial that was not confirmed before it was sent | It waits for only 50 to 200 ms, so a slow but healthy registry would flag most windows |
| Let gateways follow the notes of unconfirmed windows | Consumers of the results topic would see nothing |

**Cost.** Every window of an outage is recounted. All of a job's queries are flagged, even those of a source with no registry.

**Left.** Nodes ask every 5 s and after each partial, so the first seconds of an outage can be unflagged. Those windows are still noted, and corrected. A recount that stops waiting after three days has no flag.

**Tests.** `SchemaCacheTest.itsResultsAreThenFlagged…` and `SchemaMissesIT.aResultIsFlaggedWhile…`
