# A Protobuf field of another wire type was read as absent

**Found by** an independent test.

**How it showed.** The job's schema had an `int64`, and a producer wrote a `double`. Totals and the bill were exactly 0, and the budget was `safe`. A number in the place of a list was an empty list.

**Cause.** Like the library, Weir took such a field for an unknown one, and then gave the missing one its default.

**Fix.** A wanted field that comes with another wire type is illegal, as is all within it, so the event is invalid for the queries that read it. Other fields are skipped as before.
The fast path declines such an event. The verifier looks for one with a walk of its own, and only then keeps unknown fields, which can take quadratic time.

**Tests.** `ProtobufTest.aWantedMemberOfAnotherWireTypeIsNotTakenForAbsent` and `ItemsTest.aProtobufListOfAnotherWireTypeIsNoEmptyList`. The tests of garbled events compare the verifier with a node.
