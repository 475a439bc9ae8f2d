# How soon is a job on time again after a slowdown?

All runs are on nine cores of one machine, with three stock brokers and a network namespace for each process. A slowdown leaves the brokers' links 0.4 of their need for 15 s. Each row is one run.

| Outside case | At `62c35477` | With slow requests kept |
|---|---|---|
| `collapse/resent_plans` | No window for 100 s, in three runs of five | Two windows late, by 5.5 and 7.3 s. The first that ended after the fault came in 0.7 s |
| `collapse/resent_partials` | A minute late or never, in three of three | Two windows late, by 24 and 17 s. The first after the fault came in 2.4 s. No partial was in the log twice |
| `history/one_link` | Every window lacked a third of its input | Held |

## With little room

These have the job of `resent_partials`: six readers, two mergers, 60,000 events/s, 30,000 groups and a deadline of 8 s. A script of ours drove that case's rig.
Delays are of the windows that ended after the slowdown. Bytes are those of partials, plans, decisions and reports in the four windows from its start, against four calm ones.

| Brokers | Shards | First | Second | Third | Bytes |
|---|--:|--:|--:|--:|--:|
| Replication has 1.3 times its need | 1 | 13.5 s | 5.8 s | 3.8 s | 0.91 |
| The same, while standbys still fenced leaders whose heartbeats were slow | 24 | 49 and 30 s | 27 and 17 s | **29 and 12 s** | |
| The same, once only a leader's own heartbeats could show it idle | 24 | 25.6 s | 15.8 s | 5.3 s | 0.92 |
| The same, once a leader also stayed alert until its commit showed | 24 | 27.0 s | 16.3 s | **7.0 s, but marked late** | 0.89 |
| All run 50 ms in every 400 for 15 s, with no cap on links | 24 | 0.5 s | 0.6 s | 0.5 s | 0.88 |

No window skipped or missed input, and no partial was in the log twice. With 24 shards and 1.3 times the need, calm windows take about 5 s, so the third has little to spare.
In the last such run no shard changed hands before the slowdown, where up to seven had in a window. Claims, commits and aborts that wait over 5 s still fail, so 21 shards were claimed again as it ended.
`SlowReplicationTest` is the same in the simulator.

## Broker faults and power cuts

| Command | Result |
|---|---|
| `./weir faults --profile brokers --cpus 0.4 --seed 51 --duration 270` | All promises held. Each of 16 faults cost at most one window. The worst delay was 7.9 s, in a split |
| `./weir faults power-cuts --cuts 8` | Exact again within three windows after all eight, in 12.5 to 21.1 s. No wrong bill, and no window lost or repeated. An earlier run of 20 had [10.5 to 19.8 s](../decisions/whole-input.md) |

The outside cases `peak/*` had three readers at 750,000 events/s, on a machine that was busy with other work. Each cell is the windows that were late, and the worst delay.

| Fault | At `62c35477` | Now |
|---|---|---|
| A reader is killed | 0, 1.0 s | 0, 0.7 s |
| A merger is killed | 0, 0.9 s | 0, 1.0 s |
| A broker is killed, and is back in 12 s | 1, 2.6 s | **2, 4.4 s** |
| A broker is frozen for 20 s | 1, 5.5 s | 1, **8.2 s** |
| The same for 8 s, three times | Not run | **2**, 4.4 s; 1, 3.9 s; 1, 2.9 s |

Both second late windows closed just as the returning broker took leadership back, with Kafka's cores 97 and 99% busy. The 8.2 s were one shard's, and were not traced. One run of each cannot tell these from chance.

## Does a reader's traffic grow with the cluster?

The job of `resent_plans`, with 200 events/s for each reader, links at twice their need, and the same slowdown. Figures are for one reader in 10 s, counted at its network interface, so they include its input.
Calm is the three windows before the slowdown, and trouble the three from its start. Packets stand in for requests, which were not counted.

| Readers | Received, kB: calm | Trouble | Sent, kB: calm | Trouble | Packets sent: calm | Trouble | Connections |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 | 617 to 882 | 457 to 787 | 130 to 137 | 105 to 157 | 856 to 887 | 794 to 934 | 28 |
| 24 | 1,045 to 1,305 | 517 to 936 | 128 to 136 | 125 to 140 | 834 to 861 | 817 to 883 | 29 |
| 48 | 1,006 to 1,233 | 592 to 799 | 130 to 135 | 115 to 149 | 844 to 922 | 851 to 902 | 31 |

The job had 6,000, 14,000 and 20,000 groups. Each reader was new, and may have been fetching every plan while its code was cold; that was not checked.
These readers had CPU to spare, so none was helped. Orders among busy readers [still grow with the cluster](../decisions/what-every-node-fetches.md), and were not measured on real processes.
