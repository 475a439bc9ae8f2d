# How verify judges coverage and lateness

**Coverage.** Bounds at 95% are allowed to miss, so `verify` needs a test, and it runs on as few as
two sampled windows. Neither obvious test will do; this is arithmetic, not measurement.

- Every answer as an independent trial raises false alarms. When blocks are skipped, one draw moves
  all groups, so an honest window can miss everywhere, one time in twenty.
- Every window as one trial is sound under any correlation, but four windows that each miss half of
  their answers give only p = 0.04.

It uses both: the second for everything, and the first for answers that cannot have come from
skipped blocks (unflagged, or with an exact measure). The first also runs on each window alone,
because one window with a lost partial disappears in the average of 500. The chance of a false alarm,
0.0001, is divided among tests and slices. `MissRateCheckTest` checks both kinds of error.

**Commit time.** A consumer never sees commit markers, and the records' own stamps are from before
the commit. Reading markers through the internal fetch API would have tied the verifier to the
engine's way of reading. A marker has an offset and a stamp, though, so `offsetsForTimes` on the last
record's stamp plus 1 ms finds it. A test holds a commit back for 200 ms and sees the difference.

**A surprise.** Jackson refuses half of a surrogate pair in a name and accepts it in a value. RFC 8259
allows both, as the engine does, so the verifier replaces such escapes before it parses.

**A cross-check.** Against the Flink baseline, on 4.1M events with broken values, decoys, escapes,
mixed keys and aborted transactions, every exact answer and count agreed.

**Speed.** One thread read a partition, and the demo has two. On 6M events in two partitions and four
windows, with eight cores of a machine that was losing much of its time to its host:

| | Wall, s | CPU, s |
|---|---|---|
| A thread for a partition | 55, 51, 47 | 65, 64, 65 |
| Idle threads help to parse each poll | 43, 43 | 72, 72 |
| A thread for a partition and a run of windows (chosen) | 32, 31 | 77 |

The answers were the same. The largest window had 40% of the events, which limits the gain here.
About half of the CPU is Jackson. Borrowing the engine's decoder would cut that, and would end the
verifier's independence.
