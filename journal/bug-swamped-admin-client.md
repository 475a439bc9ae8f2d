# A node that merges many shards far from Kafka stops publishing (PUBLISH-21, PUBLISH-22; open)

**How it showed.** A tester of mergers ran 8 shards on one node, 35 ms from a lone broker, at 100 events a second. One window was published, and then nothing. It sets in when shards
times round trip reach about 250 ms. `b3d01f95` stalled there only after a change of the job.

A tester of operations killed the publisher with Kafka 70 ms away. Results stopped for 22 to 29 s, against 2.3 s at `b3d01f95`. Two nodes that started together took the shard from each other,
and results came up to 104 s late. No result was wrong or repeated. Both testers' cores were crowded.

**Cause.** A node has one admin client, which has one request in flight for each broker. Each shard's `PartitionCountWatcher` asks again while its earlier questions are still queued, and
an answer counts only for the window in which it was asked. The surveys of transactional ids, which [mend torn commits](bug-torn-last-commit.md), share that queue, and a claim waits for one.

**Tried.** An admin client for each merger and composer, and one check of torn commits for all callers, took the claim after a kill from 14.8 to 2.8 s. Nodes that started together still
took the shard from each other for 48 s, and with TLS for 87 s. It is not in, since it has not been run beside a frozen broker, on which a new client can hang for 8 s.

**Left to try.** That, with one watcher for each node, whose retries follow the time that answers take; and no claim if a rival has claimed while this one waited.

**Tests,** both expected to fail: `PartitionCountWatcherTest` and `RivalMergersTest`.
