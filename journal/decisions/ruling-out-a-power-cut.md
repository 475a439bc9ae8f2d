# When must a writer search for a torn commit?

Status: current.

**Problem.** A power cut can leave [a commit in only some partitions](../bugs/publishing/power-cut-transactions.md), so a writer looked for one after any lost connection.
The search opens about ten consumers. A broker's death loses a connection, so both replicas of every shard searched at once, while all results were overdue.
With 24 shards that filled five cores for two seconds, and every claim waited for it.

| Option | Verdict |
|---|---|
| Search with one client | Not built. It would still cost some thirty round trips on the path of each claim |
| Search after the claim | A writer that has published on top of a torn commit cannot complete it |
| Skip it if the ledger's leader epoch rose by one | A cluster that restarts can show the same |
| Skip it if the process has heard from some broker throughout | On a large cluster, a shard's three brokers can lose power alone |
| **Skip it if the coordinator, and an in-sync replica of each partition, have run throughout** | Chosen |

**Why that is enough.** A coordinator writes markers only once its decision is on all its in-sync replicas. So a commit is torn only if the coordinator has since lost acknowledged records, or a partition has.
A broker that has not restarted has lost none, unless it was out of sync.

**How.** Each survey pings the partitions' in-sync replicas over the process's probe client, and keeps the numbers of those connections (`ProbeConnection`). After a lost connection, the next survey compares (`ReplicasSeen`). It still searches if

- the coordinator's connection is new, or no replica of some partition has the same one and was in sync both times;
- another writer has touched the ledger, as a change of job does, since its coordinator is elsewhere;
- the survey had to mend anything, or the last is over 30 s old; or
- there is only one replica, or the writer has just started.

**What it cannot see.** The transaction log's own in-sync set, which a client may not describe. An operator who forces an unclean election there, of a broker that is in sync for the ledger, could tear a commit unseen until the next search.

**Cost.** Three more small requests for each replica every 4 s, on connections that the process shares. [The runs](../runs/a-dead-broker.md) have the gain.
