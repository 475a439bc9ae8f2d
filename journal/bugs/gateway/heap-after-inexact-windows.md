# A gateway ran out of memory after inexact windows (GATEWAY-44)

Found in the fourth [run at full size](../../runs/full-size-on-the-new-path.md), where both gateways filled a heap of 8 GB.

**How it was reproduced.** `weir bench gateway-burst --campaigns 31250 --shards 3 --reads 500 --subscribers 50 --windows esossossosesesesesee --gateway-flag=--disk-mb=0`, with `-Xmx1g`.
That is an eighth of the load in an eighth of the heap, with shards of full size. `23395602` ran out of memory after 17 windows, when it had counted about 265 MB. At full size, 14 windows took it to 5.2 GB for 2.1 counted.

**Cause.** The runs' metrics had `weir_gateway_disk_bytes 0`. Their folder had 8 GiB, and a quarter of that is less than the heap's share, so every table was in the heap.
The 4.6 GB of byte arrays in the fifth run were just that share of a heap of 20 GB, and no leak. But four things were not counted against it:

- A window that a rollup had not merged yet, once the history had let go of it. There could be 16 for each shard, and an inexact one takes 217 MB.
- The rollups that a recount made. It merged all 24 shards before it put any in place, and a quarter's inexact rollup takes about 700 bytes a row, or 1.4 GB.
- The sums from before an unfinished window, once later ones had been merged apart from them.
- The collector's rounding. An inexact page took 1 to 3.4 MB, and G1 gives whole regions to an array of over half a region.

Which of them weighed most was not measured.

**Fix.** The first and third are counted, and a store that is over its room evicts rows, then merges, and then gives up sums. A recount only notes terms, and shards are merged one at a time.
Pages in the heap have at most 420 kB of numbers. The same command now ends with no full collection, and no wrong answer.

**Cost.** A window that is both unmerged and in the history counts twice. With no disk and 2 GB, totals took up to 17 s from the seventh inexact window on.
The gateway had probably given up its quarter's sums, and was adding single windows. The limits for old rows, old rollups and runs are still separate, and all of them at their worst would pass the heap. Only long ranges on a gateway with no disk could reach that.

**Tests.** `InexactWindowsTest`. Its tests of the budget and of the pages fail on `23395602`. None provokes the second and third.

**What is left, by a reading of `StoreRoom` (K-27).** As shares of the heap, the day takes 1/4, old rows 1/16, one total's old rollups 1/4, merged runs 1/32, a rebuilt quarter 1/8, and one large total 1/4. That is 97%, with nothing for the rest.
Smaller shares would refuse ranges that are answered today, so they need one account that all draw on. That was not tried.
