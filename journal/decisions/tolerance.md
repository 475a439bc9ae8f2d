# One judge of the tolerance, in items

Status: current.

**The problem.** Totals and bills each decided whether an answer lacked too many events, in their own words. `Tolerance` was only a division.
Bills added a share for each cause, each over its own denominator, and a bill from results worked out the query's own events a second time.
Three bugs came from what each took an event to be: [a long record](../bugs/bills/long-records-pass-tolerance.md), [copies, and another source's items](../bugs/bills/own-events-miscounted.md).

**The choice.** `LackingEvents` has what is used, invalid, late and in doubt, and gives the one share. Totals, `weir bill`, `weir recount` and `weir query` ask it of the query, of each subset of its
sources, and of each group. A bill from results takes the counts that a total has, and no longer derives any from its sums. The classes around it only collect counts and word refusals.

The unit is the item. Results say how many further items their records held, and an invalid record weighs as all its items, in `events_invalid_estimate`.

**What a malformed record weighs** was the hard part. Take 5,000 records of 50 items, of which 1% are cut off after their first item, and 5,000 of one item, with four of 5,000 that lack their last byte.

| Weight | 1% cut off early | Four long ones | Against |
|---|---|---|---|
| One record among records, as before | 1%, refused | 0.08%, billed | 80% of the spend is left out |
| The objects that it still has | 0.02%, billed | 80%, refused | Built first. An existing test of junk among long records failed, rightly |
| The larger of that and the mean so far | 1%, refused | 80%, refused | It depends on the order of reading, so results and bills differ. A long record that is cut off early still passes |
| The larger of that and `max_items` | At least 1%, refused | 80%, refused | A loose `max_items` makes junk weigh more than it did |

The last is chosen. It is a function of the record alone, and a missing record is priced in the same way.

**What still differs.** Results do not say how many events passed a `WHERE`, so totals take the fewest that their sums need. That is exact with a `COUNT(*)`.
Otherwise a total can be degraded where `weir recount` passes, and `weir bill` then reads the input. Records beside an uncertain cut are still set against records.

Rollups that 0.3.0 saved keep their counts: copies are among a query's own events there, and a subset's are not reduced by a `WHERE`.
