# A window saw a stale row of a table, on the word of a deposed leader (P59)

**How it showed.** [The check of promises](promises-check.md#the-run-at-f5008537), `sources-and-table` with seed 2901. While a broker was split from the others, but not from nodes, one window gave a campaign's spend to its old owner.
Nothing was flagged, and the recount agreed, since a settled pane never changes.

**Cause.** A pane is settled once the copy has reached the ends that the table's topic had at some time. Those came from an admin client. It asks any broker who leads, remembers the answer, and asks again only
after an error. A deposed leader gives no error, only its old end, which the copy had long reached. So every look renewed the copy's freshness. The same broker was also believed that the topic had no further
partitions, or did not exist, and its old end could pass for a topic that had lost records.

## The rule

A look at the ends must cover every record that was acknowledged before it began, or give no answer (`TopicEndsProbe`).

1. Every in-sync replica gives the same topic id, partitions, leaders and leader epochs, when asked after the look began. A successor is one of them, so there was none by then.
   If that makes fewer than two brokers, as for a topic that is absent, all brokers must agree.
2. Each leader gives its log's end in that epoch, so one that has stepped down since is refused.
3. Its high watermark reaches that end. Otherwise a change written with `acks=1` would be hidden for as long as a follower lags.

With no answer no pane is settled, which was already handled: readers wait, then windows are flagged and recounted. A change of leader after the look cannot hurt, since the copy must still reach those offsets.

| Option, weighed on paper | Why not |
|---|---|
| Write a record, as `ProvenEnd` does | The topic is the user's |
| Refuse an epoch older than the latest heard of, as for cuts | It is wrong until the news arrives, and a settled pane cannot be mended |
| Let any one follower vouch, as [a gateway](bug-deposed-leader.md) does | That follower may be cut off with the leader. A gateway's error passes, and this one would be billed |
| Call the input's [proof for an idle partition](window-clock.md) | It is bound to a reader's cursors, and says nothing of partitions that were added or a topic that is absent |
| **The same argument for a whole topic, on the same `OffsetRequests`** | Chosen |

**Being right was not enough.** Kafka's consumer also stays with a deposed leader, so the copy would have waited out the split, and held up every query. It is now opened again, at the proven leaders, when they change,
and never reads from a follower. A node that cannot read back its own step of the history connects again too.

**Cost.** A frozen follower of the table's topic now holds up settling until Kafka drops it, as it holds up writes. Panes are settled 0.9 of a pane ahead, so with 10 s windows that is mostly hidden.
With windows of a second or two it flags some. The questions use the connections that a node already keeps for probes.

## Others that ask for an end

| Who | An old end would have | Now |
|---|---|---|
| `weir query` | Left out events, or partitions, as exact | `CurrentLogEnds` refuses an admin client whose ends fall short of the probe's |
| A bill's search for late events | Found too few | The same. The bill then says that it could not search |
| The search for stragglers with `recounts: off` | Found too few | The same |
| `weir check` and `weir query`, for a table's rows | Shown old rows | They share the copier |
| Readers and recounts of the input, and those who conclude that a decision or a version is absent | | They had proofs already |
| Readers of a table's history | Only waited | |

**What is left.** If all the in-sync replicas are cut off from the controller together, and Kafka elects one that was out of sync, they agree on the old leader. Such an election loses acknowledged records anyway.

## Tests

`TopicEndsProbeTest` has three stub brokers, each with its own belief: a deposed leader, alone or with a follower; a paused one; one replaced between two questions; a lagging follower; a new partition; a false absence.
`CurrentLogEndsIT` has an admin client that still gets an old end.
