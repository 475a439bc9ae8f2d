# weir apply may not finish under faults with very short panes (APPLY-1)

Seen in an independent check of a record of clients' requests. It is open, and was not repeated.

**How it showed.** Six overlapping commands each ran past 100 s, under faults, with panes of 2 s on crowded cores. On a quiet cluster one took 7 to 15 s.

**Likely cause.** `JobVersionSealer` succeeds only if no merger publishes between its reading of the ledgers and its fence.
