# An audit of the promises

Someone who had written none of Weir listed what the README and `docs/` promise, read the latest
changes for ways to get a wrong answer, a repeat, a gap or a crash, and then tried to get one: with
[`./weir faults`](fault-harness.md), and from outside with a producer and a checker of their own.

The audited commit is `b4e5615`. On it every promise below held. Before it, the audit found one way
to get wrong answers (finding 16).

## Runs

Each run on `b4e5615` had eight cores to itself, and lost no CPU time to the host. *CPUs* is what a
node was told, and what it used on average by the kernel's count. Nothing enforced it.

| Engine | Profile, seed | `--scale` | CPUs | Faults | Windows | Late | Shed | Verdict |
|---|---|--:|---|--:|--:|--:|--:|---|
| `b4e5615` | nodes 511 | 0.005 | 0.14, 0.18 | 33 | 56 | 0 | 94% | Held |
| `b4e5615` | mixed 512, two shards | 0.005 | 0.13, 0.23 | 85 | 56 | 23 | 96% | Held |
| `b4e5615` | taps 513 | 0.005 | 0.1, 0.16 | 21 | 30 | 2 | 96% | Held |
| `b4e5615` | brokers 514 | 0.005 | 0.4, 0.17 | 13 | 29 | 7 | | Held |
| `b4e5615` | clocks 515 | 0.002 | 0.12, 0.15 | 15 | 28 | 5 | | Held |
| `322de09` | mixed 501, two shards | 0.001 | 0.06, 0.18 | 50 | 38 | 17 | 97% | Held; 3 late ones were unmarked |
| `322de09` | nodes 502 | 0.002 | 0.09, 0.16 | 15 | 38 | 7 | 96% | **Failed**: 29 of 33 windows on time |

The last two ran side by side, on four and five cores, with 11 to 12% stolen. In nodes 502 the four
promises held, but four windows were late in the minute after its first kill, one of them unmarked.
Both clusters were cold, and the restarted node took 35 s to log a line. Starved cores are the likely
cause, and that is not proved.

## Promises

Figures are for the five runs on `b4e5615`: 167 faults over 199 windows.

| Promise | Checked by | Result |
|---|---|---|
| The exact value is inside the bound at the stated rate, and so is every unlisted group's; exact is never wrong | `verify`'s audit, against a census by a stock consumer | 17,252 of 17,252 finite bounds held. No exact answer was wrong |
| An acknowledged event is saved | Offset and checksum of all that the generator saw acknowledged | 297 million found, none lost |
| Replay reproduces a result digit for digit | Bytes compared with what a live client got | 199 of 199 |
| Each window, even an empty one, has one final result, visible all at once | The live client, and a second read at the end | 199 of 199 |
| By the deadline, or marked late | The log's stamps, and the client's clock | Of 37 late windows, **3 had a shard that was delayed unmarked** inside the commit, as the docs allow. They came 2.0 to 3.4 s after the close, each during a broker's fault, and the other shard was marked |
| Lost input or a missed target widens the bound and flags it; `events` is the log's count | Flags against widths and counts | Held; 34 windows missed input |
| When one node dies or freezes, 99% of windows are on time | The client's clock, in nodes 511 | 53 of 53, which is too few to show 99% |
| It leaves at most one window missing input, and none that closes 3 s later | The same | 33 of 33 |
| One broker's fault costs at most one window | Brokers 514 | 13 of 13 |
| A node that returns, with any disk, catches up before it answers | Its gateway polled from the moment that it starts | 37 of 37 first answers were current |
| A stream resumes on any gateway with no gap or repeat, has the topic's rows, and serves a late commit as late | One stream, compared with the topic | 199 of 199 windows, over 197 connections |
| A gateway five seconds behind refuses | `latest`, against what the topic's client had | None of 1,581 answers was stale |
| Totals hold the exact sum, and gateways agree | The last minute's totals, against the census | 2,982 exact, and 6,786 of 6,786 bounds. Ratios were not checked |
| A tap that fails changes no answer | Taps 513, by all of the above | Held |
| Nodes' clocks do not matter | Clocks 515: jumps of 3 to 8 s | No value was wrong, and no late result unmarked. Brokers' clocks moved too, and 7 windows missed input |

## From outside

Stock producers wrote each event's true fields in a record header, so the checker needed no parser
and shares nothing with Weir or `verify`. It compared every row, `unlisted`, `events`, the flags and
the replay with what a live consumer got. Neither program is in the repository.

The input had five codecs, batches of one event, aborted transactions, added partitions, missing and
malformed keys, and 30 kinds of odd or broken event: shuffled fields, escapes, repeated names, nested
decoys, truncation. Tapped producers were shared by three threads, and some of their records were
refused. Nodes were killed, frozen and restarted in six of the 14 runs, on one broker.

- On `b4e5615`, two runs had 30 windows and 13 faults. All 9,393 exact answers were right, 8,158 of
  8,166 finite bounds held, and every replay was the same.
