# By arrival, windows whose cuts and input were both lost were recounted as exact zeros

**How it showed.** A trial of the fixes to the input let a node read 12 s of input with no merger running, and then deleted the input's records and the cuts topic.
The results came from the partials and were right. Their recounts, the total and the bill were an exact 0, for 20,000 events.

**Cause.** With no decision to restore them from, all the cuts were made again [just before the log's start](deleted-while-uncut.md), which is beyond every offset that those results covered.
A recount that cannot read on takes that for the window's end if it has reached the end that the result knew. It had, since it began there.
A first guess was that these cuts overruled the results. Forbidding that before the log's start changed nothing, and is taken out.

**Fix.** A read that begins at a deleted cut is refused, unless the results show the range to be empty. Also, by reading, cuts that were made again in a whole log could overrule an exact result,
whose last events the next window's recount then counted a second time. A cut now overrules a result only if some earlier cut was read from the log's end.

**Cost.** A result that races with a cut before a job has read any cut is `input_lost`.

**Tests.** `ExactPartitionScanTest.aDeletedCutBeyondAResultsOffsets…`, `AcceptedCutsTest.cutsThatWereAllMadeAfreshOverruleNoResult`.

**Later (CUT-1).** That cost a bill after a slow first start, when a result raced with its cut before any end had been read. But cuts can only replace lost ones of boundaries that had passed when the first of them was made.
So the first cut now vouches for every later boundary. The test of cuts that are made afresh gave its first cut the time of its own boundary, and now gives it that of the last one that it replaces.
If the leader changed too, the result's extra offsets look like a lost tail. That was called a limit, but is not one: if the log still has the old leader's epoch at those offsets, none was replaced.
A recount does not look at that yet. `AcceptedCutsTest.aResultThatRacedWithAMissedCutIsRecountedIfANewLeader…` is the expected failure.
