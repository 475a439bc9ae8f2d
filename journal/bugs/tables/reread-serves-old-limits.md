# A budget served superseded limits while its table was read again

Found by an independent test.

**How it showed.** A power cut took the last record of a budget's topic, which still had superseded records. For 2 s the budget served limits from long ago. It wrote a false `surely` alert, and a true one a second time.

**Cause.** The topic is read again from its start, so each old record becomes a change. Joins wait until the copy is fresh, but `TableFeed` put each change into the table that it was serving.

**Fix.** While the topic is read again, the feed keeps only each key's last change, and applies those once the copy is fresh. Doubts are all kept. Meanwhile the table gets no fresher, so it is stale if that takes 30 s.

**Cost.** The gateway holds one more change for each key during that time. Of two real changes to a key within it, a budget sees only the second.

**Test.** `BudgetRestartTest.aTopicThatIsReadAgainBringsBackNoSupersededLimit`.
