# Every request waited 5 s for a frozen peer, and one caller could keep others out (K-19)

Found by a reading of the code.

**Cause.** Each question waited for the peer by itself, and all shared one limit on memory.

**Fix.** After a question times out, the gateway asks the peer's `/healthz`. While that has been unanswered for a second, the peer counts as silent at once.
A timeout alone does not do it, since one caller's large question would then make everybody's answers stale.
A caller with several questions waiting must leave as much of the memory free as it holds (`WaitingRoom`).
A proxy's own 404 or redirect now counts as a silent peer too, where it was a 409.

**Cost.** Requests still wait during the first 6 s of a freeze.

**Tests.** `RegionsTest.aFrozenPeerIsNotWaitedForAgainUntilItAnswers` and `aProxyThatHasNoGatewayBehindItIsASilentPeer`, `WaitingRoomTest`
