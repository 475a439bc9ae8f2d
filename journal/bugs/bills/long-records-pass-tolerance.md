# A few long records were most of the spend, and the bill exited 0

**Found by** an independent test of `62c35477`, the outside case `suspected/long_records_pass_tolerance`.

**How it showed.** With `max_items: 100`, 5,000 records had one bid and four had 5,000. The total and both bills were exactly 35,000, for 175,000.

**Cause.** A record that could not be used was one invalid event, set against the number of records.

**Fix.** A splitter says how many events a refused record holds: its items if they can be counted, and otherwise at least `max_items`. [Items are set against items](../../decisions/tolerance.md).
A later record that was deleted unread may hold `max_items` late events. `weir check --bootstrap` weighs records in the same way.

**Cost.** Malformed records now weigh `max_items`, so a job with a loose limit passes its tolerance sooner. A bad line or item weighs less than it did. A record over the limit is walked to its end.

**Tests.** `ItemsTest.aRecordThatCannotBeUsedWeighsAsAllItsItems` and `soDoesOneThatIsCutShort`, and `UnusedEventsTest.itemsAreSetAgainstItems`.
