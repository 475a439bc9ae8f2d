# An Avro alias was ignored if another branch of a union had that name

**Found by** an independent test.

**How it showed.** One record of a union had the list `items`, and another had `lines` with that alias. With `each`, the second had no events: the bill was exactly 500 of 1,000. An optional field was null in the same way.

**Cause.** A job's paths were translated into the schema's names once, for all branches together.

**Fix.** Paths are no longer translated. Each type of record says which of its members a name leads to (`AvroAliases`), for the reader, the fast path and the rules of a schema. The verifier already did so.

**Test.** `ItemsTest.eachBranchOfAUnionHasItsOwnAliases`.
