# One damaged batch of the job topic or the cuts stopped every start (J-45)

Found by an audit of the documents.

**How it showed.** If no replica had such a batch, as on a lone broker with a bad disk, no node could start and nothing could be billed.

**Cause.** Passing over it was unsafe. It might have held the job's latest version, or a cut that had won against a later record.

**Fix.**

- *Cuts.* At the damage, a reader takes the cuts that results went by, from their decisions, before any later record.
- *The job topic.* A node keeps a spare copy of each version there (`SpareManifests`). `DamagedJobTopic` then shows that nothing else is needed: the next version has no ledger,
  and added partitions can have had no other numbers. A table is taken to have had a history.

**Cost.** The job topic is twice as large. While the damage lasts, each process asks every replica for the batch, and reads the decisions. A boundary that neither a sound cut nor a decision has is lost, and its windows are refused.

**Later: two sources that had gained partitions.** The damaged batch may have said which grew first. A later proposal cannot stand in for it, since that may be a rival's which lost.
So a node now keeps a spare of the numbers too, as it has read them back, and a reader that meets damage takes those first.

**What is left.** A start is still refused, with the reason, if a version or the numbers are damaged in both copies, or before a node has copied them. Nothing else says what they were.

**Tests.** `DamagedBatchIT` (three tests, from `aLaterCopy…`) and `DamagedJobTopicTest`.
