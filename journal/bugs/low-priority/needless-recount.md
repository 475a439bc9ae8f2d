# An inexact row of low priority had the next live window recounted

**Found by** a reading of the code, and never seen on real processes.

**Cause.** The recount coordinator kept one flag for each shard, which any inexact row set and the next live `window` record cleared. Results of low priority share that partition.
The search for damaged recounts cleared its flag at any `window` record. One of low priority among a live result's rows could so hide that the result was an estimate.

**Fix.** Both keep the flag for each query (`EstimatedRows`).

**Cost.** The coordinator now looks at the bases of every block, also after the first that has an estimate. It always did so for an exact result.

**Test.** `EstimatedRowsTest`.
