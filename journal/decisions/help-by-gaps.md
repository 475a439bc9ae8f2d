# How does work that its owner will not read get read?

Status: current.

**Problem.** At peak load, most faults of a reader or a broker cost a window its accuracy while other cores were idle. [Rescue](rescue.md) and
[lending](sharing-a-backlog.md) each had records, cursors and rules of their own, and both were open loops: neither noticed a partial that was lost, or spoiled by an overlap.
[Slices](slices.md) had been designed to replace them, on a simulator of its own. This entry is what came of putting that design into the real reader and merger.

**Every figure here is simulated,** with the real `Reader`, `Merger` and planner. [A later entry](losing-a-zone-at-peak.md) has real processes at peak load, and replaces items 1, 3 and 6 of what remains.

## The choice

1. A *gap* is what a window lacks of one partition, with the topic id and leader epoch at which it begins. A *task* asks for a gap. There is one kind of task, one planner and one kind of cursor.
2. The planner learns of gaps from a reader that lends, from the last checkpoints of one that is silent, and **from shards, which say what they still lack**. The last closes the loop, so the first two may be careless.
   That removed the hold on commits, the silent lenders' checkpoints, the pause in lending after an absence, and a new owner's wait near a close.
3. Tasks take turns with a reader's own partitions, in one cursor group, earliest window first. So a helper can lend on, and a window that has just missed its deadline goes first if the live one has time.
4. A dead reader's successor leaves the window to its rescuers, by lending what they already have.
5. **Time that is left over replaces samples.** If a few partials have skipped, and all their offsets fit elsewhere, they are read again in full. What a slow reader still owes at 0.6 s is read by idle ones too.
6. Mergers keep choosing the set of partials that covers most. One that may have a rival is *contested*, and is added only once it is chosen.

## What faults cost

`./weir simulate peak`: six readers that are 60% busy, and a job that gains nothing by sampling. A cell is the worse of the struck window and the next. A time alone means that all was read.

| Fault, and when from the close | Before: -7 s | -1.5 s | -0.1 s | Now: -7 s | -1.5 s | -0.1 s |
|---|--:|--:|--:|--:|--:|--:|
| None; a reader joins | 150 ms | 150 | 150 | 150 | 150 | 150 |
| A reader is killed, or frozen for 20 s | 220 | 500 | 580 | 270 | 400 | 570 |
| It is frozen for 2 s | 150 | 500 | 580 | 280 | 400 | 570 |
| It keeps a tenth of its core | 550 | 730 | **Missing input** | 630 | 720 | 980 |
| A partial is lost | **Missing input** | **Missing input** | **Missing input** | 150 | 660 | 860 |
| Kafka stalls for 2 s | **8% skipped** | **10% skipped** | **11% skipped, at 2,920** | 150 | 770 | 2,110 |
| Two readers die, which leaves the rest 96% busy | **13% skipped** | **7% skipped** | **7% skipped** | **9% skipped** | 930 | 770 |

Each cell is one run. Of 100 clusters at 15 to 35% load, each with one or two random faults (`--runs 100`), 19 missed input and 14 skipped before. Now 2 and 8 do.
All eight had two faults. **So that study still fails its own demand,** on seeds 35 and 80, in which a third of the readers die and another fails in the last 2 s.
No offset counted twice in those runs, and replay was identical. Thousands of seeds have not been run.

## Where the design of slices did not survive

| It said | What the real code showed | Now |
|---|---|---|
| The first copy counts | Partials are not cut at ticks. A thawed owner sends its stale partial before it can hear any order, and that would spoil all the help under way. By reasoning, not measured | The best cover is chosen, as before. Mergers hold partials until the close anyway |
| Only shards say what is lacking | With 24 shards and 1,200 partitions, the tails that owners are still reading would be 3 MB/s near each close (computed). And a shard that lags reports what is merely on its way | Shards report holes, and tails only from 0.4 s after the close. With no fault they send nothing |
| A reader puts off low ranks, and others top them up | A reserve must be kept from the window's start, and keeping its moments costs a reader more than the 1.6% that it can put off. Rows of breakdowns and sketches are weighted in the reader, and could not be weighted again | A sample is replaced whole. That reads more, needs no weights, and serves every kind of job |
| A level makes all readers skip alike | Not built | Each reader still skips alone once the cluster has no room |
| Owners change only between windows | Not built: `--exact` has no planner, and checkpoints also show lost input | Orderly handovers are as they were |

