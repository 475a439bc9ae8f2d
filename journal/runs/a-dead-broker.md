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
