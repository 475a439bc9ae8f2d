# What does a broker's death cost, and how much of that is Kafka's?

Three brokers and three nodes shared five cores of a busy machine, with 5,000 events/s in 12 partitions of three replicas. Each node read and merged. All JVMs ran without the optimising compiler.
The load and the judge were those of the outside cases `peak/*`. Stacks were sampled five times a second. Times are seconds after the window's end, and each row is one fault.

## With the timeouts of `weir kafka`, and 24 shards

| Fault | Build | Kafka names new leaders | The median shard | The last |
|---|---|--:|--:|--:|
| A broker is killed at -0.5 s | `d2e01027d` | 1.8; 1.6 | 3.7; 3.4 | **9.6; 8.8** |
| The same at 0.1 s | `d2e01027d` | 2.2 | 3.2 | **8.8** |
| The controller is killed at 0.1 s | `d2e01027d` | 3.6 | 5.1 | **11.6** |
| A broker is killed at -0.5 s | New | 1.9 | 4.1 | 4.4 |
| The controller is killed at 0.1 s | New | 4.2 | 5.9 | 6.5 |
| A broker is frozen at -0.5 s | New | 1.7 | 3.5 | 4.2 |
| The controller is frozen at 0.1 s | New | 3.4 | 5.5 | 7.3 |

The old build's last shards [waited for the dead broker](../bugs/kafka/claim-waits-for-dead-broker.md), with idle cores. The new build ran while the machine was busier: calm windows took 1.2 to 1.7 s, against 0.7 to 1.2.
The cores were full from each election to its last result. In each build, one window took 2.1 to 2.2 s while the returning broker was starting on the same cores.

## With stock timeouts, and 12 shards

| Fault | The wait for an election | Kafka names new leaders | The last shard | Input missing | The next window |
|---|---|--:|--:|---|--:|
| A broker is killed at -0.5 s | 5 s | 7.7 | 8.8 | **Yes** | 0.5 |
| The same | 15 s | 7.5 | 9.3 | No | 0.5 |
| The controller is killed at 0.1 s | 5 s | 12.2 | 14.3 | **Yes** | 4.5 |
| The same | 15 s | 12.1 | 13.1 | No | 3.2 |

[The first wait was too short](../bugs/kafka/stock-election-outlasts-the-wait.md). The controller's death still makes two windows late, since nothing is acknowledged for 12 s.

**Could one be enough (K-36)?** A shard's results go to one partition, which takes no write while it has no leader. If that lasts from a window's end until the next window's deadline, neither result can be committed in time,
whatever it holds. That is a window and a deadline, so 12 s by default, and both rows for the controller exceed it. There the first window had 0.1 s before the fault, which is less than any close takes.
A shorter outage leaves some time for the second, and the proof does not cover it. Weir needed 1.0 to 2.1 s after the election, so it can miss that deadline too. `SlowCloseTest` shows both.

## When the broker takes its partitions back

The rig asked for that election itself, from 0.1 s before a close to 0.3 s after it. Away from a close it cost nothing.

| Brokers | Shards | The last shard | The load's own slowest write |
|---|--:|---|---|
| Stock | 12 | **3.1; 2.8; 2.6** | 1.6; 2.4; 2.4 |
| `weir kafka` | 12 | **2.3; 2.3;** 1.6 | 0.8; 0.7; not read |
| `weir kafka` | 4 | 1.3; 1.0; 0.9 | Not read |

With stock brokers the load's writes stalled for most of that time too, so it is Kafka's. Away from a close they stalled for 1.1 s, twice. Followers wait `replica.fetch.backoff.ms`, which is 1 s, if they ask the new leader too soon, and `weir doctor` now names that setting.
But with it at 100 ms, on a busier machine, two returns still took 3.5 and 2.9 s, with writes of 1.7 and 1.4 s. So the starting broker's want of CPU counts too, and the setting's gain was not shown.
With 12 shards the cores were full, and a claim took 1.0 to 1.3 s on the cold broker. **So a return at a close can still make a second window late.**

**A wrong guess:** that this claim could be saved. `924d9e52e` kept the writer if the old leader was proven to be in sync. No shard claimed, but the first write then had to connect and find its coordinator,
where the claim had done that while partials were still awaited. From the first shard to the last took 0.6 to 1.2 s against 0.8 to 1.0 with 12 shards, and 0.4 to 0.6 against 0.3 to 0.4 with four.
In three of those seven windows a reader also missed the cutoff on the full cores, so that input was missing. It was taken back.

## Starved nodes

"Too few brokers answer" was not seen again. Three new nodes on one core, with 24 shards, had their first whole window after 70 s. With 6 shards and twelve busy loops on that core it took 53 s.
First claims took 12 to 22 s. A node's first search for a torn commit is still made in full, for every replica at once.

Not run: more than three brokers, many groups, and the outside cases `peak/*`, which need eight cores.
