# A slow fetch was repeated for ever (INPUT-8)

**How it showed.** A backlog of 7.3 MB behind a link of 0.5 MB/s was never recounted, while the link carried 40 MB.

**Cause.** A fetch of 4 MB had 5 s, and only a success could make the next one smaller.

**Fix.** `BrokerClient` closes a connection when it has brought no byte for 5 s, and not when an answer takes that
long. Asking for less would not have been enough, since a broker always sends one whole batch. `FetchSizeLimit`
also makes every user of the fetcher ask for less after a slow or failed fetch.

**Cost.** A connection that trickles is kept for up to five minutes. After a pause of over 2 s, the next two
fetches are smaller.

**Tests.** `BrokerClientTest`, `FetchSizeLimitTest`.
