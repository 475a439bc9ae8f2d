# By arrival, input that was deleted before it was cut was billed as nothing

**How it showed.** A tester of operations stopped the nodes and let retention take 25 s of later input. A bill over 3,000 acknowledged events was then 0, with exit 0.
If the job was changed during the stop, the new version also published those windows as exact zeros.

**Cause.** Every missed boundary in the deleted stretch was cut at the log's start. That put all the lost offsets in the first window, and proved the others empty.

**Fix.** A job's first cut was already put one offset before the log's start, so that whoever reads from it meets the loss. Now every cut by timestamps is, if it falls at the log's start and
no earlier cut or reader has placed the offsets before that.

A tester of this fix then got the same empty bill, and exact zeros as results, when the log began with a marker or a late event, so that the boundaries fell just past its start.
Now the first missed boundary after a loss is moved back wherever it falls, and so is each that falls with it. 
A second tester got round that with one late event whose stamp lay inside the stop, so every boundary within five records of the start is now moved back too.
By reading, a longer run of such events still gets round it.

**Still open.** That tester also lost the cuts and the input while some windows were read but unpublished. Their right results were then recounted as exact zeros. Letting
no cut before the log's start overrule a result did not mend it. The moved cuts lie after those results' offsets, which seems to pass for stragglers. Left to try: refuse any
range that begins before the log's start, unless a decision shows it to be empty.


That fix's test then failed now and then, which showed a third way round. While the next cut is near or overdue, a reader at the last cut did not fetch at all, and so
never met the loss. After a cut by timestamps it now fetches once.

**Cost.** If the loss is wholly inside the first window of a stop, the second is refused too. A job that starts in the past, on a partition whose events of that time have all expired, has those windows flagged and refused, as on a topic that brokers stamp.

**Tests.** `WindowsByArrivalIT.inputThatIsDeletedWhileNoNodeRunsIsNotBilledAsNothing`, `CutInputLogTest.cutsBeforeTheLogsStart…`.
