# A lane that cannot keep up says so

Status: current.

## The problem

One node does all the work of `unique` and `priority: low` (K-25). On the large load it falls behind for good. `weir check` gave no limit, and `weir status` said only "overdue", once the deadline had passed, which may be hours.

## What a lane can do

One node with two cores read and merged the pacing job, with the same sums again as such a query. A broker and `weir firehose pump` shared a third core, on a busy machine with JDK 25.
Each row is one run of 80 to 150 s with 12 partitions and a heap of 4 GB. CPU is that of the lane's threads, from `/proc`.

| Query | Load | Reading, on up to 8 threads | On one thread |
|---|---|---|---|
| `priority: low` | `--rate 1000000`, 6,560 groups | 0.5 µs an event, in all | |
| `unique` | `--rate 300000 --pool 12000`, 6,560 groups | 0.9 µs an event | 0.3 µs an id |
| `priority: low` | `--rate 400000 --campaigns 250000 --scenario zipf,churn,mixed-keys --batch 100 --pool 40000`, 365,000 groups | 0.7 µs an event | 25 µs a row |

So the limits are about 2 million events a second for each core, 2 million ids a second, and 40,000 rows a second. Those for eight cores are computed, and were not run.
The large load's 1.4 million rows need 35 s for each window of 10 s.

The guess was that reading would be the limit. With many groups, nine tenths of the lane's own thread go to adding partials up again for each share of the groups that fits its heap (`RecountAssembler`).
With a heap of 2 GB a window took 30 s, against about 12 s with 4 GB. More partitions make each pass longer.

## The options

| Option | Verdict |
|---|---|
| Spread a lane over nodes | It is what would keep up: shards for the rows, and ids sent to an owner. That is a second main path, and was not built |
| Refuse such a job | The load is not known when a job is applied, and a lane may catch up at night |
| Jump to the newest window once far behind | It would give up windows that could still be exact |
| **Give the limits beforehand, and the pace while it runs** | Chosen |

`weir check --bootstrap` takes the rate from the last minute's offsets, and the groups from 100,000 events (`LaneAdvice`). It said 450,000 groups for a true 360,000.
A lane is losing ground if it has had work for 30 s and three windows, is that far behind, and has lately covered less time than has passed (`LanePace`).
Windows whose input had expired do not count, or a lane that trails the log's start would seem to keep up.

## Past the input's retention

The third load ran for 140 s between two of 20,000 events/s, with `--keep-seconds 40` and a heap of 2 GB. The log warned when the lane was 31 s behind, and `weir status` exited 1.
It fell 152 s behind. Twelve windows then came within 2 s, as `missing_input` with no rows, and every later one was exact.

Five live windows were late in that run, while `weir check` and `weir status` starved the broker's core. So it says nothing of isolation.

## Beside live results (K-41)

The third load ran alone, with a heap of 2 GB, once with the query and once without.

| | Pacing's delay | Longest pause of the collector |
|---|---|---|
| With a lane that was losing ground, 10 windows | 0.6 to 1.4 s, and none late | 0.53 s |
| Without, 3 windows that no build disturbed | 0.5 to 0.8 s | 0.21 s |

So the isolation is not whole. The lane's CPU gives way, but its rows fill the heap that live merging shares. The cause of the delay was not confirmed, and a larger heap may pause for longer.

**Tests.** `LanePaceTest` and `LaneAdviceTest`.
