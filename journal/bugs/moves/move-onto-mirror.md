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

**What is left.** In a topic with other partitions, or with a copy from 0.3.0, the records are not found. The load then says that timestamps decide, and the time stays in doubt until `weir accept`.
So it does for a mirror that its own brokers stamp, where what was in flight counts twice. Such a job has no cuts, and without their stamps, records that repeat would match in the wrong place.

**Cost.** A save reads about 64 records of each partition of an input that producers stamp. If it may not, it warns and goes on.

**Tests.** `MovedJobIT.aMoveGoesByNoProducersStamp…`, with a mirror at other offsets.
