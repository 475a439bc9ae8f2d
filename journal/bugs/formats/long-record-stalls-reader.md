# One valid record stalled its reader for minutes

**Found by** an independent test of `62c35477`, the outside case `copies/long_record_stalls_reader`.

**How it showed.** A field's path was `seats[0].campaign`, beside `each: seats[].bids[]`. After one record of 100,000 bids every window missed input, and the node exited after 238 s.

**Cause.** Each item was wrapped in the members of its record that fields read, whole. Here that was all of the first seat, with its bids, so the work grew with the square of the record's size.

**Fix.** A value of over 128 bytes is cut down once, to what fields read of it (`WantedPart`). A record's headers are looked up once, and not for each item.

A long text that a field does read is still decoded, compared and hashed with each item, in any format. So are the key and headers. Sharing that work would need every stage to know of records.
Instead a record is invalid if its items repeat over 512 MiB in all, which is 5 KB for each of 100,000. It weighs as all its items, so a bill is refused and is never short.
`weir verify` does not know that limit.

**Cost.** A record whose members are short takes the same path as before.

**Tests.** `ItemsTest.anItemRepeatsOnlyWhatFieldsReadOfItsRecord` and `aRecordWhoseItemsShareTooMuchIsInvalid`.
