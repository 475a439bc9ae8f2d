# A flood of groups ended a merger with a small heap

Found by an independent test, the outside case `mainpath/small_merger`.

**How it showed.** A merger with 512 MiB, a breakdown and 200,000 long names ran out of memory after about 80 s.

**Cause.** There were three. Partials took one and a half times what the budget gave them. A breakdown's rows have a window's room a second time, and its head's strata
may be twice their charge. And a recount has the same peak. The first guess blamed live windows alone, but the recount's thread had used more CPU than both shards.

**Fix.** Partials [spill at their limit](memory-followed-events.md). `WindowRoom.peakOverRoom` says how many times its room a job's full window takes: 1 without breakdowns, and 2 to 4 with them.
`HeapBudget.merging` gives that peak the free heap before partials get any, then up to half of the partials' part, and only then lowers the room. A recount gets what is left.
Raising `WindowRoom`'s charges was rejected, since it would change the method, and cost rows on nodes that have the heap.

A later trial, with no breakdown and a reader that skipped, still ended a merger of 200 MiB. Its partials had half of the free heap, though the node's own objects take more than the eighth that is set aside.
They now get none of the first 256 MiB that is free, and spill instead.

Signed sums and the rows beside an uncertain cut were held as objects, which nothing charged for. They now go straight into columns.

| The case's merger | Most heap after a full collection | Outcome |
|---|--:|---|
| Before | | Exits |
| With spilling alone | 497 MiB | Stays up, and collects all the time |
| With the peak counted too | 343 MiB | Stays up |

**Cost.** A merger with a small heap spills sooner. No room is lost without breakdowns, nor at a heap of 2.5 GiB. On a node with every role whose shares fill its heap, as at 1 or 4 GiB, a job with breakdowns keeps
38 to 75% of its room. Its recounts have a quarter to a half of theirs, and so make more passes. The factor is reckoned from the sizes in the code, and was measured on one job.

**Tests.** `HeapBudgetTest.thePeaksOfWindows…`.
