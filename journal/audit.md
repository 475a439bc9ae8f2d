# An audit of the promises

Someone who had not written the engine listed what the README and `docs/` promise, read the code for
ways to get a wrong answer, a repeat, a gap or a crash, and then broke it with
[`./weir faults`](fault-harness.md). The harness had no client of the gateways, so the auditor added
one: it resumes one stream on each node in turn, and asks each for `latest` and for totals.

The last engine commit is `0e2ec77`. The long runs are of `182db53` and `0807fac`. Between those, a
lock moved and nodes got huge pages; after them came findings 12 and 13 and one constant of the
governor. Several clusters shared one virtual machine, which lost 0 to 2% of its CPU time.

## Runs

*CPUs* is what a node was told, and what it used by the kernel's count in the windows of a burst.
Nothing enforced it.

| Engine | Profile, seed | `--scale` | CPUs | Faults | Windows | Shed | Verdict |
|---|---|--:|---|--:|--:|--:|---|
| `182db53` | nodes 31 | 0.005 | 0.14, 0.16 | 70 | 139 | 92% | Held |
| `0807fac` | nodes 32 | 0.005 | 0.14, 0.15 | 72 | 135 | 88% | Held |
| `182db53` | mixed 33 | 0.005 | 0.12, 0.19 | 210 | 134 | 95% | **Failed**: finding 13 |
| `0807fac` | mixed 34, two shards | 0.005 | 0.13, 0.20 | 221 | 131 | 92% | Held |
| `182db53` | taps 37 | 0.005 | 0.1, 0.14 | 30 | 46 | 97% | Held |
| `182db53` | brokers 38 | 0.005 | 0.4 | 32 | 65 | | Held |
| `182db53` | stock 39, with a breakdown | 0.002 | 0.08, 0.13 | 61 | 49 | 94% | **Failed**: finding 14 |
| `0807fac` | outages 40 | 0.001 | 0.08 | 8 | 74 | | **Failed**: finding 15 |
| `0807fac` | idle 36 | 0.001 | 0.15 | 30 | 36 | | Held |
| `182db53` | soak 35 | 0.001 | 0.06 | 0 | | | **Failed**, and stopped after 8 minutes: see below |
| `182db53` | soak 35, again | 0.001 | 0.06 | 0 | 186 | | Held |
| `182db53` | mixed 33, `--only SPLIT` | 0.001 | 0.06, 0.09 | 54 | 72 | 95% | **Failed**, as it was meant to: finding 13 |
| `0e2ec77` | the same | 0.001 | 0.06, 0.10 | 58 | 79 | 86% | Held |
| `0e2ec77` | clocks 2 | 0.001 | 0.1 | 25 | 41 | | Held |
| `0e2ec77` | nodes 41 | 0.005 | 0.14, 0.16 | 12 | 24 | 92% | Held |
| `0e2ec77` | mixed 42, with taps | 0.005 | 0.13, 0.19 | 34 | 25 | 92% | Held |

After its warm-up the first soak had 5 late windows, 2 that missed input and several rebalances, all
within two minutes. The test suite was then running on one of its three cores. That is the likely cause, and it
is not proved; the second soak had the same seed and those cores to itself.

In the four runs that failed and reached a verdict, the README's four promises held.

## Promises

Figures are for the first five runs unless another is named: 603 faults over 585 windows.