## What each part gained

| Part | Seen in | Before | After |
|---|---|---|---|
| Shards' reports | A partial is lost, at any of six moments | Input missing, 6 of 6 | Whole |
| The same | The old owner pauses in a handover (`PausedHandoverTest`) | Input missing | Whole |
| A surge that makes up for a lull is no burst | Kafka stalls for 2 s, from 7 s before the close | 7.3% skipped | Whole |
| The late window first | The same from 0.1 s before it | At 3.3 s | At 2.1 s, which is 0.2 s after Kafka is back |
| Second readings | The 100 random clusters | 10 skipped, 3 missed input | 6 and 2, and 8 and 2 after later changes |
| An owner that is back from a pause has as long as its rescuers | `rescue --faults 8`, the median growth of bounds on seeds 1 to 4 | 1.14, 1.65, 1.25, 1.07 | 1.18, 1.08, 1.20, 1.11 |

## Wrong guesses

- **That the freest helper is the one with the least backlog for its free time.** A reader that has just lent has no backlog, so it was given its own range back. The time at which it would be done is the right measure.
- **That a task's fixed cost could be divided by cores.** Simulated nodes have a fiftieth of one, so that term outweighed all else.
- **That a successor may simply start with the next window.** A frozen owner that woke at that moment had the rescue called off, and nobody read the rest: 8% was skipped in a late mending. The successor now says so, as a loan.
- **That a busy successor could read a backlog near the close.** It aims at 0.23 s where a task has 0.9 s, and bounds grew 2 to 4 times, where they had grown 1.1 to 1.5. It lends that window now.
- **That every node reports in each round after a close.** Calm ones stop once the window is published. They were taken for dead, the cluster seemed to have no room, and a hot partition's reader skipped.
- **That a second reading can do no harm.** When helpers lost their CPU, it delayed ranges that nobody had read, and input was missing. It now goes last, and is called off when there is no room.
  Behind a slow broker it took the bandwidth that the window needed. A result at 1.56 s had shown that, and was passed over since nothing was missing yet. There is now none for 15 s after any reader has starved.
- **That rescues in an overload were thin for want of time.** Making them wait for the helper's own work changed nothing. The thin sample was the owner's: it woke at the close, and finished first.

## What remains

1. **Real processes at peak load,** for every row of the table.
2. **Even skipping.** The largest chance of a skip is 80 to 99% in nearly every window that skips, since the last ranges before a close are thin. A cluster that is short by 10% skips 14%, since a reader that skips aims 0.5 s sooner.
3. **A tail cannot be cut,** so a rescue of a large partition in a cluster with no room falls to one core.
4. **A stall past the cutoff** still leaves ends unproved. Such a window should wait, and be late.
5. **`--exact` and recounts** do not use the planner. With it, `RereadTimer` and the waits of a handover could go.
6. The planner's CPU with 1,000 readers has not been measured.

## Later: a second copy of a rescue

`simulate stragglers --disturbances 12` missed input in one window on seeds 1 and 2, once nodes reported each partial at once. An owner that had been cut off came back 0.3 s after the close, and its stale partial arrived.
While one rescuer was unfinished, shards preferred that partial to the finished rescuers', and said that they lacked all after it. Those tails went again to helpers that had already sent them, whose two copies then clashed.
The planner now mends nothing that a rescuer has delivered until the window's other rescuers are done, and the shard has read that far. Both seeds pass.
Going back to the slower reports, or to the older guess of a tail's size, also made seed 2 pass, but only by changing its timing.
