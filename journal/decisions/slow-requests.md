# When may a client give a request up?

Status: current.

**Problem.** Weir's clients gave every request 1.5 s (5 s for followers), so that a frozen broker is left within a deadline. Kafka's client then drops the connection and asks again.
A write is appended a second time, and a fetch starts from its first byte. So 15 s of slow links could [stop a job for good](../bugs/kafka/resent-because-slow.md).

| Option | What was seen | Verdict |
|---|---|---|
| Longer timeouts | An independent test gave nodes 5 s, the most that they accept. `resent_partials` was on time again after 26 s, and `resent_plans` after 36 s with its link still full. One run each | It only moves the threshold, and delays every failover |
| Idempotent producers | The same test, with no resent plans: only the fault's two windows were late, in two runs | It ends copies in the log, but the bytes are still sent again, and fetches gain nothing. It would also bring back sequence numbers, which [stalled all partials after a power cut](whole-input.md). Not tried here |
| A producer of our own on `BrokerClient` | Not built | It would have to repeat batching, metadata and transactions |
| TCP keepalive as the sign of a dead connection | Not built | It says nothing while data is unacknowledged, or of a frozen process |
| **Keep the short timeouts, and extend a request while there is evidence that it is only slow** | No copies in either case, and the first window after the fault was on time | Chosen |

**How.** `PatientSelector` already stood between each client and its sockets. It now notes every byte that any broker sends the process. From a second before a request's timeout,
`SlowRequests` has the process's probe ask that broker for anything, and another broker who leads. The request is kept, through the field by which Kafka allows for throttling, unless:

1. the broker has sent this process nothing for the usual timeout. So a frozen broker or a dead link is left as soon as before;
2. another broker no longer lists it, or names a newer leader of a partition in the request;
3. this one connection has brought nothing for 15 s, or [for 4 s while no other is late](../bugs/kafka/slow-commit-given-up.md).

The waits of 1 and 3 double, up to three times, whenever they run out. With no evidence either way, the old behaviour stands.

A producer also tells the broker when to time a write out, and uses the same setting. So its requests are given four minutes there (`SlowRequestHooks`).

**A wrong guess.** The plan was sent again to put a waiting write into its partition, since Kafka drops a silent follower only from those. It was sent on the heartbeats' connection, which a broker serves in order.
So it could arrive only once the heartbeat had timed out and both were resent. With no resends it would have woken nothing. Plans now have a connection of their own, so a stalled plan holds nothing up, and no waking is needed.
Each shard's heartbeats have one too, so that all shards' partials lose a silent follower together.

**Costs.**

- A connection that a firewall drops in silence, while the broker's others work, is given up after 4 to 15 s and not 1.5 s.
- A replica has three more clients: for heartbeats, for the ledger, and for plans once it leads.
- A client with a late answer asks two small questions twice a second.
- More of Kafka's private fields are used. If a new client renames one, no producer can be made, and every test says so.

**Left as they were.** Admin clients, the group's member and the shared producer for small records, which gives up after 3 s. The brokers of `weir kafka` still give their own followers' fetches 1.5 s.
