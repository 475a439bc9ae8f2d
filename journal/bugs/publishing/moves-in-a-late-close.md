# Mergers moved shards and grew their heaps in the middle of a late close

Found in a run on separate machines, in which a zone died in a burst. A window that was nearly written took 4.9 s.

**Cause.** Evening out leaders and growing the heap waited for the deadline, and not for the result. New replicas waited for nothing. And a new replica cut its first long window off, while other shards waited for it to be whole.

**Fix and cost.** See [the decision](../../decisions/seats-wait-for-the-close.md).

**Tests.** `LeaderShareTest.itLetsALateResultBeWrittenUnlessThatTakesHalfAWindow`, `HeapGrowerTest.norWhileACloseIsLate`, `SeatChangesTest`, and two in `CloseTimesTest`.
