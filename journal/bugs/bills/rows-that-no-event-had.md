# Bills and totals had rows that no event had

**Found by** an independent test of `62c35477`, as a new user.

**How it showed.** With `key: campaign_id`, a query by campaign and region had rows such as `cmp-001,,0,0,0`, with a null in the required field `region`.

**Cause.** An invalid event with a good key counts as its key alone, with every other field null. That made a group even where it added to no column.

**Fix.** A key does not count in a query that groups by a required field outside it, unless some column could take it (`Validity`). `weir verify` has the same rule.
With a plain `COUNT(*)` the row stays, since the event is promised to count, and the parts must add up to their whole.

**Cost.** None was measured. Results that were stored before keep such rows.

**Test.** `ItemsTest.aKeyAloneMakesNoEmptyRowOfAGroupThatCannotExist`.
