# A load cut a mirror too early among records that repeat

An independent test found it, in the outside case `mirror_with_repeating_records`.

**How it showed.** The last 1,000 records before a save had one timestamp, and alternated between two values. The load cut the mirror at offset 64, and the total was an exact 13,552 for 7,000.

**Cause.** The save took any run with two distinct records as telling, and the load takes the first match.

**Fix.** The save makes the load's search in its own topic, and lengthens the run until it matches nowhere earlier (`CutLandmarks.matchesEarlier`). If no run of up to 32,768 offsets will do, the partition gets none, and the load warns.
Asking only for two timestamps in the run would have missed a batch that a producer sent twice.

**What is left.** The search goes back 32,768 offsets before the run. A copy of the whole run, with its timestamps, that lies further back still matches first.

**Cost.** For each partition, a save makes one search by time and reads the run again, with the earlier records from its first timestamp on.

**Test.** `MovedJobIT.aCutAfterRecordsThatRepeatIsNotFoundTooEarly`.
