# `weir query` joined rows by a slow producer's clock (K-17)

Fixed. Known from a reading of the code, and then shown by an independent test.

**How it showed.** No job ran. A campaign went from alice to bob 3 s after its events, by a producer whose clock was 30 s slow. The CSV gave bob exactly 1,000, with exit 0. Only standard error had a note, which was the same when the answer was right.

**Cause.** With no job's history, `DatedRows` can date a change only by its record's timestamp. That cannot be mended. But the answer was called exact, and a script reads only the CSV and the exit code.

**Fix.** Wherever it wrote that note, the query is now refused. `--trust-table-timestamps` vouches for the clocks, and `--present-rows` needs none.

Refusing only for changes stamped near the range was weighed. It breaks fewer scripts, but any margin is a guess at how wrong a clock can be, and a backfill has none.

**Cost.** Scripts that join a changed, producer-stamped table with no job must add the flag. A table that was filled once, one that brokers stamp, and one that a job recorded need nothing.

**Test.** `HiddenEventsIT`, in the test of a table's open transaction.
