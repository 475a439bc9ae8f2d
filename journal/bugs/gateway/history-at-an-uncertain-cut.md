# `history?recounts=true` gave wrong exact values beside an uncertain cut (HISTORY-1)

Found by an independent test, the outside case `history/history_at_a_cut`.

**How it showed.** Producers stamped the input, and the only node was stopped for 15 s. Plain `history` gave 0 to 1,513 with `uncertain_cut`.
With `recounts=true`, which the dashboard's chart asks for, the same window was exactly 1,509, for about 330 events.

**Cause.** A result beside an uncertain cut has two forms: the values between its cuts, which totals add up, and wider ones for the window alone.
`recountedWindows` gives the first form, since the totals of a breakdown need it, and `history` served that.

**Fix.** `history` serves `WindowResult.asPublished`, for results and recounts alike. It costs nothing.

**Test.** `LongRangesApiTest.historyWithRecountsKeepsTheWidthAndFlagOfAnUncertainCut`
