# A bill hung after a registry moved, and was empty after an id was given out again

**How it showed.** Found by a tester of clients. After `weir apply` named a new address and the old one was shut down, a bill of any earlier time never ended. And when
a registry gave a lost schema's id to another schema, a window of exactly 1,000 was billed as 0, with exit 0.

**Cause.** The copies in the `schemas` topic were used only if the registry said that it had no such schema, and were never compared with one that it had.

**Fix.** A copy is also used when the registry does not answer. A bill is refused if it has read an id for which the registry and the copy differ by more than white space.

**Cost.** After a registry is made again with other ids, bills that meet such an id need `--unknown-schemas-are-invalid`, even for later times.

**What is left.** Nothing in an event says which of the two schemas wrote it. Nodes go by the registry, since new events do, so a recount of an older window can take its events for invalid.
A bill still waits for an old address if its time has an id of which there is no copy, such as junk.

**Tests.** `SchemaCacheTest.aCopyIsUsedIfTheRegistryDoesNotAnswer` and `anIdThatNowHasAnotherSchemaThanItsCopyIsNamed`.
