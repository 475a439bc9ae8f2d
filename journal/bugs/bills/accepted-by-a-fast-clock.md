# `weir accept --late-input` accepted losses that had yet to happen (OPS-7)

Found by an independent test, the outside case `accept_late_input_by_own_clock`.

**How it showed.** The operator's clock was ten minutes ahead. Late events came after the command, and were deleted unread. The total stayed exactly 1,000 of 2,000, and its bill exited 0.

**Cause.** The accepted time ended at the machine's own clock. **Fix.** It ends at the log's, as for a plain `accept`.

**Cost.** The command needs the right to write a probe of the clock, as a plain `accept` does.

**Test.** `AbsentNodeIT.lateInputIsAcceptedOnlyUntilTheLogsTime`
