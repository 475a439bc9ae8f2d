# Should a cursor that skips keep time in reserve?

Status: current. It takes back change 4 of [a small node in a burst](a-small-node-in-a-burst.md), whose figures with that change are therefore of a build that lost.

**Problem.** A window's last rounds are slower than its others, so its end is sampled thinly. `44211b749` had a cursor keep up to half a second in reserve. `DisturbanceStudiesIT` then failed: a fault widened the median bound by 1.59 times on one seed, where 1.5 is allowed.

`weir simulate rescue --faults 8`, on seeds 1 to 4. Bounds are the median arm of spend, in ±%:

| | With no fault | In the struck window | Widening: the median | The 90th percentile |
|---|--:|---|---|---|
| No reserve | 1.93 | 2.16, 2.64, 2.01, 2.22 | 1.17, 1.32, 1.04, 1.13 | 3.1, 4.1, 1.5, 1.5 |
| The reserve | **1.50** | 2.06, 2.39, 1.97, 2.02 | 1.40, **1.59**, 1.29, 1.31 | 7.3, 4.9, 3.2, 3.2 |
| For helpers' tasks too | 1.50 | 2.48, 2.35, 2.20, 2.20 | **1.61, 1.57**, 1.49, 1.50 | 7.3, 4.9, 3.2, 3.2 |
| Not while its reader has a task | 1.50 | 2.06, 2.42, 2.06, 2.12 | 1.40, **1.61**, 1.34, 1.38 | 7.3, 4.9, 3.2, 3.2 |
| Not after the window's end | 1.56 | 2.36, 2.61, 1.97, 1.92 | **1.60, 1.75**, 1.29, 1.22 | 3.9, 4.9, 3.2, 3.2 |
| Not behind an old backlog | 1.49 | 2.24, 2.10, 2.09, 2.08 | **1.56**, 1.42, 1.42, 1.40 | 3.4, 5.1, 3.3, 3.3 |

**Choice: no reserve.** Much of the larger ratio is only the narrower bound before the fault. But the worst struck windows were wider in themselves on three seeds of four, by over half, and why was not traced.
The test stands as it was. The case of `SheddingTest` that showed the reserve's gain went with the reserve.

It is still worth a fifth of the bound in a steady overload, in the simulator. Whoever tries again should first find what it does to those worst windows.
