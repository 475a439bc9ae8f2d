# An audit of the promises

The engine was read for ways to get a wrong answer, a repeat, a gap or a crash, by someone who had
not written it, and then broken with [`./weir faults`](fault-harness.md). The last engine commit is
`4b25883`. The long runs are of the one before, `b1ee1e4`, which differs only in how a publisher
judges lateness. Every run that reached a verdict is listed.

## Runs

| Engine | Profile, seed | `--scale`, `--cpus` | Faults | Windows | Shed | Verdict |
|---|---|---|--:|--:|--:|---|
| `4b25883` | mixed 4 | 0.005, 0.13 | 25 | 27 | | Promises held. **Missed** the goal of shedding: no whole window came at the burst's rate |
| `4b25883` | brokers 2 | 0.005, 0.4 | 8 | 20 | | Held |
| `4b25883` | clocks 3, after the judge was tightened | 0.001, 0.1 | 20 | 33 | | Held, on an idler machine. That does not explain clocks 2 |
| `4b25883` | clocks 2 | 0.001, 0.1 | 14 | 32 | | **Failed**: one unmarked result reached the client 62 ms late, and this profile excuses none |
| `b1ee1e4` | nodes 4, 5 | 0.005, 0.15 | 88 | 186 | 80%, 74% | Promises held. **Missed** 99% on time: 175 of 177 |
| `b1ee1e4` | mixed 3 | 0.005, 0.13 | 113 | 90 | 88% | Held |
| `b1ee1e4` | outages 2 | 0.001, 0.08 | 8 | 68 | | Held |
| `85c6180` | nodes 3 | 0.005, 0.16 | 57 | 139 | 53% | **Failed**: findings 8 and 9; 102 of 134 on time; see below |
| `85c6180` | mixed 2 | 0.005, 0.14 | 143 | 120 | 69% | Promises held; one fault did not fire |
| earlier | nodes 1, 2 | 0.005, 0.12 and 0.16 | 33 | 65 | 93%, 64% | Held; 59 of 59 on time |
| earlier | brokers 1 | 0.005, 0.4 | 15 | 36 | | Held |
| earlier | mixed 1 | 0.002, 0.06 | 69 | 46 | 98% | Held |
| earlier | stock 1, with taps and breakdowns | 0.002, 0.08 | 55 | 47 | 99% | Promises held; one fault did not fire |
| earlier | idle 1 | 0.001, 0.15 | 25 | 36 | | Held |
| earlier | clocks 1 | 0.001, 0.1 | 15 | 27 | | Values held; finding 7 |
| earlier | outages 1 | 0.001, 0.05 | 8 | 65 | | Held |
| `d6ed631` | soak 1 | 0.001, 0.06 | 0 | 186 | | Held |

During nodes 3 and mixed 2 the virtual machine that ran everything was itself suspended four times, for 20 s to
3 minutes. That accounts for all but two of the late windows in nodes 3, and for one node that gave up on
reaching Kafka as it started. It was also the only fault that got a result past the late mark.

## Promises

The figures are for the seven runs at scale 0.005 with at least half of a burst shed, before
`4b25883`: 434 faults over 600 windows. Of those, 201 faults and 276 windows were on `b1ee1e4`.

| Promise | Checked by | Result |
|---|---|---|
| The exact value is inside the bound at the stated rate; exact is never wrong | `verify`'s audit, against a census by a stock consumer | 51,405 of 51,405 finite bounds held. No exact answer was wrong in any run |
| An acknowledged event is saved | Offset and checksum of all that the generator saw acknowledged | 848 million found, none lost |
| Replay reproduces a result digit for digit | Bytes compared with what a live client got | 600 of 600 |
| One final result, never revised or repeated | The live client, and a second read at the end | 600 of 600 |
| By the deadline, or marked late | The log's stamps, and the client's clock | Broken once (finding 9). Of 162 late windows, 9 more were delayed unmarked inside the commit, which the contract allows, and 3 on the way to the client |
| Lost input or a missed target widens the bound and flags it | Flags against widths and counts; the truth taken before a deletion | Held; 97 windows missed input |
| A node that returns, with any disk, catches up before it answers | Its gateway polled from the moment that it starts | 114 of 114 first answers were current |
| A backlog never makes the live window late | Two-minute outages | The first live window was on time in both, on `b1ee1e4` |
| Nodes' clocks do not matter | Jumps of 3 to 8 s | No value was wrong. Brokers' clocks moved in the same runs, so the cost in time was not isolated |
| SIGTERM hands work over; a new node gets work | Rolling restart; scaling | No window late or missing input, of 11 |
| With no fault, no rebalance, nothing late, flat memory | 30 minutes of flapping load | None, slowest 1.05 s, 20 MB of live heap throughout. Not repeated on the last commit, or above scale 0.001 |

Outside those runs: all 23 single broker faults cost at most one window each, and the promises held on a
stock Kafka, which was not repeated on the last commit.

## Findings

| | Found by | What | Outcome |
|---|---|---|---|
| 1 | Reading | An append that stalls between its stamp and the log's end beats the idle proof, so an exact count is short | Fixed with a barrier. Never provoked in a run |
| 2 | Reading | A null or damaged record among the partials stops a shard for good | Fixed; the runs now write such records |
| 3 | Reading | A node with no probe back within 100 ms keeps its own clock | Fixed |
| 4 | Reading | A merger cut off from the partials believes that it has them all | Fixed |
| 5 | Outages 1 | On slow brokers the two seats fenced each other 13 times in 50 s | Fixed: the truce doubles |
| 6 | Outages 1 | A backlog drains very slowly on a node with no spare CPU | Stays, as a [limit](../docs/faults.md#limits) |
| 7 | Clocks 1 | With one broker's clock fast, `verify` fails results that were on time | Gone with the fix for 9 |
| 8 | Nodes 3 | A cold node that joined just before a close was handed a partition, and the window missed input | Fixed: the old owner sees the window out. None in 88 faults since |
| 9 | Nodes 3 | A suspended machine's monotonic clock stands still, so a result written 21 s after its deadline was unmarked | Fixed: the log's stamp counts too. The harness cannot suspend a machine, so the fix is not tested against one |

## Not checked

Real machines and real networks; cgroup quotas; more than 2 shards or 12 partitions; unclean leader
elections; damage to a broker's files; the gateway's streams and totals under faults; TLS. At peak
the generator sometimes fell behind on the shared cores and caught up later, so windows held
uneven numbers of events.
