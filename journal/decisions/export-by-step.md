# How totals by step reach a warehouse

Status: current.

## The problem

`weir export` gave only single windows: 32 million rows a day for 2,000 campaigns. A reader had to choose among result, recount and correction, and bounds that SQL adds up are too wide.

## Options

Only the chosen ones were built.

| Where the totals come from | Why not, or why |
|---|---|
| Add up the rows that the export already reads | A second copy of the rules for unlisted groups, late events, uncertain cuts, stragglers and versions |
| Ask a gateway for `history?step=` | It needs an address and a token, pages by 10,000, and never says which old step has changed |
| Load each step as `weir bill` does | It reads the step again at every look |
| **Follow the job with a gateway's store, and write nothing of the job's** | The API's own code gives each row. It costs a gateway's heap |

| How a change is noticed | Why not, or why |
|---|---|
| Mark steps as records come | Late events, an acceptance and a rollup that another gateway saved each change old steps by a way of their own, and marks die with the process |
| **Compare a digest of what the totals rest on** | One rule, which also serves after a restart. It needs only the quarters' summaries. The last 100 steps are looked at twice a second, and the others about once a minute |

| What is written | Why not, or why |
|---|---|
| Only rows that differ | Fewer records for a quiet tail, but a digest of every row must be held or read back |
| **The whole step, and then a row with its mark** | The topic is all the state. A step with a row after its mark was cut short, and is written again. The last writing says which groups to withdraw |

So a growing hour is written 13 times, where single windows are 360. A store that knows fewer of a step's windows than the mark does leaves it alone, so a loss in Kafka does not erase the warehouse's figure.

## What failed

The mark was first a header of JSON. Every test passed, and then the real sink stopped at the first step: Kafka Connect parses such a header into a map, which Debezium's sink refuses. It is now in Base64.

The first version took a step's totals as one list, as the API does, and so refused the large input below in its heap of 1 GB. It now adds them up a slice at a time, once for the digest and once to write them.
A breakdown that another query narrows still needs the list, and has only its own bounds if that does not fit.

## Tests

`StepSweeperTest` holds every writing to a seeded truth, at steps of 20 s to an hour, through sampled, open and late windows, recounts, corrections and restarts. `ExportIT` kills a real export and tears a step.
`PostgresCheck` samples 30,000 events a second, kills the export and Kafka Connect, and ends with 3,200 exact rows whose sums are those of `weir recount`.

## What it costs

From the command's start to its first step of 1h, three runs each, on a job about two minutes old with one broker and one node. The machine had 5 to 14 times as many busy threads as cores, so trust the CPU.

| Groups | Events | Seconds | CPU s | Peak memory |
|--:|--:|---|---|---|
| 2,000 | 120,000 | 7.1, 7.5, 8.6 | 9.7, 9.8, 10.0 | 0.4 GB |
| 355,314 | 3,000,000 | 31.8, 36.1, 36.7 | 31.6, 31.4, 34.7 | 1.0 to 2.1 GB |

The first row is nearly all the JVM's start, so a group costs about 65 µs. Between writings it takes 0.02 to 0.03 cores. In a second small run all 2,000 rows equalled the API's totals, digit for digit.
The same comparison of the large run was stopped before the API's 36 pages had come. Neither a million groups nor a history of days was tried on real processes.

## Next steps

1. Days in a zone other than UTC. Hours add up to those, with wider bounds until they are exact.
2. Write only the rows that differ, if a large job's five-minute writings are too much for a sink.
3. With no gateway at all, nothing saves past days, so the export holds their sums in memory.
