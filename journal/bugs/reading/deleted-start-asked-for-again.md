# Under `--exact`, a window whose start had been deleted was asked for again and again

An independent test saw one such window hold results up for 43 s. Killing the merger, and deleting the partials and one partition's input, then showed this.

**How it showed.** Later windows came on time, but that one had not come after 50 s. Its first offsets were ordered seven times, and would have been until readers were 30 windows ahead.

**Cause.** The shard lacked the offsets from the window's start to its first surviving partial. The helper looked for that start, found that the log now began after the whole gap, and reported nothing. So the merger never learnt that waiting was of no use.

**Fix.** The helper reports the loss, as it does for any other gap that has been deleted. The window is then published as `missing_input`, once its partials have been quiet for 15 s.

**Cost.** Without `--exact`, such a window has no upper bound, where the last window's end could have counted the gap.

**Not seen again.** Live results that wait for such a window.

**Test.** `LendingTest.suchATaskReportsALoss…`, which used to require the silence.
