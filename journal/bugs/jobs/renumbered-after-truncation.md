# Partitions are renumbered in silence after Kafka truncates the job topic (NUMBERS-1)

Found by an independent test. It is open.

**How it showed.** Sources a and b each gained a partition, b first, so the numbers were a0 b0 b1 a1. One byte of the first proposal in the job topic was damaged on the only replica, and the broker was killed while no node ran.
Kafka's recovery cut the log at that batch, and the [spare copies](../time/damaged-job-or-cuts.md) behind it went too. The next node said nothing, and numbered the partitions a0 b0 a1 b1.
For earlier windows, `weir recount` and `weir replay` then refused input that was whole, as did a bill that had to read it. That happened in 7 runs of 7, and not with a clean shutdown or with no damage.

**A wrong bill is suspected, but was not seen.** The swapped offsets lay beyond the other partition's end, and were refused. Partitions of about equal length, by arrival, might get past that check.

**Cause.** The spares lie behind the record that they protect. `DamagedJobTopic` is asked only if a damaged batch is met, and a truncated log has none. `InputNumbering.cover` hands out numbers without asking whether the ledger or the decisions have used them.

**Fix.** None was tried. Before it gives a number, `cover` could refuse one that the decisions already have, unless only one topic can have had it.

**Test.** None yet.
