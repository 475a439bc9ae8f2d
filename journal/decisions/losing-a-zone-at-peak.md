# What does it take to keep a large window whole when readers die?

Status: current. It follows [help by gaps](help-by-gaps.md), which had only been simulated. [A later entry](one-way-to-mend.md) settles items 2, 4 and 5 of what remains.

**Problem.** The large load keeps its spend within ±1% only if nearly nothing is skipped. On real processes, a third of the readers dying 1.1 s before a close cost that window 41% of its spend, or 19% of its input.
At full size, overlapping partials took 0.42 of a merger's two cores, and the planner 0.33, so that slow closes never recovered.

## The limit

Let readers be busy for a share u of their time. A third die T s before the close, with U s unsent. Each leaves u(U + T) s of work to two others. Those have (1 − u)T before the close, and about 0.5 s after it once the death is noticed.

- At u = 2/3 that allows U = 1.5 s, whatever T is. Readers sent every 4 s, since the rule for sending sooner asked for twenty events a stratum, and the large load has five.
- **Above u = 2/3 the next window cannot be whole,** however the first is saved. Forty readers at 75% leave 27 at 111%. Only more cores or a cheaper reader mend that.

## What changed

| Change | Why | What it gains by itself |
|---|---|---|
| A reader sends whenever the sum above would fail before its next chance. At 75% that is 7, 5, 3, 2 and 1 s before the close | The limit | Simulated, six readers at 66% losing two at -3.1 s: 9.2% skipped, then 4.8%. The rest was the next window's |
| Readers that gain nothing by sampling have room to lend up to 100% of their speed, and not 95% | After a zone is lost, some have a partition more than others. They skipped 9% beside others with time | Not measured alone |
| A merger follows the orders, and adds no partial that a helper may replace (`PartialsToAdd`). In a long window each waits 0.7 s to hear of that | A reader that dies between sending and reporting, or wakes from a freeze, leaves a partial that is not chosen. If it was added, the close began again from nothing | Seen before as 0.5 to 0.7 s from the last partial to merged, for three readers, against 0.13. Computed for full size: 0.7 to 0.9 s. Not measured alone |
| A span that follows all others is added without a search, and the search among overlapping partials is capped at 200,000 spans | The profile at full size | Not timed |
| The planner mends a gap once a round and not once for each shard and offer, rests between plans by the cluster's size, and chooses helpers without allocating | The same | See below |
| A rescuer keeps its tail, and what it lends is handed out even if the owner is back | By reading: the planner took a tail that was lent on as read, and ignored ranges that a woken owner still owed | No simulated case changed. A unit test has the second |

## Real processes

`scripts/large-load-trial --readers 6 --merger-cores 3 --set 'results: blocks' --load rate=870000 --load calm=20 --load burst=130 --load tail=0`, with `--at` for each fault, on 24 cores of an EPYC VM.
Old (`7d8fae0a`) and new ran in turn. New has the first three changes, and the first half of the next two. A cell is the share of spend within ±1%, and when the last shard committed. Bold misses.

| Fault | Old | Old | New | New |
|---|---|---|---|---|
| Two of six killed at -1.1 s | **19% of input missing, 2,562 ms** | **59%**, 1,580 | 100%, 648 | 100%, 1,064 |
| Two killed at -0.1 s | 100%, 1,126 | 100%, 1,099 | **47%, 2,502** | 100%, 1,126 |
| Two frozen from -1.5 to +0.2 s | **6% missing, 2,175** | **64%, 2,007** | **57%, 2,130** | 100%, 1,674 |
| One frozen from -7 to -4 s | 100%, 502 | 100%, 536 | 100%, 597 | 100%, 422 |
| Two and a merger killed at -0.85 s | 100%, 1,278 | 100%, 1,487 | 100%, 1,482 | 100%, 951 |
| No fault, the last window | 517 | 471 | 512 | 548 |

- **This is weak evidence.** The first run of each build timed out while the host took a sixth of the CPU, and it took a twentieth in the first old run above. The pump reached 1.3 to 4.0M of the 4.35M events/s asked for, so loads differ.
  Readers were about 50% busy, and 75% with two gone. The ticks' cost to readers and mergers was lost in that noise.
- **The goal is not met:** two of ten faulted windows missed, against four. Both skipped under 0.2%, and then closed slowly, as a window with skips does.
- A later run with the orders logged found one cause of slow closes after a freeze. A successor's loan made the rescue uncontested, so mergers added the woken owner's stale partial, and began again. They now expect a rival for every tail. That was not run again.

