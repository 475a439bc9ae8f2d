# A repaired topic passed for one that nodes created, and was deleted

Found by an independent trial of topics' ownership.

**How it showed.** `weir remove` deleted another program's records from `NAME.job`, and from a topic that a template had given a `segment.ms`.

**Cause.** A topic was not read if its settings were nearly Weir's. Nodes' own repairs made them so.

**Fix.** A topic is deleted or compacted unread only if every setting that no repair makes is Weir's, and its `segment.ms` is not in whole days, as templates have it (`TopicSpec.wasSurelyUsedFor`).
Reading every topic would have had a node read partials at full speed after each change of the job.

**Cost.** `weir remove` now always reads the job topic, the sums, the rollups and tables' histories, for up to 5 s each. One with junk in it is kept.

**What is left.** A new job still shares a one-partition `NAME.job` that has other records, and changes its settings. It then keeps them for ever.

**Test.** `HandMadeTopicsIT.norDoesOneWhoseCommonSettings…`.
