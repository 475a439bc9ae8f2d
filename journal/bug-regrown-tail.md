# By arrival, events that replaced a lost tail were in no window (INPUT-2)

**How it showed.** A partition came back without its last 300 events, and a producer then sent 1,000. Their total
was exactly 700.

**Cause.** A cut looked for truncation only by comparing the log's end with the last cut, and regrowth hides that.
The new events below the last cut were in windows that had been read already.

**Fix.** When the leader's epoch is later than the last cut's, `TruncationCheck` asks the leader where that epoch
ended, and marks the cut `truncated` if that is before the last cut. A recount refuses any window that ends in
such a cut, even if the log grew back to the very same offset and the window has none.

**Cost.** One more request for a partition's first cut after a change of leader, and for each later one while it
stays idle. If no answer comes within half a second, that boundary is cut by timestamps. The replacing events are
flagged and not counted, so totals over them stay open.

**The gateway** followed results and recounts without that epoch too, so one that was paused through an unclean election could pass over the results that
replaced the lost ones. It now sends it, and starts again if the log has diverged (`LastEpochs`, `TopicTailerIT`).

**Still open.** A single process of Kafka 3.9 that is broker and controller came back from a crash in the leader epoch
that it had. If its log lost a tail and grew past the last cut before a node looked, nothing is
flagged: 1,000 events had an exact total of 685, and of 686 in a second run. A batch that lies across the cut would show most such losses, and a
checksum in each cut all of them. Neither has been tried. A test in `CutInputLogTest` is expected to fail.

**Tests.** `TruncationCheckTest`, `AcceptedCutsTest.aLossIsRemembered…`.
