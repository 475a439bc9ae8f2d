# Meeting a burst in time

**Problem.** A burst is five times the load from one moment to the next, and the deadline is 2 s. A
controller that learns of it from late results learns too late, and one that over-corrects rings.

A threshold climbs through each window by design, so an event's own keep probability never settles.
What should settle is the controller's part of it, the budget's block keep times its effort. "Settled"
below means that the slowest reader is within 10% of its final value and stays there.

## 400 readers

`./weir simulate controller`. Each reader has a twentieth of a reference partition's events and a CPU
to match: exact work takes 35% of it between bursts (30% with keys spread), or 70% if undersized. The
plan is 3 s late unless it is lost, which means that none ever arrives. No window was late or
incomplete in any case, and all were exact again by the second window after the one in which the
burst ended, most by the first.

| Load | Worst lag | Settled after | Slowest result | Good |
|---|---|---|---|---|
| 5x at five phases, plan late or lost | 0.26 to 0.45 s | 0.5 s | 290 ms | 100% |
| 5x, decodes four times as dear | 0.31 s | 0.8 s | 100 ms | 100% |
| 5x, keys spread | 0.24 s | 0.6 s | 310 ms | 100% |
| 5x, keys spread, plan lost | 0.77 s | **never** | 880 ms | 100% |
| Flapping | 0.30 s | | 120 ms | 100% |
| 5x, undersized | 0.92 s | **never** | 430 ms | burst degraded |
| 20x | 0.85 s | **never** | 450 ms | burst degraded |
| Flapping, undersized | **1.90 s** | | 590 ms | bursts degraded |

![Budgets and lag](../docs/images/controller.svg)

The misses are of two kinds. Where CPU is what limits the budget, the budget follows the cost of an
event, and that rises at each window's start while reservoirs refill: block keep dips by a quarter for
about two seconds, without overshoot. And an undersized reader lets its lag grow for as long as it
could still recover by the close, because one shed block costs a window its exact counts. With 40
readers and a step just before a close, that lag reached 1.6 s. Both were left as they are.

## Three faults that the simulator found

With 40 readers and keys spread, before and after:

- **Ringing.** When a decode was dearer than the governor's guess of 2.5 scans, it went back to exact
  8 times in a 20 s burst. The guess is there because a cost measured on cold code is too high. Now
  the measured cost is trusted for longer the longer exact code has run, up to 30 s: 1 switch.
- **Lag without a plan.** Each partition then tries to meet the target alone and decodes nearly
  everything, and effort gave way only at a lag of 1.33 s. Now decodes above 15% of events are cut to
  what the CPU can pay for: 0.74 s. The first two attempts cut at any lag, and then at a lag counted
  in CPU time. They took a reservoir's refill for an overload, and with a step just before a close
  cost 0.8% of the answers and then 1.5 s of settling. It now waits until input is 0.48 s old.
- **A backlog that did not end.** See [the simulator](simulator.md).

Two smaller changes came from reading the code: block keep no longer drops at every close, and costs
fade with time as well as with events, since a slow reader took 40 s to forget one.

## Against a central PID on latency

`./weir simulate pid`, 20 readers, 8 windows. Each PID has the best of 24 tunings on this very traffic.
Cells are good answers, worst lag, and switches from exact to sampling.

| Controller | 5x for 40 s | Flapping (11 bursts) | 5x, undersized |
|---|---|---|---|
| Two loops, plan 3 s late | 100%, 0.25 s, 1 | 100%, 0.29 s, 11 | 38%, 0.67 s, 1 |
| PID each 0.1 s, no delay | 100%, 0.49 s, 135 | 100%, 0.46 s, 121 | 38%, 1.11 s, 1 |
| PID each 1 s, no delay | 100%, 0.59 s, 12 | 100%, 0.60 s, 12 | 38%, 1.21 s, 1 |
| PID each 1 s, 3 s late | 75%, 1.09 s, 7 | 75%, 1.90 s, 2 | 13%, 2.69 s, 1; a window incomplete |
| PID each window | 75%, 1.44 s, 1 | 63%, 2.72 s, 2 | 25%, 7.37 s, 2 |

![Two loops and a PID](../docs/images/pid.svg)

A prompt PID did better than expected: it gives the same answers, with twice the lag and 40% more
decodes. But it needs every reader's latency and a broadcast within a second, during the overload.
With 3 s of delay, or with only results to go by, it sheds blocks that it need not, and a quarter of
the answers are lost. The local loop needs no message at all, and was kept.

## The feedback is real

`./weir simulate feedback`. With the peek off, one stratum's prices were made rough at the same mean.
In the next window its decodes rose from 387,000 to 494,000, nearly all its events; its twin's stayed
at 387,000. And as a reader with a breakdown query is given less CPU, all three stages shrink:

| Exact work over CPU | Lag at the close | Blocks opened | Decoded | Bytes in a partial |
|---|---|---|---|---|
| 0.8 | 0.01 s | 100% | 100% | 254,000 |
| 2.2 | 0.00 s | 100% | 12.5% | 307,000 |
| 2.5 | 0.71 s | 95% | 8.3% | 128,000 |
| 6 | 0.31 s | 30% | 2.5% | 41,000 |

Smaller partials are sent more often, so a window's bytes only halve. The latency is the readers' own:
a merger that is slow by itself does not shrink anyone's budget.

## On real processes

`./weir simulate processes`: one broker, one node with `--cpus 0.3`, and 80,000 to 400,000 events/s.

![A real node](../docs/images/controller-processes.svg)

The node was sampling 0.8 s after the step and exact again within 2 s of its end. Its backlog never
passed 0.06 s, and the burst's three windows were on time and 100% good, with 4.6% of the middle one
decoded. Effort dipped to about half as each window began, where a threshold is far below its last
value and that costs nothing.

Both runs that were made **failed** their audit, for another reason. In each, the host's wall clock
jumped half a minute ahead of its monotonic clock, as when a virtual machine is suspended: in the
first run before the step, and in this one 10 s after the burst, where the plot ends. The log's clock
jumped with it, and the node published one window about 30 s late without marking it, before its next
reading of the brokers' clocks took effect.
The publisher now also judges by the log's stamp on its own records ([engine.md](engine.md)); this
study was not run again after that.
