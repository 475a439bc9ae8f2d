# What did independent tests find at the limits?

Three tests ran on `d2e01027d`, and two on the fixes that followed, on three to twelve busy cores each. None could judge deadlines. Each find has a file under [bugs](../bugs/README.md), and those that are left are [listed](../bugs/open.md).

| Part | Finds | What held |
|---|---|---|
| The core, with a record of 33 million events checked against the promises | Lost spilled partials stalled a shard, and a small merger then ran out of memory | 8 million exact rows, 426 replays and nine bills, through kills, splits and 11 power cuts |
| Clients and connectors | Eight wrong answers: two of reused schema ids in tables, three of late events after a change, and three in Protobuf or Avro. One bound was too wide | No false `safe` in 70,968 budget rows under 20 faults, and no leak in 665 answers to limited tokens |
| The operator's tools | Three wrong answers: a table's topic that was cut back, a load onto a restored Kafka, and a move to another registry. Lanes that fell behind, and a declined replay | Upgrades from `62c35477` and `cf026fb1` under faults, ids on a full disk, and five moves |
| The core's fixes, at `7f40da129` | Added partitions that were never placed, and partitions that were renumbered | 0.16% of 986,000 extrapolated rows missed on spend. Bills were exact through 14 faults with overlapping help |
| The other fixes, at `a61340773` | Four wrong answers: two in tables that were cut back, one in a table that changed registry, and late events whose time had moved. A slow registry cost live input, and a replay lost its codec | Eight loads, 27 of 28 cases of formats, and lanes through kills and replay |

The first did not judge P14, P20, P25, P28 to P30, streams or composed windows, and looked only for gross errors in P7 and P8. **No independent test has tried the fixes made after `a61340773`.**

## Leads that nobody has tried

- `TransactionalId.ask` reads the disconnects before it pings, so a pause across a power cut there could skip the search for a torn commit.
- A lone silent connection is now given up after 4 s, which could resend a slow write. The outside cases on delay were not run again.
- A node that starts while the identity provider answers 200 with HTML exits, seen once. So, by reading, does one whose brokers cannot fetch the provider's keys.
- `SilenceWatch` uses an announced version's limits before that version holds.
- A lane's window with both a doubt and stragglers may lose its bound at a takeover, once its input and recount have expired (`LaneMender.kindOf`).
- A save seems not to warn of rollups that it could not read (`RollupFile.add`).
- After a move, a refused bill said "up to 700" late events for 500, and advised the `--from` that had been given.
- A gateway's resident memory reached 1.2 GB with a heap of 30 MB, probably in mapped files.
- **These could be wrong answers.** If a key has moved between partitions and its later record has expired, a reread after a cut-back may bring back its older value (`isReplacedUnread`).
  And [`MovedFields`](../bugs/jobs/versions-that-read-otherwise.md) may miss a switch to another declared time, a rename with a new type, or a moved time with narrower limits or other rows in its `WHERE`.
