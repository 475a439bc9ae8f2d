# Recounts and bills that never came (KNOWN-27)

**How it showed.** The documents admitted it. Nodes that always sample never recounted, so one window with missing input left
a total without a useful upper bound for good. And by arrival, a bill held only seven hours of cuts for 400 partitions.

**Cause.** Recounts had only spare CPU. A bill gave cuts the same twentieth of its heap as a node does.

**Fix.** After three minutes of shedding, a node gives 5% of its CPU to windows that missed input. Requests say which those
are, in a last field that older builds do not read. A bill gives cuts 35% of its heap.

**Cost.** Such a node's live bounds are a little wider while it owes one of those windows.

**Not fixed.** Merely sampled windows still wait for spare CPU. A bill that is older than its heap holds is still refused,
since it does not read only its own cuts. Composed recounts are not written again after their topic is lost.

On real processes, a node of 0.3 cores that decoded 4% of its input recounted a small open window 209 s after its start. The
wait grows with the overload: an open window of the full load had not been recounted after 330 s.

**Tests.** `BurstTrackerTest`, `CutsTopicTest`. Those and `ComposedWindowsIT` each have an expected failure for what is not fixed.
