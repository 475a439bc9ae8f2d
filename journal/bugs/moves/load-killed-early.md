# After a load was killed, a node began a new, empty job (MOVE-4)

Found by an independent test, the outside case `moves/load_killed_early`.

**How it showed.** A load was killed once the rollups' topic existed. A node then began a job with no totals, and the load was refused when it was run again.

**Cause.** The load wrote its mark after it had made all topics, which is most of a small load's time.

**Fix.** It makes all its checks, creates the job topic alone, writes the mark, and then makes the rest. That still left a moment between the topic and the mark. So the topic is created with `segment.jitter.ms=1`, which nodes take for the mark.
A transactional id would have served too, but cannot be deleted, and would have refused a new job after a `remove`.

**What is left.** A load that dies before it has changed anything in Kafka cannot be noticed.

**Tests.** `MovedJobIT.totalsBillsAndAlerts…` ends a load just after its first topic, starts a node, and loads again.
