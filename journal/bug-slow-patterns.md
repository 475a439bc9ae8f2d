# A URL hung a reader (QUERY-2, KNOWN-2)

**How it showed.** `url LIKE '%/%/%/%.png'` took hours on 2,000 slashes, and `REGEXP_REPLACE(url, '<[^>]*>|[<>]', '')` five
seconds on 16 KB (`query/like_hang`, `query/regexp_replace_hang`, `known/like-poison`).

**Cause.** Calcite's `LIKE` backtracks over every `%`. Each search of a replacement is linear, but may read to the end of
the text. `POSITION`, `INSTR`, `SPLIT_INDEX` and `TRIM` were quadratic when an event gave both operands.

**Fix.** `LikePattern` takes each piece where it first fits. `TextFunctions` searches as Knuth, Morris and Pratt do. Those
answers are all exact. Replacing has a budget of 40 reads for each character, plus 100,000; ordinary patterns use 3 to 10.

As a backstop, `StuckThreadDetector` fails `/healthz` and logs the stack of any worker that spends a minute of CPU in one step.
It does not end the node, since the same event would then end its successors, and all their other partitions with them.

**Cost.** An event that uses up that budget is invalid, as with any expression that fails, and alike in results, replay and
bills. An exact linear replacement needs the automaton's states, which RE2/J does not expose. `_` now matches a line end too.

**Tests.** `LinearTimeTest`, `StuckThreadDetectorTest`.
