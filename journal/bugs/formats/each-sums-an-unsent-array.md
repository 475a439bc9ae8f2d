# `each` summed Debezium's mark for an array that was not sent

**Found by** an independent test of `62c35477`, in JSON, Avro and Protobuf.

**How it showed.** For an unchanged `integer[]`, Debezium sends the bytes of `__debezium_unavailable_value` as 28 numbers. With `each: amounts[]` those were 28 events, and totals and bills had an exact 2,930.

**Cause.** Paths with an index asked `UnsentCollection`, and the splitters did not.

**Fix.** A record is invalid if a list or a map on the path of `each` is such a mark. In Avro and Protobuf so is one whose path meets bytes, or text that may have members, as it is in JSON. `weir verify` agrees.

**Cost.** A look at the first bytes of each list.

**Test.** `ItemsTest.debeziumsMarkForAnUnsentListHasNoItems`.
