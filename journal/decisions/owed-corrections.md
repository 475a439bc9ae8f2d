# When is a notice of stragglers done with?

Status: current.

**Problem.** An export kept a row as exact in three cases, each with a test that was expected to fail:

| Bug | Case |
|---|---|
| EXPORT-24 | With `recounts: off`, nobody wrote a correction. The export guessed the window from the flagged result, which is right only for a step of under one window |
| EXPORT-23 | An earlier release marked a notice as corrected, though it had skipped `HOP`, `CUMULATE`, `HAVING` and top-N, and only logged what it gave up |
| EXPORT-22 | The corrections topic was deleted between two corrections, and a topic that begins at offset 0 was taken to be whole |

All three believed that a correction had been written, or had not, on evidence that did not say so.

**The rule.** A notice is owed until the *present* topics have a correction, made or given up, for every window that holds its pane.

- A notice's marks name the ids of the recounts and corrections topics. Under other ids, or none, it is owed again. That needs no knowledge of old formats.
- `recounts: off` is one more obstacle, like expired input. The export's own guess, and three special cases in the coordinator, are gone.
- A correction that is given up is not written if Kafka has that window with all its stragglers (`MendedWindows`). This is what makes it safe to work on a notice twice.
- The export asks its own topic whether it has had a correction of the window. It starts again when a source topic has a new id.

## Options that lost

| Option | Why not |
|---|---|
| The export follows the notices itself | It needs a further right, and would race with the real correction, which has the same keys |
| A notice lists the queries that it covers | An old mark also covers windows that were given up in silence, and says nothing once the topic is deleted |
| Believe an old mark for queries with totals, if the evidence has expired | A window that was corrected and one that was given up then leave the same topics, and the second would stay exact |
| Each exported row's header keeps the id of the first corrections topic | It saves the search, but earlier exports lack it, so the search is needed anyway |

## The price

- An old correction that has expired together with its input is replaced, in an export, by one with no upper bound. Totals keep theirs, from rollups.
- At its first correction, and at each one of an older window, an export reads its own topic from that window on. That is seconds of rows for stragglers, and up to six days for a late schema.
  It was not measured on a large job. An export that may not read its topic now stops there; the manual has always asked for that right.

## Found on the way, by reading

- A window that had a notice and still awaited its first recount got no correction if that recount was given up. The notice now decides, and not the backlog.
- A flagged window that could not be read raised no notice. The coordinator now takes the gap between the two results' offsets, and searches the log's index as it does with recounts off.
  If the stragglers have expired too, nothing says how far back they reached, so [every window that they may be in is opened](../bugs/time/expired-stragglers.md).
- An export that started while the corrections topic was absent never followed it.

**Tests.** `CorrectionsIT` steps a real clock back with recounts off. `OwedCorrectionsIT` takes an old notice through a correction, expired input and a deleted topic, under one running export.
They replace two tests that had no node, and so could not show what nodes write. Also `StragglerNoticeTest` and `ResultFlattenerTest`.
