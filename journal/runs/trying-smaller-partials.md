# An independent test of smaller partials, two replicas and reordered rows

**It found no bug in `8e727a1e4`, in about half an hour.** Its rigs shared four cores, so it says nothing about time. It came before the changes to lending, slow mergers and even links.

| Tried | Outcome |
|---|---|
| Names with leading zeros, 1 to 21 digits, hex, UUIDs, signs, Unicode digits and control bytes; extreme values; all five codecs | 1.77 million exact values, read by librdkafka, equalled its own truth. None of 43,000 other bounds missed. Six replays matched |
| The partials' follower frozen and then their leader, in five rounds, some with nodes killed or a broker wiped | All 74 windows came once, all 10,810 bounds held, and the bill was exact. Replay matched 296 of 296 |
| A crash that cut the partials' file back, as a power cut would, with the merger killed or frozen and unread input deleted | Lost partials were read again, and windows with lost input were flagged |
| An upgrade from `62c35477`, raised shards, a save and a removal | No window was lost or repeated |

## Leads that nobody has followed

1. A deposed leader of partials that is alone in sync can now accept writes, which `ShardConsumer` assumes it cannot. One split did not show it. Try a node that starts after the in-sync set has shrunk.
2. On starved cores, new nodes published nothing for one to two minutes, with healthy brokers. They logged "Too few brokers answer to be sure who leads".
3. `weir apply` once exited with "Cannot reach Kafka" while one of three brokers was frozen.
4. Under `--exact`, one window with deleted input held live results up for 43 s.
5. Not tried: a move, `doctor`, racks, a cluster that refuses two replicas, lost partials together with a lost tail of the input, and the new cells under heavy sampling.

From other work on the same build:

6. [One run's replay failed](../decisions/two-replicas-for-partials.md#runs) in every window that had events, and did not again. A harness and nodes of two builds of the cells' encoding would do that, but nothing shows that it was so.
7. The controller's death just after a close cost about 13 s in all three runs, one of them on the earlier build.
8. `weir apply` without `--force` once ran out of a heap of 256 MB while it tried a large old table. [Since fixed](../bugs/tables/command-outgrew-its-heap.md).
