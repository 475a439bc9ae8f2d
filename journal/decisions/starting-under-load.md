# How should a large job start while its input flows?

Status: current. It follows [a start under load](one-way-to-mend.md#a-start-under-load). **The first window still skips (START-9).** The aim is a second window that is on time, and whole if the readers have the CPU.

**Problem.** A job that started under the large load took 16 to 70 s over its first window, and later ones were late too.

## What changed

1. [A late first window no longer takes the second's time](../bugs/reading/late-window-took-the-live-ones-time.md). This is the only change with a clear gain.
2. **The first nodes of a job of four shards or more get no work until none has joined for 1.5 s,** or for 10 s in all (`NodeGathering`). Readers and mergers gather apart, so either may start first. Nobody waits if a node of the same role is warm or at work.
3. **Of two new replicas, the one that should lead claims first.** Before, half of the mergers claimed all the shards, and gave half of them up 2 s after the first close.
4. [Such a handover no longer aborts a late write](seats-wait-for-the-close.md).

## Is the wait worth it?

**The evidence is mixed.** The wait takes about 2 s from readers, and spares the cluster a rebalance with moves for each node that joins.

In the simulator, 40 readers joined over 2.5 s, each with a third of its speed for 3 s. The second window was on time in all of these runs. A cell is the share of the first window that was skipped, and then that of the second.

| The first reader starts, in its window | 65% busy, no wait | With the wait | 13% busy, no wait | With the wait |
|---|--:|--:|--:|--:|
| At 1 s | 12%, 0 | 33%, 0 | 0, 0 | 0, 0 |
| At 5 s | 94%, 3% | 90%, 0 | 66%, 0 | 33%, 0 |
| At 7 s | 84%, 0 | 91%, 0 | 58%, 0 | 46%, 0 |
| At 9 s | 95%, 0 | 89%, **17%** | 0, 0 | 2%, 0 |
| At 12 s | 94%, 37% | 78%, **53%** | 54%, 0 | 0, 0 |

So busy readers lose by it there, and calm ones gain. But the simulator charges nothing for a connection, a new replica or a reader with 1,200 partitions, and its claims always take 0.15 s. Those are what the wait is for.

Real processes had four cores for a broker, four readers and four mergers, which started 0.5 s apart. That is far too little CPU: **no way had any of its first three windows on time.** Each way ran twice, in turn.

| Who waits | Claims, of 12 shards | Results that missed input |
|---|--:|--:|
| Nobody | 22, 23 | 20, 21 |
| Mergers | 19, 17 | 20, 9 |
| Both | 16, 19 | 9, 5 |

With half of the nodes, the first window took 3.8 s, and the second 0.7 s and was whole. The wait was kept for both roles on these figures. If a start at full size shows the second window skipping, take it from the readers first.

**Cost.** A large job's first node, or the first after all of its role were down, begins about 2 s later.

## Wrong guesses, and what was not built

- **That the wait would save the first window.** Readers must read in 3 s what came in 10, so they skip it or make it late.
- **A dry run while they wait.** It would compile code, but the first reader would practise on every partition. Not built.
- **Not skipping the first window,** and letting it be late. Readers that are 65% busy would need about 20 s for it (computed), and a recount does the same.
