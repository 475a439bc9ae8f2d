# Readers whose turns slowed near a close left input unread (LENDING-2, J-57)

Found by the check of promises, in `burst-small --seed 3101`.

**How it showed.** With no fault, small nodes left the end of a window unread, which makes its upper bounds useless.

**Causes.** Each turn near a close was traced, in the simulator and on real nodes of 0.08 cores. The real nodes shared crowded cores, so a turn there took about 0.4 s where it was meant to take 0.1.

| Seen in | What happened | Fix |
|---|---|---|
| Both | A reader planned by its mean speed, and so cut the rest of a window into several ranges. Each costs up to two turns, however little it reads | A cursor times its last two turns (`TurnPace`). If under five more fit, and would not read the rest, it passes all of that as one range |
| Real nodes | After the close it read whole batches, or sampled a short range, while the leader's answer on where the window ends waited behind them | Such a cursor waits for the answer |
| The simulator | Adjoining borrowed ranges were read one after another, at three turns each, and each began with no idea of the pace | They share a cursor, which starts from the pace of the helper's own |
| Real nodes | Borrowed ranges that had missed their cutoff took turns from the next two closes | They wait while a window is closing |
| Real nodes | A long scan made the reader take its broker for silent, so it sent a partial at nearly every tick | A cursor that is being scanned for is not silent |

**Result.** In the simulator, two of three readers lose most of their CPU between 1.1 s before a close and 0.2 s after it. These windows missed input:

| CPU left to them | The third reader | Before | With the first, second and fourth fixes | With all |
|---|---|--:|--:|--:|
| A fifth | Lends to them | 6 of 20 | 0 of 20 | Not run |
| A tenth | Lends to them | 18 of 20 | 14 of 20 | 2 of 10 |
| A tenth | Keeps up | 9 of 20 | 5 of 20 | 0 of 10 |

**Made no difference.** Allowing seven turns, applying the rule before the close, and cutting short a sample that had barely begun.

**Cost.** The end of such a window is sampled more thinly. The width was not measured.

**Left.** A close still takes about three turns, so a reader whose turns take over 0.3 s can miss it. Whether these causes explain the unread tails on whole cores (J-58) is not known.

These fixes did not cure KNOWN-11. In its test a link gains 0.3 s of delay just before the close. The reader lends its last ranges at 0.3 and 0.45 s, over that same link, and helpers first fetch some of them at 1.44 s.
Sampling them itself would take two round trips, and saving the partial two more, which is also too late.

**A second attempt** changed one thing at a time, in the simulator. Nothing was kept.

| Change | Closes of 11 that missed input, at a tenth of the CPU | At a twentieth | KNOWN-11's study |
|---|--:|--:|---|
| None | 2 | 10 | Fails |
| Go by the last turn, and not the better of two | 0 | 8 | Not run |
| From 0.35 s after the close, sample all that is left as one range | 0 | 10 | Fails |
| Lend nothing later than 0.15 s after the close | Not run | Not run | Fails |
| Count a reader as starved after 0.15 s | Not run | Not run | Fails |

The first two only move the edge, and let a single pause start a skip in a window that would have been exact. They need a trial of that cost on real nodes.

**A third look** traced the case at 250 ms. All three readers are then short, so no helper has time, and the last partials come at 1.6 s. Only a later cutoff for every job would save it. Nothing was changed.

J-58 did not show on 32 simulated readers with 96 partitions, whose links paused for up to 0.5 s: none of 72 windows missed input.

**Tests.** `SharedBacklogTest.helpersThatLoseMostOfTheirCpuAtACloseLeaveNothingUnread`, which was expected to fail, three in `LendingTest`, and `SlowTurnsTest`.
`SharedBacklogTest.soDoHelpersThatLoseNearlyAllOfIt` is expected to fail.
