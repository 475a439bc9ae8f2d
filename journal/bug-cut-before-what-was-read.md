# Producers' timestamps placed cuts too early

COMPOSE-7, INPUT-12, AUDIT-8, KNOWN-17.

**How it showed.** A producer's clock was ahead and no node saw one boundary. The windows around it were `input_lost` and
could never be billed, though the log was whole. And three records from the future put 10,000 of yesterday's in a new job's first window.

**Cause.** The missed boundary was cut before offsets that readers had reported, and they took that for a truncation. The
search for a first cut believed the first place that it tried.

**Fix.**

- A missed boundary is never cut before the readers' committed checkpoints.
- A reader that has still run past a cut withdraws that one window as doubted, and not as lost, so it is recounted. It asks the
  leader to confirm the last record that it read, so that a real truncation is not excused.
- A checkpoint now keeps the leader epoch of a backlog's position, which that check needs. Without it a handover
  together with a truncation also went unnoticed.
- A first cut must be borne out by eight places spread over the rest of the log.

**What is left.** The window is still `input_lost` if its result was published with offsets that were not checkpointed and
the cut then falls before them, or if the reader does not know the epoch of its last record. A withdrawn window's result
has `events_missing: null`, since no leader is asked about it. In one run of the audit's `arrival`, every total and bill was exact in
the end, and the only objections were to two results whose missing events were not counted (P14).

**Cost.** One request to the group's coordinator for each round of missed cuts, and up to eight small fetches for each
partition at a job's start. An older merger reads the withdrawal as a loss, as before. An older node cannot read a
backlog's checkpoint, and starts from the oldest unpublished window.

**Tests.** `CutInputLogTest.aReaderThatRanPastTheCutWithdrawsTheWindow`, `CheckpointTest`,
`BoundaryOffsetSearchTest.aBatchFromTheFutureDoesNotPutOldRecordsInAJobsFirstWindow`.
