# A false offset moved the end of a window that was skipped (INPUT-5)

**How it showed.** On a topic that brokers stamp, one node skipped behind a slow link, and three windows of nine began
with a record that claimed a false offset. Five results had a wrong `events` and missed no input by their own account.
Four were then given up as `input_lost`, and the bill was refused.

**Cause.** A search by time answers with the offset that the record claims, or with nothing if that is beyond the log's
end. A cursor skipped up to the answer and closed its window there, without a look at any batch.

**Fix.** A cursor never skips the last offset that a search vouches for, and closes only on a batch that it has
fetched. So an answer that is too early does no harm. After one that is too late, the next batch has a later window's
stamp: the cursor then withdraws its partials, and the window is `missing_input` until its recount. A recorded cut
still closes a window without a fetch. The same run then had no wrong result, and an exact bill.

**Cost.** One more fetch, of two batches, for each partition that skips up to a close. In one run each, results
came 0.8 to 1.1 s after the close, against 0.8 to 1.0 s before. A forger can have an overloaded reader's windows withdrawn.

**Still open.** A merger counts the input that a slow or dead reader left unread by the same search, and on purpose
without a fetch, since the broker may be the slow one. A reader that takes a partition over between a skip and the next
fetch does not check that skip either. A false offset there can give a wrong count and leave the window without a recount.

**Tests.** `ReaderTest.aWindowThatAFalseOffsetHadItSkipPastIsWithdrawn` and `aReaderThatSkipsEndsItsWindow…`. One in
`WindowOffsetFinderTest` is expected to fail.
