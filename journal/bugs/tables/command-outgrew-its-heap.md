# `weir apply` ran out of memory on the table that it was to narrow

Seen once in [a trial](../../runs/trying-smaller-partials.md), with a heap of 256 MB, and then repeated.

**Cause.** A command refused a table once it took half the heap. But the cells are one array that grows by half, so the copy needs two and a half times the old size, and the serial collector's old generation is two thirds of the heap.
The copy always failed before the limit was reached. `apply` reads the running version's table too, to compare the two, so the change that would have narrowed it could be made only with `--force`.

**Fix.** A failed copy is the same refusal, which `apply` already passes over for the running version. A lower limit would have refused tables that fit, since the room depends on the collector and on the other tables.

**Test.** `FollowedTableIT.aChangeThatNarrowsATable…` ended in an `OutOfMemoryError` without it.
