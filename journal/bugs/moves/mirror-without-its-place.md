# A load onto a mirror in which it found no place went by timestamps

It was a known issue, left by [the fix for mirrors](move-onto-mirror.md).

**How it showed.** With a mirror that was behind or had other partitions, the load warned and went on. What was in flight at the save was dropped, what the mirror copied late counted twice, and `weir accept` made both exact.

**Cause.** A warning stood in for evidence.

**Fix.** A load onto another topic that has records needs one of three things, or it is refused before it writes (`CutAtMove.byStamps`, `CutByStamps`).

| Evidence | The cut |
|---|---|
| The saved records are in the same partitions | After them, as before |
| No record lies before the save by its stamp, and the longest partition has no run of the last saved records | Offset 0 |
| Each old partition's last saved record lies before the stamps' cut and none after it. If producers stamp, no other record does among the last | The stamps' cut |

The cut is now recorded by the load. Nodes used to search for it at their start, and so dropped an event with an old stamp that came in between.

| Rejected | Why |
|---|---|
| Refuse every topic with records | After a disaster, producers write to the new cluster before anyone loads last night's copy |
| Refuse every mirror with other partitions | The manual has always allowed one, with paused producers |
| Load, and record the time as lost | A double count raises the lower bound too, and no lifetime's budget would be safe again |
| Wait for the mirror | The load cannot know that it will ever catch up. Running it again is the same |

**Cost.** These are refused, though they may have been right: any mirror with a copy from 0.3.0, a mirror with other partitions that was saved under load or whose records repeat without stamps,
and a new topic that producers wrote to before the save. A topic of new events has its longest partition read once.

**What is left (MOVE-EMPTY).** A mirror that is empty at the load, or that stamps anew, began after the save and has not reached the last saved records, has the same evidence as a new topic.
The load warns of the second. `weir accept` could search again if the job kept the landmarks, but windows after the doubt would be published by then. That was not built.

These were weighed for it later, by reading, and none was built.

| Option | Why not |
|---|---|
| Refuse the load | An empty topic is what the manual's own move begins with |
| Never call that time exact | The mirror can begin at any time, so that is all time after every move |
| Doubt a record that is stamped before the save | A producer that was paused for the move sends such events, and they are new (`aMoveGoesByNoProducersStamp…`). A mirror that stamps anew sends none |
| Have nodes watch for the landmarks | They are the last records that a mirror copies, so the results that count the others twice are final by then. It could still open totals and refuse bills, and is the one to try |

**Tests.** `MovedJobIT.aLoadIsRefusedUnlessItCanTellWhichOfAMirrorsRecordsAreSaved`. In `soIsOneThatAMirrorCopiesOnlyAfterTheLoad`, which is expected to fail, a bill has 14 for 7.
