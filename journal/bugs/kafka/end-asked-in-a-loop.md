# While a leader was dead, nodes asked the other brokers in a tight loop

Found by profiling a node during a stock election, since the cores were twice as busy then as before.

**How it showed.** The thread that marks late results took a quarter of a core, with nothing to read.

**Cause.** A question about a partition's end goes with a proof of its leader. A dead leader failed at once, the proof's answers ended the poll, and both were asked again.

**Fix.** One leader is asked ten times a second at most. A new one is asked at once. Reader threads were busier in the election too, and that was not traced.

**Test.** `OneBadBrokerTest.aLeaderThatFailsAtOnce…`.
