# How long should a reader read on, once another has skipped?

Status: current. It limits change 1 of [the slowest reader](the-slowest-reader.md).

**Problem.** A reader of many groups may take until 1.2 s after a window's end, if it can then skip nothing. That is worth it only if all others do the same.
With about as much load as CPU, some readers skipped and were done by 0.5 s, while others read on. The window was then extrapolated, and late too.

**Choice.** A reader reports the last window in which it skipped, and the planner's orders pass the latest on, unless the cluster has room to read those offsets again.
In that window a reader of a long tail hopes only until 0.4 s, if its mergers' closes are slow (`LoadShedder.mustBeEarly`). With quick closes nothing changes, since reading on then costs no deadline.

`./weir simulate shortage --readers 4 --runs 1 --row-us 25 --windows 4 --far`, before and after:

| CPU needed | Whole, of 4 | Mean odds | Median, ms | Latest, ms |
|---|--:|--:|--:|--:|
| 0.97 | 2, 2 | 0.16, 0.16 | 2,150, 2,150 | 2,470, 2,530 |
| 1.03 | 0, 0 | 0.37, 0.41 | 2,250, **1,720** | 2,430, **1,850** |
| 1.12 | 0, 0 | 0.68, 0.68 | 1,680, 1,700 | 1,790, 1,790 |

At 0.97 the first skip itself comes late, or nothing is skipped and the window is late all the same. That is [not mended](../bugs/time/waited-for-a-full-reading.md#what-is-left-skip-1).

| Turned down, on paper | Why |
|---|---|
| End early whenever the cluster has no room | A slow broker takes the room away for two minutes, and windows that could be exact would skip |
| End early if the last window skipped | Each skip would then cause the next |
| Hear of it from the mergers | A partial may be sent 4 s after its first skip |

## Ending sooner still

On many machines, readers that skipped were done after 0.4 to 0.7 s, and readers of exact windows after 0.07 s as a median. A trace of one reader showed two causes.
It aimed at 0.23 s. It then spent 0.1 s more on a round that only proved each partition's end, since it fetched a whole turn of the next window and read it. A reader that samples its decodes never did that.

So in such a window a reader aims at 0.08 s, fetches one batch past the end, and leaves that batch unread until the window is sent. In the study above:

| CPU needed | Mean odds | Median, ms | Latest, ms |
|---|--:|--:|--:|
| 0.97 | 0.16, 0.21 | 2,150, 1,970 | 2,530, 2,220 |
| 1.03 | 0.41, 0.53 | 1,720, 1,630 | 1,850, 1,640 |
| 1.12 | 0.68, 0.76 | 1,700, 1,580 | 1,790, 1,600 |

**That buys 0.1 to 0.2 s with bounds that are 6 to 15% wider.** With two readers at 1.15, the shorter fetch alone gained 30 ms, the aim 50 more, and an aim of 0 another 40, for 3% more variance each time.
A real reader with a third of a core and 50 partitions was done after 310 to 385 ms, in one run that had no control. Another run was lost to a broker that lacked CPU.
