# Strays that come in runs were missed (BOUNDS-1)

Found by the independent review of `b3d01f95`.

**How it showed.** Keys are hashed, and now and then a second producer sends a run of one campaign's events to a hot partition, which is then skipped.
With runs of 20 and a fifth read, 77% of rows held at a stated 95%, though every calm window had shown such runs.

**Who found it.** New traffic, while checking [the fixes for rare events](bug-rare-events.md).

**Cause.** Strays were taken to come one by one. A group that had a run every eighth window was allowed a few events in each.
The group that fills the hot partition was also counted too high, since the runs that its sample had missed were taken for its own events.

**Fix.** A shard learns how many strays come together, from how unevenly they fall among strata, and keeps that in its ledger. Bounds allow for whole runs above, and
for what they displace below. Five kinds of run, of 10 to 200 events with 5 to 50% read, now hold in 99% of rows or more. The few misses that remain are mostly
counts of the groups that fill the hot partitions, in rows that are flagged.

**A wrong turn.** At first single strays looked like runs too, and their bounds grew tenfold. A reader's cell counts the events in the partition of its first
one, so if that is a stray all the rest seem to be. They are now left out of the dispersion. The first
allowance also had a whole run to spare, which `LearnedBoundsTest` found too wide.

**Cost.** None without strays, or with single ones. A partial does not say when its strays came, so a few groups with steady strays look like runs. If they are over about 1% of
the groups, all rows are wider while ranges are skipped: with 2 groups in 40, spend went from 11% to 124%. Those rows were flagged before too.

**Test.** `SkippedRangeCoverageTest.straysThatComeInRunsAreCovered`.
