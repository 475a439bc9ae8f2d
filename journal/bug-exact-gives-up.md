# `--exact` gave windows up

PUBLISH-12 and AUDIT-6.

**How it showed.** Behind an open transaction in one partition, 23 of 50 results had `missing_input`
(`publish/exact_gives_up`). With all readers down for 30 s, four windows were published nearly empty.

**The cause.** A merger gave the oldest window up when its memory was full, or after 15 s of silence, whatever the flag.

**The fix** (`AwaitedPartials`). Under `--exact`, partials that do not fit are dropped, and read again from their topic
when their window is the oldest. Holding readers back would have needed them to know each merger's memory. Silence counts
only once readers have got past the window in every partition.

**What it costs.** Part of the partials topic is read again, once for each memoryful of windows.

**What is left** (KNOWN-21). A gap that remains after readers have read the window a second time is still published,
flagged, since some gaps, such as a damaged batch, never fill.

**Tests.** `MergerTest.aMergerThatWaitsForAll…`.
