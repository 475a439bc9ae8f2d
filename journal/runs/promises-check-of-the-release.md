# The check of promises at `a4052a290`, with six new scenarios

It was run by someone who wrote none of the code, on a new seed. [The run before](promises-check-of-all-scenarios.md) predates the changes to the close, to help and to quorums.
This one predates the last fixes to moves, regions and exports.

```sh
taskset -c 0-11  lab/promises/check all HEAVY_ONES... --seed 1047 --at-once 3 --keep    # 18, with four cores each
taskset -c 12-23 lab/promises/check all THE_REST...   --seed 1047 --at-once 6 --keep    # with two cores each; the last two had six
lab/promises/check judge FOLDER                                                         # each as it ended
```

**44 of the 47 scenarios were judged** in 33 minutes, at a load average of 220 to 410. Not run, or not finished: `stamped-split`, `broker-clocks`, `power-input`.
So the limits that `power-input` and `broker-clocks` always show are absent here, and not fixed.

The records have 63,906,672 events, 450 faults, 3,420 windows and 2,054 recounts. No result was lost, repeated or revised, and none of P9's 8,139,771 checks of exact values failed.
In the worst scenario 99.46% of all bounds held. Rates were not pooled. Of 89 promises with a verdict, 13 broke.

| Promise | Scenario | What was seen | Cause |
|---|---|---|---|
| P18, P161 | `arrival`, `lost-ledger`, `power`, `power-change`, `power-commits`, `restarts`, `table-split` | 11 of 7,543 checks found a punctual result that was marked late | A [limit](../../docs/concepts/limits.md#delay) on full cores, as before |
| P28 | `slow` | Two of 13 windows were late, and marked, at 700 kbit/s with 3 s of queueing. They came 2.1 and 9.7 s after their close | Open since before `cf026fb1` (AUDIT-10). It is no single sighting: most runs that could judge it have had it |
| P13, P38, P40, P41, P48, P59, P90, P100, P110 | `table-split` | One campaign had no owner in one window, 43 s after the last fault. It was flagged `invalid_input`, and its bill needed `--accept` | Probably starved cores, and the [limit](../../docs/concepts/limits.md#lookup-tables) on changes that nothing can date. Nodes were two minutes behind, and the row changed twice in 3 s just before, on a topic that producers stamp |
| P1 | `arrival`, `power-change` | Three composed queries had no exact result in the two minutes after the faults | Starved cores: each had two, and every window was late. In `arrival` they were full throughout, and readers sampled at 300 events a second. Recounts were exact |
| P41 | `split-arrival` | One of three recounts that were asked for during a split was refused: "cannot be read on from offset -1" | Not traced. It printed nothing, and the cores were full. A recount that covered the same time was exact afterwards |

## Found beside the verdicts

- **Kafka showed six aborted receipts to a `read_committed` consumer,** in `split-arrival`. [That fault](../bugs/kafka/aborted-on-a-follower.md) could also get aborted input billed, and is open as ABORT-1.
  The judge failed on those records. It now passes over them and counts them, and still objects to an aborted row.
- **A window of 19,746 groups kept 6,209 rows and said `too_many_groups`,** in the first run of `cut-short`. Its topic had just been limited to batches of 20 kB, and two slow writes failed.
  `cf026fb1` halves such a result too. It was flagged and recounted, but P159 says otherwise, and the judge applies that only from 40,000 groups.
- **`many-groups` broke nothing, but does not count,** since it demands a recount. Through all its faults, no window needed one. The scenario was left as it is.

## The new scenarios

None broke a promise.

| Scenario | What it showed |
|---|---|
| `receipts` | Two publishers of long results were killed at their commit marker, and one inside its write |
| `cut-short` | Four writes were stopped part-way, aborted and written again whole |
| `long-exact` | Under `--exact`, readers and mergers froze or died over six closes, and every window was exact |
| `long-close` | Readers, and the leaders of input, partials and results, and the controller, froze at a close. No window missed input |
| `jury` | Three of seven brokers were split off three times, while the input grew and nodes restarted |
| `copies` | 53,307 copies, 122 alerts, 37,228 rows of budgets and 17 steps of an export were held to the truth. The judge caught all five doctored records |

`receipts` and `cut-short` ran again with more cores, since on two their faults missed: results were late before they were written. Both runs are counted.
`cut-short` also needed batches of 40 kB and `RUNS=/dev/shm`. A try with 20 kB on a disk took 6 s for each write, and was stopped.

## Not judged

**Time was again barely judged.** In all, 2,623 windows were late. P14 had 78 checks, P25 31, P26 27 and P27 8, and all held. P29 had none. `burst`, which allows no excuse, held.

No scenario has `each`, copies in doubt, `weir topics`, a move, regions, or a budget with a followed table or a day. Nor has any the hundreds of partitions for which a reader's doubts ask about single ones.

## Is any promise weaker than at `cf026fb1`?

No promise was removed. [The earlier findings](promises-check-of-all-scenarios.md#is-any-promise-weaker-than-at-cf026fb1) stand, on upgrades and on P59. P22's new exception is only for `unique`, which is new.

**P25, P26 and P28 have their old words, but the product now keeps them less with many groups.** A shard whose close is slow [waits to be whole](../decisions/the-slowest-reader.md), once in an outage.
Its result is then late, where it might have been on time with input missing. The list of promises says so.

**Next.** Fix ABORT-1, and trace the refused recount and the unknown row. Run all 47 with five quiet cores each, which takes about an hour: two cores doubled a scenario's time, as they did before.
