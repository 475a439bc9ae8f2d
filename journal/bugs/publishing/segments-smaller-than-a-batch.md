# Segments that are smaller than a batch left a window short

Fixed. Found by an independent test of clients.

**How it showed.** With `log.segment.bytes=1048576`, a window of 60,000 groups had 15,666 rows, was flagged `missing_input`, and was not exact 150 s later. Partials and results got `RecordBatchTooLargeException`.

**Cause.** A broker also refuses a batch that is larger than a segment. Weir sized its batches by `max.message.bytes` alone, in two places.

**Fix.** Both ask `BatchLimits.largestIn`, which takes the lesser of the two settings. It costs nothing with Kafka's default segments.

**Test.** `BatchLimitsTest`.
