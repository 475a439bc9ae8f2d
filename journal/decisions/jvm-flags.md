# A node's compiler thresholds, and a reader's collector

Status: current. For a node that only reads, it replaces the choice of small pages in [starting cold](../experiments/failures/cold-start.md). A node that both reads and merges has [other thresholds](a-small-node-in-a-burst.md).

## The problem

A reader that started under the large load took 16 s to reach full speed. With four threads, its first burst had 230 to 330 ms of pauses in a window. The aims were 8 s, and no pause over 30 ms.

## How it was measured

One reader on one core of a crowded Ice Lake, with JDK 25. A broker and the firehose shared another core, and sent 280,000 events/s in bursts, half without keys, over 250,000 campaigns.
**Each row is one run,** and the machine's speed moved by a third between runs, so small differences mean nothing. It was about half as fast as the one on which the 16 s were found.
"As it was" already has the reader's table of rows. Compilers' CPU is from their threads, and what they compiled is from `-XX:+LogCompilation`.

## Warming up

| | From the first read to the full rate | CPU of C1 | Of C2 |
|---|--:|--:|--:|
| As it was | 12.5 s | 4.1 s | 5.3 s |
| Loops compiled early and once, with no tier 2; huge pages | 10.5 s | 3.7 s | 5.2 s |
| That, with `--exact` | 5.5 s | 4.3 s | 3.3 s |
| That, with G1, four threads and higher thresholds for C1 | Under 5 s | 2.5 s | 3.1 s |
| **All the choices below, but for the last, without `--exact`** | **10.3 s** | **3.9 s** | **4.2 s** |

The start before the first read took 5 to 8 s more. **The aim of half is missed.**

- **Loops were compiled twice.** A method that loops over 256 rows passes the threshold of 40,000 rounds in its 156th call, long before it has had the 600 calls that an ordinary compilation asks for.
  So it was compiled for the call in progress, and then again. Now 40 calls are enough, and a call in progress needs 400,000 rounds. Almost no such compilations are left, but C2's total hardly fell.
- **No tier 2.** While C2's queue is long, the JVM compiles a method without counters first, and with them later. That was 1,306 of 7,750 compilations by C1. There are now about 30.
- **C1 waits for 1,000 calls, not 200.** That took its compilations with counters from 5,400 to 3,640. The interpreter is then 40% of a cold reader thread's time, so part of it is paid back, as it was when this was last tried.
- **A cold reader compiled a sampler that it would never use.** It guessed that sampling pays until half a million events had said otherwise, and then rehearsed sampling as well.
  The share of events without keys is now believed from the first partial, and a reader that would not sample rehearses only skipping. C2's time fell by a fifth.
- **Only the command that is asked for is reflected on.** All seventeen took 0.6 s of the main thread's 2.4. The time after the change was not measured.

**What is left is overload itself.** The same node with `--exact` needs half as long. A cold reader that is behind samples until its first partial, and skips after that. Both paths are slower than
reading exactly, both must be compiled, and meanwhile the reader takes a third of the core from the compilers. The next thing to try is a cold reader that reads exactly and falls behind, for as long as its deadline allows.

| Not built | Why |
|---|---|
| Waiting for each hot method's compilation | No CPU would go on slow code, but a later recompilation could stop a reader for half a second at a close |
| JDK 25's AOT cache | It needs a training run against a broker, and `weir prepare` has none. A prototype gained 1 to 2 s |

## A reader's heap

A reader's tables are arrays of 16 to 64 MB, which it doubles in a first burst. The serial collector copies each to the old generation, and touches that memory for the first time while every thread waits.

| | Pauses while cold, ms | While the tables grow, ms | Later, ms | Resident |
|---|--:|--:|--:|--:|
| Serial, small pages, as it was | 79, 88 | 37, 20 | 3 to 13 | 486 MB |
| Serial, huge pages | 86, 114 | 82, 56 | | 505 MB |
| That, with arrays of 2 MB made in the old generation; exact | 36, 58 | 12, 35 | | 488 MB |
| G1, huge pages, 128 MB young, four threads; exact | 57, 87 | 18, 11, 11 | 3 to 8 | 563 MB |
| **G1, huge pages, 64 MB young (chosen)** | 85, 69, 47 | 24, 12, 8 | 4 to 5 | 526 MB |

The cold pauses copy what the start made, in a node's first 12 s. The four threads shared the one core. At this rate the old pauses of hundreds of milliseconds did not appear, so the aim is not shown at full size.

**A node that only reads runs G1, with one thread, in huge pages.** G1 never copies a large array, frees it at the next young collection, grows the heap without a full one, and begins the array on a cache line.
Tables are first touched by the thread that makes them, and nobody else waits. In a scan of the large load, huge pages with a heap touched beforehand gave 0.585 of `cf026fb1` in place of 0.65.

- **Huge pages alone made pauses longer,** as they had before. This host takes about 5 ms to hand one over.
- **Making large arrays in the serial collector's old generation** works until that is full. Four threads leave about 500 MB of outgrown tables in a burst (computed), so each burst would have a full collection.
- **The heap is not touched beforehand.** That was the plan, but the launcher cannot know whether a node will be large, and it would add over 200 MB to every small one. With no copying, little is left for it to gain.

**Mergers and nodes with several roles are unchanged, and their pauses were not brought under 30 ms.** A merger on a shared core took 10 to 70 ms of user time and up to 50 of system time in a pause.
So most of a pause is copying what is live, which touching the heap would not save. It needs a trial at full fan-in, with `MaxTenuringThreshold` at 0 or 1 and smaller regions as the first things to try.
