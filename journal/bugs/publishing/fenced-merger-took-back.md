# A slow merger took back the shards that it had been fenced from

An independent test saw a starved merger do so four times in 20 s, and three windows were late. It was then repeated in a unit test, and not on real processes.

**Cause.** A node [rested](../../decisions/the-slowest-merger.md) only once it had offered a shard, which takes three slow closes that it finishes itself. A slower node is fenced before that.
If it had published anything since its last claim, it took the shard back between closes, as after a pause.

**Fix.** A node that is fenced from its own share twice within ten windows rests in the same way (`SlowNodeDetector.wasFenced`). Losses within half a window count as one, since one pause loses all of its shards.
A rest after the first loss was rejected: one long collection would leave the lead uneven for 60 windows. Ten is a judgement, and was not measured.

**Cost.** After two pauses in ten windows, a sound node's partners keep its shards for 60 windows. It still takes over from one that fails.

**Tests.** `MergerReplicaTest.aLeaderTakesItsShardBackAfterOnePause…`, `SlowNodeDetectorTest`.
