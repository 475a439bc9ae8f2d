# What did independent tests find in 0.3.0, and in its fixes?

Five independent tests ran real processes on three to five busy cores each. Three ran on `62c35477`, and two on the first fixes, at `93bcd7e1e`. Each find repeated, and held with its trigger left out.
The cores were too full to judge deadlines. No test delayed or dropped packets, since the kernel refused `netem`.

## On `62c35477`

| Part | Finds | Now |
|---|---|---|
| The core, on three brokers | `unique` was exact over input that a broker had lost. A slow link left a total open for good. A low-priority write made pacing 39 s late | [Fixed](../bugs/low-priority/exact-over-lost-input.md) |
| Clients and formats | [`--start earliest` with an old history](../bugs/time/earliest-with-an-old-history.md), [Debezium's mark under `each`](../bugs/formats/each-sums-an-unsent-array.md), `safe` while a peer caught up, late JSON after a change to Avro, two overspends of [the bot](../bugs/gateway/example-bot.md), [small segments](../bugs/publishing/segments-smaller-than-a-batch.md), `clipped` in CSV, and a proxy's 404 | Fixed |
| The operator's tools | [A node frozen through a restore](../bugs/moves/frozen-node-through-restore.md), [doubts that could not be read](../bugs/kafka/published-before-reading-doubts.md), both exports after a restore, [stragglers that no result shows](../bugs/bills/stragglers-that-no-result-shows.md), in a bill and in a copy, [a fast clock in `accept`](../bugs/bills/accepted-by-a-fast-clock.md), and a reused schema id after a load | Fixed |

The test of the core checked a record of 17.5 million events under faults, with `each`, `unique`, low priority, ids on disk and producers' timestamps. Apart from its finds, no result was wrong, lost or repeated.
It did not judge P3, P14, P20, P22, P23, P25 to P27, P29, P30, P33 or P51, and looked only for gross errors in P7, P8, P46 and P195.

## On the fixes

| Find | Caused by a fix | Now |
|---|---|---|
| Across the upgrade, invalid records were set against items | Yes | [Fixed](../bugs/bills/long-records-pass-tolerance.md) |
| A change of windows ended a dead source's silence | Not known | [Fixed](../bugs/gateway/silence-by-offsets.md) |
| Late events after `each` is removed, or the key's layout changes | No | [Fixed](../bugs/jobs/versions-that-read-otherwise.md) |
| A mirror's batch spans the cut, or its records repeat | Yes | [Both](../bugs/moves/mirror-batch-across-the-cut.md) are [fixed](../bugs/moves/mirror-matched-too-early.md) |
| `BST` was read as UTC | No | [Fixed](../bugs/sql/zone-names-that-are-shared.md) |
| The bot ignored `lateness` | No | [Fixed](../bugs/gateway/example-bot.md) |
| A row kept a cached spend when its other spelling's row went | Yes | [Fixed](../bugs/gateway/budget-rows-differ-from-a-join.md) |
| A budget lacks a partly composed name | No | [Fixed](../bugs/gateway/budget-rows-differ-from-a-join.md) |
| An export by step refuses its own topic after a restore | Yes | It stays: the copy may be older than the exported steps. The changelog says to use a new topic |

No limited token saw another group in 152 requests. An upgrade from format 6 with eight kinds of query was exact, and copies from both releases loaded.

**No independent test has tried** the bounds on slowness, the changes to memory, the fixes of `unique` and low priority, the limits that became flags, the dashboard, or the fixes in the table above.

## The outside cases

The 49 cases of wrong exact answers and false `safe`s ran once at about `ef43394de`, on busy cores. 48 held. `plain-use/sampling_stops_every_campaign` could not judge, since nothing was sampled. It held once on its own fix, and could not judge three more times.
With each trigger left out, all 49 held, at `624913184`.
The outside script `history/record` gives tokens to a peer over plain HTTP, which is now refused.

## Leads that nobody has tried

These were read from the code. Those about [later versions](../bugs/jobs/versions-that-read-otherwise.md#found-by-a-reading-of-this-fix), [an Avro union](../bugs/formats/each-through-a-union.md) and [a refused history](../bugs/gateway/lost-history-lacked-rows.md) have since been fixed.

- Exact windows of format 6 are not marked unverified for aborted transactions, Debezium's mark under `each`, ids in headers, or a backfill in the repeated hour.
- Each budget has a follower of its own, and with 28 of them results stalled on full cores.
- A budget's row stayed unsafe for 80 s after its bootstrap broker died, once.
- Two `accept`s of parts of one doubt may undo each other. A killed load that is followed by an older copy may leave the time between them lost.
- A power cut of all brokers inside a transaction of `unique`, and a full disk under its ids.
