# A few long records were most of the spend, and the bill exited 0

**Found by** an independent test of `62c35477`, the outside case `suspected/long_records_pass_tolerance`.

**How it showed.** With `max_items: 100`, 5,000 records had one bid and four had 5,000. The total and both bills were exactly 35,000, for 175,000.

**Cause.** A record that could not be used was one invalid event, set against the number of records.

**Fix.** A splitter says how many events a refused record holds: its items if they can be counted, and otherwise at least `max_items`. [Items are set against items](../../decisions/tolerance.md).
A later record that was deleted unread may hold `max_items` late events. `weir check --bootstrap` weighs records in the same way.

**Cost.** Malformed records now weigh `max_items`, so a job with a loose limit passes its tolerance sooner. A bad line or item weighs less than it did. A record over the limit is walked to its end.

**Tests.** `ItemsTest.aRecordThatCannotBeUsedWeighsAsAllItsItems` and `soDoesOneThatIsCutShort`, and `UnusedEventsTest.itemsAreSetAgainstItems`.

**Across the upgrade.** An independent test of this fix had 10 malformed records of 50 under 0.3.0, and 50 good ones after the upgrade. A range over both was exactly 630,000 of 700,000, and its bill exited 0.
Results of format 6 count records, and those of format 7 items, and totals added the two. Such a version now has the trait `UNWEIGHED_RECORDS`, and its invalid events weigh `max_items` wherever they are set against items.
A range that is all from before the upgrade, with no `WHERE`, is judged as it was. To weigh those too would have refused old bills whose input has expired. The test is `UnusedEventsTest.anOlderJobsInvalidRecords…`.
