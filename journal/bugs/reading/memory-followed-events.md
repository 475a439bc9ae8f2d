# A merger's memory followed a window's events

Found by an independent test, the outside case `mainpath/long_window`.

**How it showed.** With 100,000 groups, 45,000 events a second and windows of two minutes, 2.5 of 5.4 million events were missing, with no fault. Nothing was logged.

**Cause.** A merger keeps every partial until the close, since it may have to add them all again. Each repeats its groups, so their bytes grow with the events.
Only under `--exact` did their sums spill. Any other merger left out each partial past its limit.

**Fix.** Every merger spills (`PartialMemory`), whatever the partial holds: sums, breakdowns or sketches.

- Sums stay in the heap up to the limit. Half as much again is kept for what spilled partials say of offsets.
- A later window spills too, from half the limit on. Otherwise a long live window would fill the merger, which would then give up the window before it.
- Each of two windows has a temporary file, of 512 MiB in all. The rest stay in the partials topic, and are fetched by offset. The file had no limit before, but an hour of that load is 14 GB.
- Bounds over skipped input read each cell's blocks from its partial. From a file, that would have read a whole partial for each cell. `CellBlocks` reads each spilled partial once for each query.
  Copying the blocks as a partial is added was tried first. It misses the strata that join the head at the close.
- A partial that is left out all the same is logged, once in a window's length.

**Cost.** Sums between one and one and a half times the limit now go to a file. Past the file's limit, a partial is fetched twice.
A partial that [has gone from there](../publishing/lost-spilled-partials.md) counts as corrupt, so readers are asked for its offsets again.

**What is left** (KNOWN-21). Offsets stay in the heap: about 300 bytes a partial, and 48 for each further partition. They now have twice the room that they had.
A partial that skipped also leaves 8 bytes for each stratum, and its blocks for the head. By computation, the default heap holds about 120 such partials of 75,000 strata, where it held 35.
Joining a reader's adjoining partials would end both, but a rescue starts from any of their ends, and a decision lists each.

**Tests.** `SpilledWindowTest`, `FileSumsSpoolTest`.
