# proto2 strings that are not UTF-8 were read as the same text

**Found by** an independent test of `d2e01027d`.

**How it showed.** A proto2 `string` held 8-byte counters as ids. `unique` took 1,000 events for 492, the bill was exact, and a budget of 900 was `safe`. The Latin-1 groups `café` and `cafè` became one exact row.

**Cause.** proto2 does not check its strings, and the library turns each bad byte into U+FFFD. proto3, Avro and JSON already refused such text.

**Fix.** `ProtobufScanner` keeps such a string as bytes, which no field allows, so the event is invalid for the queries that read it. The verifier does the same. The fast path already declined it, so valid events cost no more.

**Test.** `ProtobufTest.anUncheckedStringThatIsNotUtf8IsNoText`.
