# `ROUND` wrapped round near 2⁶³, and a cast to `INT` gave four billion

Found by a tester of the fix for [integer arithmetic](bug-integer-overflow.md).

**How it showed.** `ROUND(b, -6)` of the largest integer was negative, with no flag. `CAST(CHAR_LENGTH(u) * 2000000000 AS INT)` was 4000000000, where the same
cast of a field fails. `TRY_CAST` of it made the event invalid.

**Cause.** Calcite's `ROUND` keeps the low 64 bits. A cast from `INT` to `INT` was taken for one that Calcite had added, and was widened with its operand.

**Fix.** Integers are rounded by a function that fails on overflow. A cast that the query's author wrote keeps its 32 bits, and `TRY_CAST` gives null.

**Cost.** An event that overflows such a cast is invalid again, as it was before integers were widened. Cast to `BIGINT`.

**Test.** New rows of `ExpressionFailureTest.aFailureIsExplained` and `integersHave64Bits`.
