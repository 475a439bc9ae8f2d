# A version that read records in another way vouched for earlier input

**Found by** independent tests of `62c35477`: the outside cases `copies/open_window_emptied_by_each`, `late_after_each_is_added` and
`late_after_max_items_is_lowered`, and `suspected/late_json_after_avro` and `late_json_after_protobuf`.

**How it showed.** A job in event time gained `each: events[]`. A window that was still open had 100 punctual events, and its recount, total and bill were exactly 0.
After such a change, a lower `max_items` or a change of format, half of a closed window came late in the old form. Its total stayed exact, and `weir bill` exited 0 with half.

**Cause.** Versions were compared by their fields, and never by how they find events in a record. To the new version an old record was an empty list, which is valid,
or was invalid, which a late counter did not report.

**Fix.** `ReadingChange` says what one version makes of another's records, and everything that leans on another version asks it.

| It reads them | When | As a witness of late events | Reading the other's panes |
|---|---|---|---|
| Alike | The same format, lists and schema, and no lower `max_items` | Vouches | As before |
| More strictly | A lower `max_items`, or lines, an array or one object in place of another of those | Vouches, but each invalid event may be late. A counter's record now has `events_invalid` | As before: the record is invalid |
| Differently | Another format, list or Avro schema, or a Protobuf field with another number or type | Is none, so earlier totals have no upper bound and bills search the input | A record that had events and has none now is invalid (`OtherVersionSplitter`) |

A reading of the fix found the mirror of it: late events in the *new* form. A bill searched later input only as its own version reads it. It now searches once more for each later form,
and what a different version does count still counts in totals. A record that two forms both read is counted twice, which can only refuse a bill.

A counter is also stricter if the limits of a field that it reads were narrowed.

**Not chosen.**

- *Plan no counter for such a version.* Counters are numbered in order, and stored results and rollups name them by number. Dropping one would give a stored job's counts to another query.
- *Call every changed schema or lower limit different.* Adding a Protobuf field and tightening `max_items` are ordinary, and each would open every earlier total until `weir accept`.
- *Refuse every window that draws on panes of the other version.* With any `earliness`, all first windows do, though those panes may hold only records of the new form.

**Cost.** After a change of the third kind, earlier totals in event time have `high: null` until `weir accept --late-input`. After one of the second, junk that comes later
is charged to them, since a count does not say why an event was invalid. Counts that 0.3.0 stored have no invalid events. Nothing changes for a reader.

**Tests.** `ReadingChangeTest`, `LateEventsAfterChangesIT.aBillFindsItIfItIsWrittenAsALaterVersionExpects`, and `LateEventAccountTest.aVersionThatWouldNotNoticeTheOldRecordsVouchesForNone` and `aRecordThatOnlyALowerLimitRefusesMayBeLate`.

## Found by a test of this fix

| Seen | Cause | Fix |
|---|---|---|
| After `each: line` was removed, five late records of 1,000 lines left a total exactly 70,000 of 105,000 | The change counted as stricter, so the later version's invalid records were charged. To it each was one event | A version that had items and is now split otherwise reads differently |
| After `key: g\|r` became `r\|g`, late events with the old key left a total and a bill exactly 7,000 of 14,000 | The rule did not look at keys, though they override the value | Two keys in different layouts read differently. |
| `weir apply` could not drop a join whose table could not be read | It now always tries the running job too, for the comparison | If that trial fails, it says so and compares nothing |

The tests are in `ReadingChangeTest`, and `FollowedTableIT.aRegistryThatIsDown…`.

## Found by a reading of this fix

| Case | Cause | Fix |
|---|---|---|
| Late events with the old registry's ids, or in a bill with the new one's | A new address counted as alike, though an id means a schema only at one address | It reads differently. So an ordinary move of the registry now needs `weir accept --late-input` |
| A Protobuf number that is reused under another name and type | Fields were paired only by name | They are paired by number too. A mere renaming stays alike |
| A late event that a new `round: never`, a shorter list of `values` or a field that is no longer optional makes invalid | Only `min` and `max` made a counter stricter | All of those do |
| A bill missed a late record that only a later `max_items` allows | A limit was no part of the form | It searches again with each higher limit (`LaterForms`). Late records that both limits allow count twice |
| A bill missed late events in a new form if the query was renamed or removed too | No version could search for them | It is refused until `weir accept --late-input`, as its total has no upper bound |
| A bill missed a long late record if the version that raised `max_items`, or first took lines or an array, lacked the query (BILL-ITEMS) | One rule said which versions to search as, and a narrower one which could not be searched as | One rule says both (`LaterForms.findsMore`) |

