# A merger kept the room that it had when it started

Found by an independent test, the outside case `collapse/first_mergers_room`.

**How it showed.** Six mergers started one after another. Three or four of six shards then dropped half of their groups in every window.

**Cause.** A node divided its heap by the shards that it had when a replica started. The first nodes are given every shard, and kept that small room for good.
In reverse, a survivor that gained shards kept its large rooms beside the new ones.

**Fix.** Each assignment resizes every replica. The open window is added again only if it was cut and there is now more room, or if it no longer fits.
Adding it again at every change was rejected, since shards move when a node fails, and CPU is then short. Waiting for the next window was rejected, since that may be an hour.
A decision records its room, so replay is unchanged.

**Cost.** A lower limit on partials holds only once the windows that are held have been published, or it would leave partials out. Until then a survivor may hold its old partials beside those of its new shards.

**Tests.** `ResizedMergerTest`, `SpilledWindowTest.aLowerLimitCostsNoPartial…`.