### Three readers with dear events

The peak rig ran once with three one-core readers, about 55% busy at 380,000 events/s, and recounts on. No promise broke, and no window was late or missed input. **Only the first fault met its target.**

| Fault, in order | Worst share of spend | Skipped |
|---|--:|--:|
| A reader is killed at -0.1 s | 100% | None |
| It comes back, and takes its partitions | 97.7% | 0.2% |
| One is frozen from -1.5 s for 3 s | 51% | 5.5% |
| One is killed at -7 s | 0% | 24% |
| Nodes restart in turn | 51% | Up to 27% |
| One is stopped, and added again | 51% | Up to 24% |
| One partition gets 45% | 51%, for one window | 3.4% |

From the first inexact window on, recounts took up to 0.4 of each reader's core. They stop only once the reader sheds, and its speed is measured by the clock, so planners think it slow. That is the likely cause of the next rows, but no run without recounts tested it.
In the restarts, two readers of which one was cold had all the load. In other runs the readers were 85 to 95% busy, and the loss of one cost up to half of the events, as it must. At that load a hot partition cost nothing in the window that it struck, and a broker frozen for 2 s cost nothing once, and a late window with missing input in the old build.

## The planner's CPU

A loop fed `HelpPlanner` every reader's report in each round of 100 ms around a close, with no gaps from shards. Times are the thread's CPU in the worst round, once compiled, in one run on a crowded Xeon.

| Readers and partitions | Event | Before, ms | After |
|---|---|--:|--:|
| 40 and 1,200 | A third die | 4.7 (83 when cold) | 4.0 (52) |
| 1,000 and 4,000 | 2% die | 17 | 8.5 |
| The same | A third die | 104 | 25 |
| The same | A tenth lend at once | 284 | 11 |

Orders were at most 36 KB. Every node reads them all, so a lost zone of that cluster would cost up to 240 MB/s for a second (computed).

## Options that lost, and wrong guesses

| Option | Verdict |
|---|---|
| Cutting a dead reader's tail in the planner | **Not built.** It needs an offset that is known to be in the window, so a position in every report. With 30 partitions a reader, a lost zone already has 14 tails for each helper. With one (`simulate peak --partitions 1 --faults kill`), the ticks keep the window whole at -4, -1.1, -0.5 and -0.1 s, and 0.6% is skipped at +0.02 s |
| A tick every second | Not built. Above u = 2/3 early partials save nothing, since the loss cannot be carried for long |
| Adding a partial only when its reader's next one comes | Not built. It needs no orders, but doubles what is added after every close |
| Letting a rescue go on if its owner wakes too late to catch up | Built (`66eb5f0e`), and taken out. Five simulated freezes took 730, 790, 540, 630 and 800 ms, against 530, 520, 700, 630 and 800. A sixth skipped 0.5%, against 0.1%. Calling it off lets the woken cores share the work |

`simulate peak --runs 100` now passes: none misses input, and four skip, where two and eight did. Seeds 35 and 80 were not traced, and no longer missed input after the first few changes, so that may be luck.

**`--runs 400` fails:** 21 skip, and seeds 113, 172, 258 and 330 miss input, each after two faults. No offset counted twice. Thousands of seeds were not run.
In seed 113 a calm reader froze after it had committed a checkpoint, and before it had reported it. Rescuers began at the old one and successors at the new, and their partials overlapped crosswise.
That trace also shows a flaw that came with these changes. A tail's size is now guessed from the age of the furthest checkpoint, even if the tail begins earlier. So a second reading of 2,000 offsets was taken for 93, and given to a reader without the time.

## What remains

1. **Recounts should stop while any rescue is ordered,** and a reader should report the speed that it would have without them. All runs here were also made before readers of a long tail were let read on past 0.9 s. Run them again.
2. **`--exact` still has every reader read an unpublished window again** (`RereadTimer`), even if mergers are merely slow. At full size that put all forty 20 s behind. It should use the planner and the shards' gaps. Nothing was deleted.
3. A helper's one partial mixes several dead owners. If one owner's last partial reached a shard and another's did not, that shard begins again. Keep rivals of different owners apart.
4. A lone survivor "has no room", since it cannot lend, so its rescue waits for the close. One that was 30% busy lost 0.6 s that way, and missed input.
5. Report a checkpoint as soon as it is saved, and guess a tail's size from where it begins (seed 113).
6. A new reader at peak took 16 s to warm up, and helps with nothing until then.
