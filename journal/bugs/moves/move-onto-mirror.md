# A move onto a mirror lost the events that were in flight at the save (K-12)

It was a stated limit. An independent test showed it with ordinary lag, in the outside case `suspected/move_onto_mirror`.

**How it showed.** Producers stamped events 1.5 s before Kafka had them. The old cluster had exactly 7,700. The new one had exactly 7,000, and its bill exited 0.

**Cause.** The saved cut was used only on the same topic. Any other was cut by timestamps, and that cut was taken as sound.

**Fix.** The copy has a hash of each of the last records before the cut, in each partition. The load finds that run of records in the mirror, from the first one's timestamp on, and cuts after it (`CutLandmarks`). Offsets may differ.
The run is made longer until its records are not all equal, or it would match too early.

| Rejected | Why |
|---|---|
| Use the old offsets | A mirror that began late, or of a topic with transactions, has others |
| Count the records that equal the last one, from its timestamp on | One record with a stamp far ahead would make every nightly save read the log from there |
| Make the cut uncertain for good if the records are not found | Its doubt is the whole mirror, so a lifetime's budget would never be safe again |

**What is left.** In a topic with other partitions, or with a copy from 0.3.0, the records are not found. The load then says that timestamps decide, and the time stays in doubt until `weir accept`. [It is now refused](mirror-without-its-place.md).

**Cost.** A save reads about 64 records of each partition of an input that producers stamp. If it may not, it warns and goes on.

**Tests.** `MovedJobIT.aMoveGoesByNoProducersStamp…`, with a mirror at other offsets.

## A mirror that stamps anew (MOVE-7)

Found by a reading of the code. Such a mirror gives what was in flight at the save a stamp after it. Those events were in the saved totals and in the first new windows, and after `weir accept` a bill had 14 for 7.

**Fix.** A save now has landmarks for topics that brokers stamp too, and each also without timestamps. If the load finds them on the wrong side of the save by the mirror's stamps, the loaded job cuts that topic by arrival, from that place on.
If the stamps agree with the place, it stays on stamps. A job with cuts that is loaded onto its own topic, which brokers stamp, keeps its saved cut by the same rule.
Without stamps, records that repeat could match too early. So a match counts only if the next 32,768 offsets have no other, or if the run is the whole of its partition.

| Rejected | Why |
|---|---|
| Record the overlap as lost | Its lower bound would still count twice, and no lifetime's budget would be safe again |
| Refuse the load | The cluster that it left may be gone |
| Teach readers to skip offsets at the start of a window by stamps | Recounts, bills and replay would each need the same, and cuts already do it |

**Cost.** The job keeps windows by arrival on that topic, so it can have uncertain cuts. A save reads about 64 records of each partition of every input.

**What is left.** A mirror that has yet to copy the last saved records at the load cannot be told from a topic of new events. The load warns if the topic has any record, and `weir accept` is the operator's word.
New events that equal all the last saved ones, in the same order in every partition, and that are sent before the load, are taken for a mirror's.

**Tests.** `MovedJobIT.anEventThatAMirrorStamps…` and `aCutIsFoundWithoutStamps…`.
One run on real processes, with two partitions and a mirror 1.5 s behind, had an exact total and bill of 20,440 for 20,440.
