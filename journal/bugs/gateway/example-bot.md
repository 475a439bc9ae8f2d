# The example bot overspent, and hid its errors (K-46)

Found by `scripts/pacing-trial faults`, by a reading of the code, and the last in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| One unchanged limit was spent to 111.5%, and to 116.5% in a later trial | A window with few wins made demand look small, just before a burst | Its idea of demand falls by half in a window at most |
| A restarted bot bid in full on a budget that was nearly gone | It took the last minute's throttled rate for demand. [An earlier fix](../time/restarted-bot.md) was lost in its rewrite | At first it assumes that one window may cost all that is spent |
| With windows of a minute it overspent | It kept a reserve for 15 s, whatever the window | The reserve follows the measured window |
| After an outage it bid too much | It took the time that it had held for time at its last share | Such a stretch may only raise its idea of demand |
| With windows of a minute or more, its trial bids on a silent source never paused | It decided only when a window came | It ends a trial after 10 s, on the stream's next comment |
| A misspelt filter printed "HTTP Error 400" five times a second, for ever | It dropped the gateway's message | It prints each new message once, and exits on a 400 |

A throwaway simulation ran the bot's `decide` on ten opportunities a second, with one fivefold burst and a limit worth 4 to 40 windows.

| Runs | Most spent, before | After | Runs over 105%, before | After |
|---|--:|--:|--:|--:|
| 500 with windows of 10 s | 119.7% | 104.4% | 14 | 0 |
| The same with one restart | 144.6% | 104.4% | 17 | 0 |
| 200 with windows of a minute | 150.8% | 100.9% | 29 | 0 |

On real processes, one trial with the new bot spent 100.3% at most, and passed every check.

**Cost.** A bot that starts in the middle of a period bids less for a few windows. No run spent under 99.7%.

**Not changed.** K-46 also had 1,741 `maybe` alerts at once. When a burst's window is busier than all others and partly unread, nothing shows whose its events were, so every `pace` must allow for them.
A `maybe` is defined by `pace`, so those alerts are true. The manual now says so.

**Tests.** `PacingBotTest.aWindowWithFewWins…`, `itStartsWithASmallShare…`, `itsReserveGrows…`, `theTimeThatItHeld…`, `itsTrialOfASilenceEnds…` and `itEndsWithTheGatewaysMessage…`.

**In event time.** An independent test of these fixes gave the job `lateness: 90s`. At steady demand the bot spent 138,319 of 125,000, and still said `BID 100%`, since it took a result's delay to be 5 s.
It now reads the budget's `lateness` from `/api/job` at each connection, and keeps enough for that time too (`PacingBotTest.inEventTime…`).
