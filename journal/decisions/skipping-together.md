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

At 0.97 the first skip itself comes late, or nothing is skipped and the window is late all the same. That is not mended.

| Turned down, on paper | Why |
|---|---|
| End early whenever the cluster has no room | A slow broker takes the room away for two minutes, and windows that could be exact would skip |
| End early if the last window skipped | Each skip would then cause the next |
| Hear of it from the mergers | A partial may be sent 4 s after its first skip |
