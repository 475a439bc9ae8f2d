# A brief delay fed itself, since slow requests were sent again

Found by an independent test, in the outside cases `collapse/resent_partials` and `collapse/resent_plans`.

**How it showed.** After 15 s of slow links or slow replication, results came a minute late or never, with the cores half idle. One partial was in the log 35 times. All 18 nodes gave their fetch up every 5 s, and the two mergers fenced each other.

| Cause | Fix |
|---|---|
| Producers gave a write up after 1.5 s, though the leader had appended it, and tried for ever | [A slow request is kept](../../decisions/slow-requests.md). `ProducerKind` names the kinds of producer |
| Followers gave a fetch up after 5 s, and mergers after 1.5 s, while it was still coming | The same, for every `TopicReader` |
| A heartbeat that waited 0.9 s had the whole plan sent again, on its own connection | No plan is sent twice. Plans have their own producer, each is saved before the next is sent, and they are half a window apart |
| A follower read every stale plan | One that is two windows behind begins again at the last |
| The ledger was read in the same fetches as megabytes of partials, so claims timed out | It has its own consumer |

**Cost.** See the decision.

**Tests.** `ProducerKindsIT` has each kind meet slow replication, a frozen leader and a power cut. Also `SlowRequestsTest`, `PlanSenderTest` and `ShardConsumerTest`. [The runs](../../runs/after-a-slowdown.md) have the cases.
