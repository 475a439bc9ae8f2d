# An Avro union's scalar branch on the way to `each` passed for an empty list

Found by a reading of the code.

**How it showed.** With `each: a.b[]`, where `a` is a union, a record that had a number or a word in `a` had no events, and was valid. Its window was exact. In JSON the same record is invalid.

**Cause.** Only the list itself was checked for a value of another kind.

**Fix.** A scalar anywhere on the way to the list makes the record invalid (`FieldPathNode.leadsToList`). A null still means no events.

**Test.** `ItemsTest.aScalarBranchOfAUnion…`.
