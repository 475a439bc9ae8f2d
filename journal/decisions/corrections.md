# What mends an exact answer that turns out to be short?

Status: current.

**Problem.** Three things can change a window after its exact answer is out: a broker's clock that steps back (KNOWN-5), a schema that
comes late (J-17, J-29), and an id that a silent registry has reused (J-28). Corrections mended totals, but had four holes:

| Hole | How it showed |
|---|---|
| Only queries with totals got them (EXPORT-20) | An export kept `a` with an exact 10 as a window's top 1, where `c` had 30 |
| An export found the rows to withdraw only in the corrections topic (EXPORT-1) | A dropped group stayed in the table once the earlier correction had expired |
| Only the recount ledger knew which windows lacked a schema (J-9) | With the ledger and its coordinator lost, totals stayed exact and short |
| A window that an export could not make was only logged (J-16) | A sum over the table passed over it, and looked exact |

## Options for the window itself

1. **Let a proved close be the boundary**, and count stragglers in the next window. Nothing would need correcting, and about 1,000 lines would go.
   But a window could then be checked only against Weir's own record of its boundary. See [the trial](../experiments/testing/stragglers-in-the-next-window.md).
2. **Keep windows defined by their stamps, and correct everything that is made from a result.** Chosen. The result itself stays
   [a limit](../../docs/concepts/limits.md#input).

## Every query is corrected, in rounds

Taking out the test for "has totals" was enough for `HAVING` and a top-N. It was not for `HOP` and `CUMULATE`, since a correction waited
until the last window that holds the short pane had closed. For a day's `CUMULATE` that is up to a day, and the job's other queries waited with it.

| Option | Why not, or why |
|---|---|
| Keep a composer for each notice, and feed it panes as they come | Memory grows with the notices, and two composers can write one window in the wrong order |
| Two rounds: now, and when the last window has closed | The windows in between stay wrong for up to a day |
| Rounds of whatever has closed, each followed by a rest of four times its length | Chosen. One composer at a time, and a fifth of the coordinator's time for a notice |

The price is that each round reads its windows' panes from the first, and that a new coordinator writes an unfinished notice's corrections again. Neither was measured on a large job.

Corrections used to wait until no window was open. A window that waits for a schema is open, so steady junk would have stopped them for good. They now give way only to
open windows that can be read. The last windows of a removed query in event time had no corrections either, and now do.

A correction that cannot be made is written as `unrecountable`, and an export turns that into a `window` row with no upper bound. Before, totals opened and the table stayed exact.

## How long a recount waits for a schema

The first plan was one long wait, of six days, for any id that is unknown or unconfirmed. Late schemas would then need no corrections, and `LateSchemaWatcher` could go.
That is right for a silent registry and wrong for one that denies an id:

- A composed window is recounted only when all earlier panes are. One junk id would stop every composed recount for six days, and junk in each window would keep all of them six days behind.
- The first batch with a new junk id is left unread, so its window is `missing_input`. Totals over it would have a worst case for their upper bound all that time.
- Every wait ends, so the same wrong answer comes after it. Only a correction mends that.

| The registry | Wait | Why |
|---|---|---|
| Silent | Until it answers, `weir accept`, three days, or half the input's retention | An outage ends, and bills wait for it already |
| Denies the id | 60 s from the window's end, where it was 30 s | The length is a judgement, and not a measurement. Corrections mend the rest for six days |

The wait has moved from the scanning thread, which it blocked for other windows too, to the coordinator's choice of what to ask for.
At first a schema that came during the wait then raised a notice, like any late one, and a day's `CUMULATE` would have been corrected for nothing. It now raises none.

## Where the notes are kept

Each note of a missed schema is now written to the schemas topic as well as the ledger, and a coordinator copies back what a new ledger lacks.

- *Reading every window with an invalid event again when the ledger is new* lost. It would open up to six days of totals, and finds no window that was read by an unconfirmed copy.
- *Moving the notes to the schemas topic* lost. That only moves the single copy, and a scan's notes must precede its report in one partition, or the coordinator could publish first.

If both topics are lost, [those windows are read again after all](../bugs/formats/notes-of-schemas-lost-twice.md).

## Withdrawing rows

If a window's earlier correction is no longer whole in its topic, the export reads its own topic for the rows to withdraw. It now looks there at a window's first correction too: see [what a notice is owed](owed-corrections.md).
That topic can be very large. A number in each row would need no reading, but every existing sink would have to change its query.

**Tests.** `CorrectionsIT` steps a broker's clock back under seven kinds of query, and checks totals, bills and exports against what the producer was told.
Also `SchemaMissesIT`, `ExportOfDamageIT`, `LateSchemaWatcherTest`, `ResultFlattenerTest` and `ComposerTest.overlappingWindowsAreCorrectedAsTheyClose`.
