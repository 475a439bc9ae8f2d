# A reader's partitions are spread evenly over its brokers

Status: current.

**Problem.** In [the first run with smaller partials](../runs/full-size-with-smaller-partials.md), four of twelve windows of bursts skipped under 0.1%. The last reader in each was the same one, and it used only half of its core.
It had 15 of its partitions on one slow broker, and one connection carries all that a reader takes from a broker. Seven of the forty readers had 15 or more on one, where most had 3.

| Partitions on the connection | Closes seen | Read to the window's end by, ms: half | 90% | 99% | The worst |
|--:|--:|--:|--:|--:|--:|
| 1 | 1,153 | 41 | 75 | 196 | 398 |
| 3 | 1,233 | 69 | 136 | 331 | 733 |
| 5 | 227 | 94 | 206 | 442 | 611 |
| 14 or more | 140 | 112 | 440 | 921 | 1,029 |

**Cause.** A new job knows no loads, so its partitions are dealt to readers in turn. Brokers lead them in turn too, and the two can keep step. Nothing looked at that, since the only rule about brokers was to have no more than sixteen.
A test had asked that no broker give a reader over a quarter of its partitions. It passed because its loads were random, and partitions are dealt busiest first.

| Option | Verdict |
|---|---|
| Deal equal partitions in a shuffled order | Not built. It is what the random loads did, and leaves the unluckiest of forty readers 8 or 9 on one broker |
| A second connection to a busy broker | Not built here. A broker's pause would still stop half of that reader's input |
| **Swap partitions of like load until each broker leads an equal share** | Chosen (`BrokerGathering.evenOut`). It uses only swaps that move no further partition, unless readers are joining and one has over twice its share on a broker |

The most partitions that any reader has on one broker, with 30 for each broker and three zones:

| Brokers, readers | Loads | Before | Now |
|---|---|--:|--:|
| 42, 40 at once | Not known | 30 | 3 |
| 42, 40 at once | Random | 8 | 3 |
| 42, 40 one by one | Not known | 7 | 3 |
| 12, 12 | Not known | 30 | 8 |

`BrokerGatheringTest` has such cases. A placement of 18,000 partitions on 600 readers takes about 0.5 s, where it took 0.2 to 0.3.
A reader's partitions can still gather on one broker when leaders move, until the next reader joins.
