# A lost tail that a reader had heard of but not read

INPUT-11.

**How it showed.** A reader that was behind had been told that the log ended at 40,000. The log came back with 30,000, and
the result, the total and the bill were exactly 30,000.

**Cause.** A fetch proves only that the log still has what was read. A lower end was taken without remark.

**Fix.** A cursor remembers the furthest end that it was told, and in which leader epoch (`SeenLogEnd`). Before it reads from
a new leader, `SeenEndChecker` asks where that epoch ended. If that is earlier, the windows from there to the first new
record are lost. Earlier windows of the backlog stay exact. Comparing ends alone would not do: a new leader's high
watermark can be behind with nothing lost, and a log can have grown back.

**What is left.** The end is in the reader's memory until it reaches the loss, so it goes if the partition moves first. A
tail of which no node heard leaves no trace.

**Cost.** One round trip for each partition with a backlog, at each change of leader.

**Tests.** `InputFeedTest.aTailThatWasHeardOfAndLostUnreadFlagsItsWindowsAndNoOthers`, and
`aNewLeaderWhoseFollowersAreBehindHasLostNothing` against false alarms.
