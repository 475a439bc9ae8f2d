# A slow fetch was repeated for ever (INPUT-8), and slow links stop results (AUDIT-10, KNOWN-19)

**How it showed.** A backlog of 7.3 MB behind a link of 0.5 MB/s was never recounted, while the link carried 40 MB.
With every node's link at 700 kbit/s and 3 s of queueing, no result came for the 40 s that it lasted.

**Cause.** A fetch of 4 MB had 5 s, and only a success could make the next one smaller. Fetches fill the link's
queue, and heartbeats, which have 1.5 s, and commits wait behind them.

**Fix.** `FetchSizeLimit` makes every user of the fetcher ask for less when a response takes over 0.4 s from its
first byte to its last, or is given up half way. A broker always sends one whole batch, so at the least size a fetch
is awaited for as long as bytes come. A connection that is silent for 5 s is closed, as before.

| Tried, in one run each of the `slow` scenario | Results during the 40 s | Late of those judged |
|---|---|--:|
| Wait while bytes come, and ask for less after 2 s in all | None | 11 of 22 |
| The fix above (**chosen**) | Some, 3 to 24 s late | 11 of 19 |

The second run also had a result 21 s late at 2 Mbit/s, where the first had none over 3 s. One run cannot tell
whether that was chance.

**Still open.** Each connection has its own limit, so together they queue more than a commit can wait for. A budget
for the whole node would need a measure of the queue that a slow CPU or a slow broker does not imitate, and was not
tried. Nor was the other half of KNOWN-19: busy nodes work a backlog off hardly faster than the clock.

**Cost.** Over a link with a long round trip, large fetches are split. In one run of each build on each kind of topic,
behind 100 ms of round trip and behind 400 KB/s, that made no window under load late. A connection that trickles is kept
for up to five minutes.

**Tests.** `BrokerClientTest`, `FetchSizeLimitTest`. One test there, and `BusyBacklogTest`, are expected to fail.
