# One valid record stalled its reader for minutes

**Found by** an independent test of `62c35477`, the outside case `copies/long_record_stalls_reader`.

**How it showed.** A field's path was `seats[0].campaign`, beside `each: seats[].bids[]`. After one record of 100,000 bids every window missed input, and the node exited after 238 s.

**Cause.** Each item was wrapped in the members of its record that fields read, whole. Here that was all of the first seat, with its bids, so the work grew with the square of the record's size.

**Fix.** A value of over 128 bytes is cut down once, to what fields read of it (`WantedPart`). A record's headers are looked up once, and not for each item.

A long text that a field does read is still decoded, compared and hashed with each item, in any format. So are the key and headers. Sharing that work would need every stage to know of records.
Instead a record is invalid if its items repeat over 512 MiB in all, which is 5 KB for each of 100,000. It weighs as all its items, so a bill is refused and is never short.
`weir verify` does not know that limit.

**Cost.** A record whose members are short takes the same path as before. Adding up 2,000 bid responses on a busy machine, in three alternate runs, took these nanoseconds for each record:

| | JSON | Avro | Protobuf |
|---|---|---|---|
| Before | 1,868, 2,028, 2,194 | 1,447, 1,576, 1,987 | 2,486, 2,481, 3,085 |
| After | 1,972, 1,905, 2,264 | 1,634, 1,577, 1,838 | 2,922, 2,527, 3,074 |

With such a path, records of 10,000 and 100,000 bids now take 11 and 73 ms in JSON, 8 and 37 ms in Avro, and 9 and 115 ms in Protobuf.

**Tests.** `ItemsTest.anItemRepeatsOnlyWhatFieldsReadOfItsRecord` and `aRecordWhoseItemsShareTooMuchIsInvalid`.
