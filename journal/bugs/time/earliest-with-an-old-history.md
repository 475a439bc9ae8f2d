# `--start earliest` put an old history in one window

Fixed. Found by an independent test of clients.

**How it showed.** A topic with producers' timestamps kept 40 days. The job began now, and its first window took every record. A time in which nothing came had an exact 2,000, a bill with exit 0, and a `surely` alert.

**Cause.** Stamps over 31 days old do not say where a job begins, since a producer that writes 0 or seconds would start it in 1970. But the first cut was still the log's start, and was called sound.

**Fix.** The start is refused if most of any partition's first records are that old. The message gives their time, which `--start` takes.

| Rejected | Why |
|---|---|
| Believe the stamps | One producer's mistake would make a job owe 180 million windows |
| Mark the first cut uncertain | Today's budgets would still have all the history as their estimate, and hold every campaign |

A job that waited for its topic is not refused. Those records did arrive in its first windows, however they are stamped.

**Cost.** Such a job needs one more try, with a time.

**Test.** `FirstWindowIT.aHistoryThatIsTooOldToBelieve…`. The test of [the lead-in](../composer/old-events-in-the-lead-in.md) had ten old records, which are now refused. It has two old ones and eight new.