| Promise | Checked by | Result |
|---|---|---|
| The exact value is inside the bound at the stated rate, and so is every unlisted group's; exact is never wrong | `verify`'s audit, against a census by a stock consumer | 60,798 of 60,798 finite bounds held; with a breakdown, 47,320 of 47,375. No exact answer was wrong in any run |
| An acknowledged event is saved | Offset and checksum of all that the generator saw acknowledged | 977 million found, none lost |
| Replay reproduces a result digit for digit | Bytes compared with what a live client got | 585 of 585 |
| Each window, even an empty one, has one final result, visible all at once | The live client, and a second read at the end | 585 of 585; 36 of 36 with silent input |
| By the deadline, or marked late | The log's stamps, and the client's clock | Of 101 late windows, 2 were delayed unmarked inside the commit, as the docs allow. In other runs 2 more were, and 3 on the way to the client |
| Lost input or a missed target widens the bound and flags it; `events` is the log's count | Flags against widths and counts; the truth taken before a deletion | Held; 82 windows missed input |
| When one node dies or freezes, 99% of windows are on time | The client's clock, in nodes 31 and 32 | 267 of 267, over 142 faults |
| It leaves at most one window missing input, and none that closes 3 s later | The same | 142 of 142 |
| One broker's fault costs at most one window | Brokers 38 | 32 of 32 |
| A node that returns, with any disk, catches up before it answers | Its gateway polled from the moment that it starts | 159 of 159 first answers were current |
| A stream resumes on any gateway with no gap or repeat, has the topic's rows, and serves a late commit as late | One stream, compared with the topic | 585 of 585 windows, over 575 connections |
| A gateway five seconds behind refuses | `latest`, against what the topic's client had | **Broken** in 3 of 4,296 answers (finding 13). None of 1,381 since the fix |
| Totals hold the exact sum, and gateways agree | The last minute's totals, against the census | 1,299 exact, and 64,341 of 64,341 bounds. Ratios were not checked |
| A tap that fails changes no answer | Taps 37, by all of the above | Held |
| Nodes' clocks do not matter | Clocks 2: jumps of 3 to 8 s | No value was wrong, and no late result unmarked. Brokers' clocks moved too, and 10 windows missed input |
| SIGTERM hands work over; a new node gets work | Outages 40 | A rolling restart left all 9 windows on time and whole. The new node got work, but 3 of those 5 windows were late, just after the blackout |
| A backlog never makes the live window late | Outages 40 | Held after the nodes' outage. **Not** after the blackout: the next two windows took 9.8 and 3.5 s, on cores that three clusters shared |
| The promises hold on a stock Kafka | Stock 39 | Held, but 26 of 49 windows missed input |
| With no fault, no rebalance, nothing late, flat memory | 30 minutes of flapping load | In the second soak: none, slowest 1.02 s, 20 to 22 MB of live heap throughout. Only at scale 0.001 |

## Findings

| | Found by | What | Outcome |
|---|---|---|---|
| 10 | Reading | A new job skipped the window of its launch if that was empty and ended during the start | Fixed, unless it had to wait for its input topic |
| 11 | Reading, then a test | Gates were collected whenever their table grew, which it does at other times in a replay, so sums above 2⁵³ could round differently | Fixed. The first fix left a digest's labels pointing at old gates, which could count an event in the wrong stratum; that was found by reading it, and fixed with a test |
| 12 | Reading | A gateway timed its five seconds by the wall clock, so a clock set back kept it answering | Fixed. Never provoked in a run |
| 13 | Mixed 33 | A leader cut off from the controller was deposed without knowing it, and kept showing its old end. Gateways gave an old window as `latest` for over 10 s | Fixed: they ask the other replicas who leads. On the same schedule of splits, 6 of 611 answers were stale before and 0 of 662 after. A gateway that reaches only that broker still cannot tell |
| 14 | Stock 39 | A broker with an empty disk took four minutes to be in sync, against a limit of two | Fixed, and it was Weir's: [its clock partition had no leader](window-clock.md#a-clock-partition-without-a-leader) |
| 15 | Outages 40 | After the blackout, brokers took over 30 s to start on crowded cores. All four nodes gave up after 15 s and exited, and the harness started them again | Fixed: [a node waits](outages.md) |

Changes to existing tests and to the judge were read too. One limit was loosened, the size of a
digest in `TapTest`, since [its format grew](tap-cost.md). The simulator had stopped checking that a
decision names each partition once, and checks it again.

## The audit before

It ran 686 faults, up to `4b25883`, and made findings 1 to 9. Eight were fixed: an append that stalled
past the idle proof; a damaged partial that stopped a shard; a node that kept its own clock; a cut-off
merger that believed it had every partial; seats that fenced each other by turns; `verify` misled by a
fast broker; a cold node handed a partition just before a close; and an unmarked result from a
suspended machine, whose fix no run has tested. The ninth, a backlog that drains slowly, is a limit.

It left two misses. Single faults of nodes left 175 of 177 windows on time, which led to
[pulses](takeover.md). And in clocks 2 an unmarked result came 62 ms late, which led to the
[wider margin](late-margin.md); the same seed is in the table above.

## Not checked

Here: real machines and networks, for which see [scaling](../docs/scaling.md); cgroup quotas; more than
2 shards or 12 partitions; unclean leader elections; damage to a broker's files; nodes of different
versions together. Tokens, TLS, `history`, breakdown totals and the commands' flags have tests of their
own, but were not used under faults. The check of the gateways was written by the auditor.
