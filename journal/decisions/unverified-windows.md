# Old windows are unverified if they could be wrong

Status: current.

## The problem

Releases before format 5 misread some tables, schemas and SQL, and before format 4 they stated no doubt about a cut. Their
results were believed unless a search found evidence against them. Finding nothing counted as right, and the search could
find nothing in four ways:

- The table's history did not fit in an eighth of the heap (STORED-1).
- An export started before any node had searched (STORED-8). Rows that were already exported were never withdrawn (EXPORT-21).
- The misread record had been compacted away. A record that was read rightly leaves the same row, so no search can help.
- There was nothing to search: old cuts had no doubt (CUT-3, J-31), and old results do not say whose an unused event was (J-23).

## Options

| Option | Wrong exact answers | Right answers that lose their bound | Code |
|---|---|---|---|
| Search, as before, with more room and an export that waits | Still all whose record is gone | Few | Seven classes, 1,070 lines, and a thread |
| Mark every old window | None | All, for 400 days | Almost none |
| **Mark what could be wrong, by the file and the manifest** | None that the text can show | Old joins of followed tables, a registry's Protobuf, and windows by arrival of format 3 | Three small classes |

The third was chosen. `UnverifiedWindows` is a pure function of the job topic, so totals, bills, `weir query`, the composer
and the export cannot disagree, and none waits for another. `PastMistakes` has the list.

## Details that were not obvious

- **Acceptance is by query, and has its own flag.** The first plan let plain `weir accept` do it. But operators run that after a
  broker's restart, from scripts, and it would have turned known wrong results exact as a side effect.
- **An unused event does not take a window's bound.** One junk record a day would have unverified most old totals. It is charged
  to every group instead, as `UnusedByGroup` already does for groups that it has dropped. A small group is then degraded, and a large
  one stays within its tolerance, just as in a new job.
- **Not all of the audit could go.** It also undid two mistakes that reading a table's topic again does not: rows dropped when their
  records expired, and rows forgotten at a change of columns. Without that, windows after the upgrade would be wrong. It is now `RowRepairs`.
- **The export reads its own topic,** and not the results, since only that says which rows went out with bounds. Rows that have expired
  from it cannot be withdrawn.
- **A local time is suspect only for the day after clocks go back.** Otherwise every job with a `zone` would lose all its bounds.
- **Format 5's other mistakes were not marked at first.** Registry contexts, encrypted fields and Debezium's marks leave no sign in a file, and marking
  every job with a registry or a table would take exactness from the ordinary ones. That left wrong exact answers, so [they are marked now](../bugs/jobs/format-5-believed.md).

## What is not done

Nodes do not recount unverified windows, since their recounts go by the old version's rows and rules. `weir recount` and `weir bill` give the
right figures from the input, but totals get their bounds back only by acceptance.