**Cost of the last.** After one change that both renames a query and raises `max_items`, that query's earlier bills need `weir accept --late-input` once.
Searching with the bill's own query and the later limit would spare that, but only where the two versions' fields have the same paths.

The tests are in `ReadingChangeTest`, `LateEventAccountTest.soMayOneWhoseDecimal…` and `LateEventsAfterChangesIT`.

## Found by a second test

| Seen | Cause | Fix |
|---|---|---|
| After a `key` was added, or removed from a Protobuf job, late events in the old form left a total and a bill exactly 1,000 of 2,000, and a budget `safe` | We had taken that for tuning of the same records. But an old key may be well formed in the new layout, and a value may lack what its key had | Any change of the key reads differently. In event time it now needs `weir accept --late-input` |
| The same after a proto2 field got another `default`, or an enum a new first alias | Schemas were compared by numbers, types and the set of names | Defaults, and the name that each number is read as, are compared too |

The tests are in `ReadingChangeTest`, whose two rows for an added and a removed key expected the bug. `LateEventAccountTest.orAgainstAny…` dropped its groups by removing the key, and now has no key in either version.

## Found by a third test

| Seen | Cause | Fix |
|---|---|---|
| After `max` was raised or `values` grew, 100 late events that only the new version allows degraded the total, but the bill exited 0 with half | The search used the bill's own version, found them invalid, and counted only valid events | It counts an invalid event as late if its time is in the bill and it may pass the WHERE (`ExactTally.countLate`). That needs no comparison of versions |
| The same after a field got another `path` or `unit` | The bill's own version cannot find such an event's time, or drops it by its WHERE | A moved field is a form to search in (`ReadingChange.movesAField`) |
| After the time field got another `path` or `unit`, late events in the new form left the old total exactly half | Its counter looks only for the old time | The counter of the same query in the later version is a witness too, and the two counts are added. A bill loads that counter too: the first try forgot, and it still exited 0. Without one, the total has no upper bound until `weir accept --late-input` |

An event that two searches or counters find counts twice, which can only refuse a bill or widen a total. The tests are `LateEventAccountTest.thoseWhoseTime…`, `LateEventsAfterChangesIT.orIfOnlyALaterVersionAllowsItsValue` and `orIfItsTimeIsWhereALaterVersionLooksForIt`.

## Found by a fourth test

Each left a total, a bill or both at exactly 1,000 of 2,000, when 100 late events came as the later version wanted them.

| The change | Cause |
|---|---|
| The time got another `path` or `unit`, and an earlier source had a field of that name | A job's members are merged by name, with the first source's place |
| The time got another `zone` | The zone was no part of a field's place |
| The time was renamed, with its member | Fields were paired only by name |
| A new `path` or `format`, with a longer `lateness` or a narrower `WHERE` | The new form was counted and searched by the later query, which took those events to be on time or dropped them |

**Fix.** One rule, in `MovedFields`, for totals and bills. A version that reads a field of the query otherwise, in any of its sources, vouches only if it has the same query:
the same sources, windows, lateness, time, `WHERE` and groups. Bills ask the same of a version with another form or a higher `max_items`.
Otherwise totals have no upper bound and bills are refused until `weir accept --late-input`. What the other query does find still counts.
A time counts as renamed if nothing is read from its place any more, and a field of its type is read from a new one.

**Not chosen.** *Call every removed field moved.* Nodes go on reading a dropped time, so that an ordinary removal of a query and its fields needs no `accept`.

**Cost.** One change that both moves a field and edits the query needs one `accept`, even if the edit only widens the `WHERE` or respells it.

**Tests.** `LaterFormsTest`, `LateEventAccountTest.alsoIfItHasAnotherZoneOrName` and `aVersionThatMovesTheTimeVouchesOnlyWithTheSameQuery`.
