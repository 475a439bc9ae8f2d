# One large batch overflowed a reader's table

Found by an independent test, the outside case `mainpath/large_batches`.

**How it showed.** With batches of 1 MB and 24,000 names of 300 bytes, five windows of six said `too_many_groups` and had no exact row, even under `--exact`.

**Cause.** A reader looked at its room only between batches, and kept an eighth of it free. A table with room for under 8,192 strata was never sent early at all.
The limit on a partial's bytes was looked at as seldom, so on a cluster that caps messages at 1 MB one batch could make a partial that Kafka refuses.

**Fix.** A scan asks before each block of 256 events whether its partial is full, in room or in bytes (`EarlyEnd`). The reader then sends it, and goes on inside the batch.
The table admits a margin of three blocks and one record's items beyond that, so it does not overflow. The exception for small tables is gone.
Recounts test each event instead, which gives up decoding by the block.

**Cost.** One test for each block. `weir bench inputs --inputs exact --load 0.5` gave 939, 875 and 732 ns an event without the fix, and 829, 709 and 824 with it, in turns.
The machine was crowded: one run without it fell behind, and one of each had a window with no good group. So that rules out only a large cost.
A batch is walked from its start for each partial that it fills. A reader with a very small table sends many partials in a flood.

**What is left.** One record is never split, so one with over 2,048 items of new names near 1,000 bytes can still overflow. One block is not split either, which matters only if it alone makes half a megabyte of breakdown rows.

**Tests.** `LargeBatchTest`, `ReaderTest.aPartialThatNearsTheLogsLimitIsSentAtOnce`.