- Of the twelve earlier runs, one failed: finding 16. In two more the consumer, itself just started,
  got its first result 0.1 and 0.4 s late and unmarked; by the log's stamps both were on time.
- With 95,000 groups in a window, a merger listed 44,000, flagged them all, and was 2.6 to 9 s after
  the close, marked late. Bounds and `unlisted` held.
- Once, a kill 6.7 s before a close left that window missing input. The two nodes that were left had
  0.1 CPUs each, and were shedding 97% of their blocks.

## Findings

| | Found by | What | Outcome |
|---|---|---|---|
| 10 | Reading | A new job skipped the window of its launch if that was empty and ended during the start | Fixed, unless it had to wait for its input topic |
| 11 | Reading, then a test | Gates were collected whenever their table grew, which it does at other times in a replay, so sums above 2⁵³ could round differently | Fixed. The first fix left a digest's labels pointing at old gates, which could count an event in the wrong stratum; that was found by reading it, and fixed with a test |
| 12 | Reading | A gateway timed its five seconds by the wall clock, so a clock set back kept it answering | Fixed. Never provoked in a run |
| 13 | Mixed 33 | A leader cut off from the controller was deposed without knowing it, and kept showing its old end. Gateways gave an old window as `latest` for over 10 s | Fixed: they ask the other replicas who leads. On the same schedule of splits, 6 of 611 answers were stale before and 0 of 662 after. A gateway that reaches only that broker still cannot tell |
| 14 | Stock 39 | A broker with an empty disk took four minutes to be in sync, against a limit of two | Fixed, and it was Weir's: [its clock partition had no leader](window-clock.md#a-clock-partition-without-a-leader) |
| 15 | Outages 40 | After the blackout, brokers took over 30 s to start on crowded cores. All four nodes gave up after 15 s and exited, and the harness started them again | Fixed: [a node waits](outages.md) |
| 16 | Reading, then a run | The rewritten tap copied an event after `send`, so an application that reuses its arrays in the callback could change the digest. Replay differed in 5 of 10 windows, and 6 of 33 unflagged bounds missed, which is too few for `verify` to fail | Fixed in `8fd4b9d`, with a test. The same run then had 11 of 11, and 32 of 32 |
| 17 | Other phases of `simulate controller` | Its harder fleets had stepped only in mid-window. At other moments they took 2.6 to 20 s to settle, or lagged 1.7 s | The study now runs them all. [Some still miss](controller.md), and are held to less |

Every change to a test, the judge and `verify` since `d0e6f71` was read. The judge's checks of totals
and streams, and the study on real processes, became stricter. A bound in `GovernorTest` that had been
eased is restored. `MistakesIT` no longer expects a node to exit without Kafka, since it now waits.
The tap's rewrite had dropped two checks, and a page that was reused too early passed `TapTest`. Both
are back.

## The audits before

The second made findings 10 to 15, and its runs are behind the tables in [faults](../docs/faults.md).
*CPUs* used are here those of a burst. [Outages](outages.md) has later runs of stock 39 and outages 40.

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
| `182db53` | soak 35 | 0.001 | 0.06 | 0 | | | **Failed**, and stopped after 8 minutes; the test suite was on one of its cores |
| `182db53` | soak 35, again | 0.001 | 0.06 | 0 | 186 | | Held |
| `182db53` | mixed 33, `--only SPLIT` | 0.001 | 0.06, 0.09 | 54 | 72 | 95% | **Failed**, as it was meant to: finding 13 |
| `0e2ec77` | the same | 0.001 | 0.06, 0.10 | 58 | 79 | 86% | Held |
| `0e2ec77` | clocks 2 | 0.001 | 0.1 | 25 | 41 | | Held |
| `0e2ec77` | nodes 41 | 0.005 | 0.14, 0.16 | 12 | 24 | 92% | Held |
| `0e2ec77` | mixed 42, with taps | 0.005 | 0.13, 0.19 | 34 | 25 | 92% | Held |

In its four runs that failed and reached a verdict, the README's four promises held. Single faults of
nodes left 267 of 267 windows on time in nodes 31 and 32.

The first ran 686 faults, up to `4b25883`, and made findings 1 to 9. Eight were fixed: an append that
stalled past the idle proof; a damaged partial that stopped a shard; a node that kept its own clock; a
cut-off merger that believed it had every partial; seats that fenced each other by turns; `verify`
misled by a fast broker; a cold node handed a partition just before a close; and an unmarked result
from a suspended machine, whose fix no run has tested. The ninth, a backlog that drains slowly, is a
limit. Its two misses led to [pulses](takeover.md) and to the [wider margin](late-margin.md).

## Not checked

On `b4e5615`: the stock, outages, idle and soak profiles. In any audit: real machines and networks, for
which see [scaling](../docs/scaling.md); cgroup quotas; more than 3 shards or 12 partitions; unclean
leader elections; damage to a broker's files; nodes of different versions together, whose partials now
differ in form. Tokens, TLS, `history`, breakdown totals, the tap's interceptor and the commands' flags
have tests of their own, but were not used under faults.
