# A bill hung for ever after the schema registry moved

**How it showed.** Found by a trial of clients. The job was changed to a registry's new address, and the old one was shut down. `weir recount` of any
earlier time never ended.

**Cause.** Each window is read with its own version's address, and a saved copy was used only once the registry had said that it has no such schema.

**Fix.** The copy is also used when the registry gives no answer. So a node that restarts during an outage now reads on, too.

An id with no copy, such as one at the start of junk, still hung the bill (found by reading, while fixing this). A bill now gives up on an address that the job no
longer names after 30 s, and refuses.

Replay gives up in the same way. It then finds other ids unknown than the reader did, and so declines the window (`aReplayThatLacksASchemaDoesNotPassForTheOriginal`).

**What is left.** Nodes' recounts still wait (REGISTRY-1). A recount is written once, so giving up would lose valid events to a short outage. The new
address is not asked, since nothing says that it has the same ids.

**Test.** `SchemaCacheTest.aCopyIsUsedIfTheRegistryDoesNotAnswer` and `aBillGivesUpOnAFormerRegistryThatStaysSilent`.
