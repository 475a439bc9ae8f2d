# A move onto a mirror lost its first events if a batch spanned the cut

An independent test found it, in the outside case `mirror_cut_inside_a_batch`.

**How it showed.** The mirror had the 1,000 saved events and 100 later ones in one batch. Even after `weir accept`, the windows from the save until the nodes' start were `input_lost`, and their bill was refused.

**Cause.** Readers can begin inside a batch. But `CutInputLog` takes a batch across a cut at which the log once ended as proof that the log's tail was replaced. The log that ended at the saved cut was the old one, and a mirror makes its own batches.

**Fix.** A load writes a mirror's cut as the partition's first, with no leader epoch. `PartitionCuts.logEndedAt` no longer holds for such a cut.
Rounding the cut to the batch's edge would have left the offsets between in doubt for good.

**Cost.** None in speed. Any other oldest cut that has no epoch also goes without this one check.

**Test.** `CutInputLogTest.aMirrorsBatchMayLieAcrossTheCutThatALoadFound`.
