# `--exact` gave windows up

PUBLISH-12 and AUDIT-6.

**How it showed.** Behind an open transaction in one partition, 23 of 50 results had `missing_input`
(`publish/exact_gives_up`). With all readers down for 30 s, four windows were published nearly empty.

**The cause.** A merger gave the oldest window up when its memory was full, or after 15 s of silence, whatever the flag.

**The fix** (`AwaitedPartials`). Under `--exact`, partials that do not fit are dropped, and read again from their topic
when their window is the oldest. Holding readers back would have needed them to know each merger's memory. Silence counts
only once readers have got past the window in every partition.

**What it costs.** Part of the partials topic is read again, once for each memoryful of windows.

**A gap that outlasted a second reading** (KNOWN-21) was still published, flagged. Readers now read the oldest unpublished window again for as
long as it stays so, and wait twice as long each time, since a merger keeps every reading. The merger gives up only on proof that this cannot
help: a reader has lost or doubted some of the input, the window does not fit, or a reader has gone further ahead than one with `--exact` ever does.
The price is that a registry's outage now holds such a job up, as an open transaction does.

**What is left.** A window whose partials outgrow the merger's memory is flagged. To publish it whole, partials would have to be added up before it is known
which of them overlap. It was suspected that such a window waits for ever if it is a version's last. It does not: a partial that is refused still counts as its reader's progress.

**Tests.** `MergerTest.aMergerThatWaitsForAll…`, `RescueTest.aReaderThatNeverSheds…`.
