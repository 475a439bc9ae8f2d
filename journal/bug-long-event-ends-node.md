# One long event could end a node (QUERY-22)

Found by an independent trial of queries.

**How it showed.** An event of 16 MiB held a reader for 30 s in a job with 15 regular expressions. With 75, the node would be taken for stuck, and exit at every start.

**Cause.** A reader noted progress only between events.

**Fix.** Matching a long text notes progress too (`MatchProgress`): before each `LIKE` or backtracking search, and every 4,096 characters that RE2/J reads.

**What is left.** The event takes as long as it did, so the reader's other input is shed or missing meanwhile, and flagged.

**Test.** `SlowEventTest`, which was expected to fail. It now decodes on a worker thread, as a node does.
