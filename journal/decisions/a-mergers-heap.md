# Should a large merger's heap be grown between closes?

Status: current. It is not. The code is in `HEAPCOMMIT`.

**Problem.** Two mergers of two cores, with three shards of the large load's size each, were profiled in the first 1.1 s after a window's end. Of 673 samples, the collector had 136, and drafting and writing together 140.
G1 kept a heap of 500 to 600 MB, of which 300 were live. Every other close had a pause of 35 to 70 ms, and some a concurrent marking too.

| Option | Verdict |
|---|---|
| A concurrent collection 2 s before each close | Not built. It abandons the mixed collections that are due, so old garbage would pile up |
| A fixed young generation, or `MinHeapFreeRatio`, in the launcher | Not built. The launcher cannot know whether a job is large, and new pages would first be touched in a close |
| Regions of 8 MB, so that a batch is no humongous object | Not built. A small heap would have too few regions |
| Fill the heap between closes to 5 kB for each stratum, at most 3 GiB, and never shrink it | Built, and taken out |

`scripts/large-load-trial --readers 4 --load calm=20 --load burst=40 --load tail=10`, with `-Xlog:gc`, three runs each in turn on a quiet machine. These are both mergers' last 55 s.
The grown side also had [rows in the order of their counts](rows-in-order-of-counts.md), which allocate about the same.

| | G1 alone | Grown |
|---|---|---|
| Pauses in the first 0.8 s of closes, ms in all | 407, 349, 379 | 180, 511, 196 |
| The longest pause, ms | 186, 79, 70 | 43, 157, 54 |
| Heap, GB | 1.6 to 1.8 | 3.6 to 5.1 |

**It gained in two runs of three, and a fifth in all, for three times the memory.** I had expected pauses in closes to become rare. G1 grew the heap well past what was filled, and still collected in most closes.

**Next.** Allocate less in a close: reuse the buffers of a run of batches, and those into which partials are fetched. Both are humongous objects, each of which may start a marking.
