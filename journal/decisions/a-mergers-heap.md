# A large merger's heap is grown and touched between closes

Status: current. The evidence for it is thin, and the code itself has not run at full size.

**Problem.** Two mergers of two cores, with three shards of the large load's size each, were profiled in the first 1.1 s after a window's end. Of 673 samples, the collector had 136, and drafting and writing together 140.
G1 kept a heap of 500 to 600 MB, of which 300 were live. Every other close had a pause of 35 to 70 ms, and some a concurrent marking too. At full size, the two long pauses that I looked at took about 195 ms each, and grew the heap.

| Option | Verdict |
|---|---|
| A concurrent collection 2 s before each close | Not built. It abandons the mixed collections that are due, so old garbage would pile up |
| A large heap that the launcher touches | It cannot know whether a job is large, so every merger would take gigabytes, and seconds to start |
| `MinHeapFreeRatio` in the launcher | Not built. New pages would first be touched in a close |
| Regions of 8 MB, so that a batch is no humongous object | Not built. A small heap would have too few regions |
| **Fill the heap between closes to 5 kB for each stratum, and never shrink it** | Chosen (`HeapGrower`). It takes at most 3 GiB, and a third of the limit |

## On one machine

`scripts/large-load-trial --readers 4 --load calm=20 --load burst=40 --load tail=10`, with `-Xlog:gc`, three runs each in turn on a quiet machine. These are both mergers' last 55 s.
The grown side also had [rows in the order of their counts](rows-in-order-of-counts.md), which allocate about the same.

| | G1 alone | Grown, as first built |
|---|---|---|
| Pauses in the first 0.8 s of closes, ms in all | 407, 349, 379 | 180, 511, 196 |
| The longest pause, ms | 186, 79, 70 | 43, 157, 54 |
| Heap, GB | 1.6 to 1.8 | 3.6 to 5.1 |

That is a fifth less for three times the memory, and I was about to drop it. The heap had overshot, since a marking counted the filling as live and added two thirds, untouched.
`MinHeapFreeRatio` is now suspended meanwhile. In a small program on JDK 17 and 25, the heap then ended within 1% of what was wanted. The trial was not run again.

## At full size

In the seventh run, four of eight mergers had `-Xms2500m -XX:+AlwaysPreTouch -XX:MaxHeapFreeRatio=100`, which is about the heap that this gives them after a first window. These are the four minutes before any merger was killed.

| For each merger | G1 alone | Touched beforehand |
|---|---|---|
| All pauses, s | 2.3, 2.8, 2.8, 2.0 | 2.1, 1.4, 1.8, 1.3 |
| Those in the first 1.5 s of closes, s | 0.55, 1.13, 0.43, 0.63 | 0.61, 0.33, 0.80, 0.44 |
| Pauses of over 0.1 s in closes | 1, 2, 0, 2 | 0, 0, 1, 1 |
| The longest pause, ms | 244, 286, 287, 239 | 350, 241, 169, 112 |
| Its last commit after the median merger's, as a mean, ms | 1, -40, 21, 37 | 21, -2, 23, 1 |

**Pauses fell by a third, and the time of the commit did not measurably change.** It is kept since a run is judged by its worst window, and those mergers came to about 2 GB anyway.

## Next

- Allocate less in a close: reuse the buffers of a run of batches, and those into which partials are fetched. Both are humongous objects, each of which may start a marking.
- **Spread a merger's standbys.** In that run, all three shards of a killed merger went to one node, which then closed six on two cores. It was not the last to commit that time.
- **A new standby should yield to its node's closes.** After a zone's death, four mergers took on six standbys each at 1.7 s, while they were still closing. Their next closes used 1.5 to 1.9 of two cores, and were late.
