# With `each`, a total allowed for `max_items` twice over

**Found by** an independent test.

**How it showed.** Four invalid records of at most 20 items of 10 raised `high` by 16,000, and not 800. Budgets were held by a twentieth of the loss that should hold them.

**Cause.** Counts of invalid and late events had become counts of items, but each was still taken at the worth of a whole record.

**Fix.** `TotalShortfalls` takes a counted event at the worth of one item. Unread events keep the worth of a record, and so do all counts in a total that draws on a version which counted records (`RecordLimits.itemsPerCount`).

**Test.** `UnusedEventsTest.aCountOfItemsIsNotTakenForOneOfRecords`.
