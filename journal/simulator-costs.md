# What the simulator charges for

**Problem.** The simulator had 20 readers closing 40M events/s with spread keys in 0.7 s. On 70 real
machines the same layout gave one useful window in seven. In the simulator any save took 20 ms
whatever its size, brokers had no limit, and a reader made one round trip in each 10 ms step. It left
out just what failed.

**Options.**

- *A save that takes longer for more bytes, and nothing else.* A review tried this. It showed the slow
  close, but a slow broker needs a limit that readers share, and a report that waits behind partials
  needs a queue for each connection.
- *Links that connections share.* Each machine has a link with its own speed, latency and pauses. A
  connection is a queue of bytes, and the connections that are waiting share a link equally. Fetches,
  trails, partials, heartbeats and reports all cross it. Each reader has its own clock, which its work
  advances, so it can make many round trips in a step. This was chosen.

One figure is fitted: a node writes 20 MB/s to Kafka, since a real reader with 11 MB to save took 0.5
to 1 s to close. An event takes 200 bytes on the wire.

## It fails where the real cluster did

`./weir simulate stragglers`, with the reader and mergers of `3cfecb4`. Four one-core readers with 20
partitions each meet a burst; events, groups, cores and links are all scaled by 0.025.

| Keys | Case | Windows | Late | Missing input | Open | Widest median spend bound |
|---|---|---|---|---|---|---|
| Hashed | One node disturbed near the close | 204 | 0 | 1 | 0 | ±209,000% |
| Spread | The same | 204 | 142 | 64 | 38 | Open |
| Spread | The windows after those | 204 | 91 | 22 | 21 | Open |
| Hashed | A broker serves half for a minute | 14 | 0 | 10 | 10 | Open |
| Spread | The same | 14 | 10 | 10 | 10 | Open |

With spread keys and no fault, more CPU was worse: the median spend bound was ±0.77% at 70% of what
exact answers need, and ±1.09% at 100%. At 25% and 35% all ten windows were late.

The real cluster also had bounds of hundreds of thousands of percent, no useful window behind a slow
broker, and worse answers from more cores. The model is harsher than it was on lateness with spread
keys, where two real windows in seven were late. It is kinder with hashed keys, where real machines
that lost a third of their cores to their hosts spoiled six windows in ten.

Two studies that had passed failed once bytes had a price. In `rescue` the median bound grew 1.62
times, against a limit of 1.5. In `controller` a reader that barely fits fell 1.00 s behind and never
settled. Their limits were left as they were.
