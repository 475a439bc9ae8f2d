# The bot spent its budget again, or overspent (GATEWAY-5, GATEWAY-16)

**How it showed.** With its budget spent, the bot went back to `BID 100%` after a change of the job to a measure,
to the confidence or to `WHERE`. With no change it reached 103% of a budget, after two minutes with no recount.

**Cause.** Windows of another version were left out of `pace`, which ignores worst cases, and only opened `high`.
The bot ignored `clipped`, which could not tell a new job from a new query. And by default it gave up waiting.

**Fix.**

- Across a higher confidence, earlier windows keep their estimates, and their old upper bounds count in `pace`.
- A measure that some window of the range did not have gets `pace: null`.
- A total says `clipped_by_change`. Its `pace` stays finite, since it is right for the range that is stated.
- The bot holds on either, and if its measure is gone. It waits for recounts for ever unless given `--patience`.
  It now prints its last `STOP` on standard output, where the bidder reads.

**Cost.** After such a change a bot holds until midnight, so make them at midnight. On nodes that never recount it
leaves the width of the upper bound unspent. `pace` may now be null, which generated clients must allow.

**Tests.** `ChangedJobTest.aHigherConfidenceKeepsTheEstimatesAndThePaceOfEarlierWindows` and
`aMeasureThatWasChangedHasNoPaceOverTheTimeBeforeIt`; `PacingBotTest.itHoldsIfAChangeOfTheJobHidesWhatWasSpentToday`,
`byDefaultItWaitsForARecountHoweverLongThatTakes` and `itTellsItsBidderBeforeItGivesUp`. The cases are
`gateway/pace-forgets-after-change`, `pace-forgets-after-higher-confidence`, `bot-respends-after-new-where` and
`bot-overspends-on-estimate`.

**Still open.** P46 promises a finite `pace`, and over a changed measure there is none. Any figure would be a guess at what the old
windows held of a measure that they never had, and a guess that is too low is this bug. `ChangedJobTest.everyTotalHasAFinitePace` is
expected to fail.
