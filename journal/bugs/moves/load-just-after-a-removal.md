# A load just after a removal timed out

**Found by** a chance failure of `MovedJobIT.anOlderCopyIsRefusedAfterAnUnfinishedLoadOfALaterOne` in the suite.

**How it showed.** A load that began as soon as `weir remove` had ended failed with "Failed to get offsets by times in 30000ms".

**Cause,** inferred, since the log has no stack. The controller confirms a deletion before brokers have heard of it. The load saw a topic that was about to go, and then waited for its end.

**Fix.** `weir remove` ends only once a broker no longer lists the topics, or after 10 s. Another broker may still be behind, and the load must then be run again.

**Test.** None forces the race.
