# One Protobuf event stopped a node (QUERY-1, QUERY-13)

Found by the independent review of `b3d01f95`.

**How it showed.** Nested unknown groups, 75 KB in the log, ran a node out of memory, and again after each restart. A
megabyte in which one message came again and again took quadratic time (`query/protobuf_out_of_memory`, `query/protobuf_hang`).

**Cause.** The reader built the whole `DynamicMessage`, and then picked the job's members from it.

**Fix.** `ProtobufScanner` walks the tags, checks them as the library does, and keeps only what a path leads to. Discarding
unknown fields was not enough, since known empty messages fill a heap as well. The verifier keeps the library's parser, as
an independent reading, and discards unknown fields.

Two misreadings went with it. A path into a wrapper or a `Timestamp` was always null, and an Avro `date` in a `timestamp`
field was taken for milliseconds. Avro records may now nest 1,000 deep, as JSON may, and not 100.

**Cost.** Past a thousand messages that the job does not read, each occurrence of one must have its own required fields.
The verifier can still run out of memory on millions of
known messages in one event, and then calls it invalid. `ProtobufTest.theVerifierKeepsNoMore…` is the expected failure, and counts bytes allocated.
A fix must stay independent of `ProtobufScanner`. It could give the library a schema without the members that no path or check needs.

**Tests.** `ProtobufTest.whatAJobDoesNotReadIsNotKept`, and new rows of `aValueIsReadExactlyOrNotAtAll` there and in
`AvroTest`. The tests of garbled events compare both decoders with the libraries' own; `-Dweir.rounds` makes them longer.
A longer run found that the items of an Avro block with a size were passed over unchecked, and that the verifier took an empty
`StringValue` for invalid where a node takes it for absent. Both are mended.
