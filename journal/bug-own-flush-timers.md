# Averages miss when each group flushes on its own timer (SAMPLING-10)

Found by an independent trial of lumpy traffic, on real processes. It is open, and has no test yet.

**How it showed.** Each of 40 to 300 campaigns sent 2 to 8% of its events, free or dearer, every 10 to 20 s. A fifth of the input was read. Unflagged averages held in 335 of 419, 162 of 228 and 137 of 169
rows, and in 1,488 of 1,498 without the lumps. All rows of a query with 18 measures held 81 to 95%. Sums, counts, totals and `pace` held at least 96.5%.

**Cause, inferred.** `Swings` remembers by group, so each group misses until its own flush has been read. With 18 measures, the 4,096 entries of `OutlierMemory` probably overflow, so that query never recovers.
