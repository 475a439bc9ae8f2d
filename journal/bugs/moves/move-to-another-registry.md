# A moved job read its first events by the old schema registry

Found by an independent test.

**How it showed.** The new cluster's registry gave other ids, and the nodes' file named it. Until that file became a version, 20 s after their start, events were read by the old registry's schema for the new id. A bill was exactly 10,000 for 1,400.

**Cause.** The load's version has the saved file, and a node's file is an ordinary later change.

**Fix.** Until a loaded job has published, nodes and `weir apply` refuse a file whose registry does not give the schemas that the job has kept, under the same ids (`MovedRegistries`). `weir totals load --registry OLD=NEW` makes the new one hold from the save. A load onto another topic says which registry it will use.

The node's file cannot simply hold from the save. The events of a mirror keep the old ids, so only the operator knows which is right. And the rollups that the load wrote carry the id of its version, which depends on the file.

**What is left (MOVE-REGISTRY).** Nodes that are started with the old file, on events with other ids, have only the load's warning. So do ids that the job had not used before the save, if all others agree.

**Test.** `MovedJobIT.aRegistryWithOtherIdsIsRefusedUnlessTheLoadNamesIt`. `itsEventsAreNotMisread…` shows what is left.
