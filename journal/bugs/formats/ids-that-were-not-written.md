# `unique` compared ids that no producer had written (OTHERS-1, OTHERS-9)

Fixed. Found by two independent tests.

**How it showed.**

| Input | Got |
|---|---|
| Ten proto3 events that left out a plain `int64 id` | Nine were copies, and the bill was exactly 100 for 1,000 |
| Ids that end in `\ud83c`, `\ud83d` and `\ud83e`, as when JavaScript cuts an emoji | One id, and a bill of 100 for 300 |
| An id in a header, and a copy whose value is cut short | The copy had no id, and counted by its key |

**Cause.** Ids were decoded as any field is. That fills in Protobuf's defaults, turns half a surrogate pair into U+FFFD, and reads no header once the value has proved malformed. Each is right for a group, and wrong for an id.

**Fix.** `Unique.jobOfIds` marks its one field as an id (`FieldReading.isId`), which is read just as it was written:

- A Protobuf default is no id. Without explicit presence, a 0 that is on the wire is none either, since some encoders write defaults out.
- Half a pair keeps three bytes of its own, as in WTF-8. Making such an id illegal was the other option. It would have billed each retry of that event again.
- An id in a header is read without the value, which also saves that decode.

The verifier has its own code for all three.

**Cost.** For an integer id in proto3, one value in 128 begins with a byte that could be a zero, and goes to the slower scanner.

**Test.** `IdsTest`, which holds nodes and the verifier to the same ids.
