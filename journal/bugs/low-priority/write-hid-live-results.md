# A slow write of low priority hid live results, or lost its own window

**Found by** independent tests of `62c35477`, the outside cases `history/unique_split`, `slow_write_hides_pacing` and `brief_slow_link_loses_window`.

**How it showed.** On a link of 500 kbit/s, 25,000 rows made pacing up to 39 s late. When two brokers lost their link, pacing was hidden for 10 s at a time. After 80 s at 1 Mbit/s, one window had no rows and no recount.

**Causes.** The time was checked only as rows were queued, and the queue took them all. The transaction was open in the results while it waited for the recount ledger, which may be on another broker.
Any three failed writes gave a window up, as if it were too large to recount.

**Fix.** The ledger's record is acknowledged before any row is sent. Rows go in slices, from 2,048 and growing fourfold, and a slice goes only if the last one's speed lets it end by the close (`RowPacer`).
Only writes that are cut short in this way count towards giving up, and such a window is owed a recount. A recount that fails is tried again with the longer timeouts of recounts.

Placing the recount ledger beside shard 0 would have helped only new jobs.

**Cost.** One more round trip for each window, and up to five more for a million rows. While the ledger's broker cannot be reached, these queries wait.

**Test.** `RowPacerTest`. The order of the writes and the recount were checked only with the outside cases.
