# By arrival, a stop that lost both the cuts and the input was billed as zero

**How it showed.** A tester of the fixes to the input stopped a job, wrote 16 s more, created the input topic again and deleted the cuts topic.
The stop's windows were published as exact zeros, and a bill for 3,000 events was empty, with exit 0.

**Cause.** [Restoring the cuts](bug-lost-cuts.md) passed over every decision about another topic id. So nothing was restored, and the new topic was taken for the job's first.

**Fix.** If no cut of the present topic can be restored, `CutsFromDecisions` writes one cut under the earlier topic's id, at the end of its last result.
The new topic then replaces it as if the cuts had been kept: every window until it was first seen is lost. The cut has no offsets, since their log is gone.

**Cost.** None beyond that of a new input with the cuts kept. It takes one decision about the earlier topic: if the decisions are gone too, the past is cut by timestamps.

**Test.** `CutsFromDecisionsTest.ifOnlyAnEarlierTopicIsKnownEveryWindowUntilTheNewOneWasSeenIsLost`.
