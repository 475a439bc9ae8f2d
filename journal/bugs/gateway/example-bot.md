# Three faults of the example bot

Found by a reading of the code, and the last in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| After an outage it bid too much | It took the time that it had held for time at its last share, and so underrated demand | Its share is 0 while it has no gateway |
| With windows of a minute or more, its trial bids on a silent source never paused | It decided only when a window came | It ends a trial after 10 s, on the stream's next comment |
| A misspelt filter printed "HTTP Error 400" five times a second, for ever | It dropped the gateway's message | It prints each new message once, and exits on a 400 |

**Cost.** None.

**Tests.** `PacingBotTest.theTimeThatItHeld…`, `itsTrialOfASilenceEnds…` and `itEndsWithTheGatewaysMessage…`.
