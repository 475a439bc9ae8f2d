# The large load at full size, once small skips are gone

**The worst window still has 0% of spend on time within ±1%.** One burst, on the quietest machines, was exact and on time in all four windows, and a reader's death there cost nothing.
On three busier or slower sets of machines, every window of a burst was late. No exact value was wrong in any window that was judged.

These runs follow [the first six](full-size-on-the-new-path.md), in the sixth's layout: 42 brokers for the input and 12 for the job's topics, 40 readers of one core, 8 mergers of two, recounts on, and two gateways with 500 streams and 5,000 totals a second each.
The measurement changed: three client machines share the shards, and judges stay off the brokers during a close. That alone makes results seem sooner than in the sixth run.

**The machines decide more than the builds did,** so no two runs compare builds. Each is one run. The seventh's question was written before it, and one set of questions before the eighth served for the rest, which were further tries on new machines.

| Run | Build | Processor | Cores that hosts took from a job's broker, of 8: median / most | The burst that was sent | Core-hours |
|---|---|---|---|---|--:|
| 7 | `065e8c42` | EPYC with AVX-512 | 0.1 / 0.5 to 2.6 | 33 to 40M/s | 149 |
| 8 | `fb97f1be` | An older EPYC | 0.0 / 3 | Not judged | 78 |
| 9 | `a4052a29` | EPYC with AVX-512 | 0.1 to 0.9 / 2 to 4.6 | 30 to 34M/s | 213 |
| 10 | `a4052a29` | The same | 0.3 to 1.4 / 2 to 4 | 31M/s | 242, with the next two |

## Where the time goes

Times are ms after the window's end, when half, 90% and all of the readers or shards were done. The limits are counted as [before](full-size-on-the-new-path.md#where-the-time-goes).

| Step | The limit | Run 7, 38M/s | Run 9, 33M/s | What the rest waits for |
|---|--:|--:|--:|---|
| Read | 60 | 101 / 306 / 640 | 129 / 221 / 444 | A reader whose host took two of its four cores |
| Partials saved | 80 | 886 / 981 / 998 | 1,617 / 2,278 / 2,417 | The slowest of twelve brokers, since a reader sends to all |
| Merged | 85 | 915 / 1,018 / 1,072 | 2,427 / 2,526 / 2,556 | The same |
| Written | 290 | 1,144 / 1,257 / 1,315 | 2,949 / 3,097 / 3,299 | Three replicas |
| Committed | 300 | 1,199 / 1,265 / 1,323 | 2,956 / 3,295 / 3,971 | The same |
| Parsed, the last | 900 | 1,669 | 4,895 | The client's own CPU, and the same brokers |

In run 7's window a reader used 0.56 of its core, and a merger 0.9 of its two during the close. **The bottleneck has moved from the slowest reader to the brokers that carry the partials.**
A shard's partials came to about 28 MB a window, against 4.6 MB for its result. Over 24 shards and three replicas that is 2 GB a window, and a large part comes in the second around the close.

## 7. One whole burst on time

**Questions.** With the changes that the first six runs asked for, are bursts exact and on time? What do a reader's, a merger's and a zone's deaths cost? Do gateways keep up?

The first two bursts were as bad as before: seven of eight windows were late, by up to 8.8 s, and four skipped 0.1 to 0.6%. **The rig was at fault.** These machines give free memory back to their host after two seconds.
Writing to fresh memory ran at 0.3 to 0.4 GB/s, and to memory just freed at 1.8. A log in memory only grows, so brokers paid that for every byte. A real broker's page cache is full, and it reuses pages.
Reading a sparse file as large as the memory fills the cache, and that was done between the second burst and the third.

| Window | Committed, ms | Parsed | Result |
|---|--:|--:|---|
| The third burst | 1,548, 1,323, 1,198, 1,538 | 1,866, 1,669, 1,643, 1,903 | Three were judged exact. The fourth's judge had fallen behind |
| A reader is killed at -0.3 s | 1,368 | 1,751 | Exact |
| A merger is killed at -0.3 s | 1,843 | 2,344 | Not judged |
| A zone's 14 readers and 3 mergers are killed | 4,519 | 4,878 | Every event was decoded. Not judged |
| The next, on 25 readers and 4 mergers | 5,979 | 6,350 | 0.15% skipped |

Surviving mergers took on twice the shards 1.7 s after the zone's death, and caught up on their partials during closes. Gateways never ran out of 8 GB, and totals had a median of 1 ms and a p99 of 2 to 584 ms.

## 8. Older processors

Without AVX-512, a reader's capacity was 1.0M events/s against 1.5M, so forty were 90% busy. They lent and skipped, and overlapping partials filled the mergers' cores. The burst's windows were committed after 6.4 to 19 s. It was stopped there.

## 9. Busy hosts: JSON, faults, 24 readers and 12

A first attempt was stopped after one burst, which took 4 to 26 s and missed input. Kafka was started again, with the job's topics on the twelve hosts that had lost least. Within two minutes those lost as much as the others had.

| Row of the target | Parsed after, s | Skipped | Spend within ±1%, however late |
|---|---|---|---|
| 40 readers, three bursts | 2.1 to 8.6 | None in the ten windows judged | 100% |
| A reader is killed; a merger | 3.5; 6.9 | None | 100% |
| A zone is killed, and the next window | 25.5; 24.4 | Four shards missed about 5% of the input | Not judged |
| 24 readers | 8.0 to 10.5 | 12% and 15% in the two judged | 34% and 30% |
| 12 readers | 5.8 to 10.2 | 61% in the one judged, and no input was missing | 28% |

- **Forty readers no longer skip,** even with two cores taken from some of their hosts. That was the cause of the sixth run's misses.
- After the zone's death some shards stayed 10 to 30 s behind for over a minute, so the 24 readers' times are not theirs alone. Their widths are poor, and that was not traced: 12% skipped gave little more than 61% did.
- Twelve readers were late. Their 28% at 39% read compares with a simulated limit of 31% at 30% read.

## 10. Blocks

The job started under load by mistake, 20 s before its first burst, which took up to 30 s. In the second, blocks were parsed after 2.7 to 5.0 s. One window skipped under 0.1%, and one lacked 0.5% of its input.
Writing took 0.1 to 0.3 s, and parsing 0.1 to 0.3 s more. The rest was the wait for partials, some of which took over 30 s to be acknowledged.

The same machines then ran [a thousand nodes](a-thousand-nodes.md). A run with three replicas of the input followed, and was lost to a job file that named the wrong topic.
It did show that 54 brokers took only 2.6M events/s from pumps that wait for each acknowledgement.

## 11. Three replicas, on a small cluster

**Question.** What does a broker's death cost when the input has three replicas? Nine brokers of the older kind had 180 partitions and the job's topics, for four readers and three mergers of four cores. The burst was 0.75M events/s, which was all that the pumps could send. It took 9 core-hours.

A broker was killed 0.24 s before a close. That window was parsed after 3.6 s, and was exact, though the pumps could not vouch for the batches then in flight. The next two took 1.4 and 1.9 s.
**The two after those took 4.3 and 2.5 s, which was not traced,** so the target of one late window is missed. No merger logged missing input. No window after the death's was judged, since the run ended first.

## What was spent

The runs here and of a thousand nodes took 780 core-hours, so **the round's total is 1,572 of 1,800.** Benchmarks on the quiet machine took about 90 of 400.

## What to do next

1. **Send fewer bytes of partials.** They are six times the results, and were not designed for twelve brokers' worth of bandwidth. Fewer ticks, or two replicas, would be the first things to measure.
2. **Compare builds on one set of machines.** Saves of 15 s and more were seen only in builds that lend sooner and send one more partial (`b57b759e`, `ed60f6a4`). Those ran only on the worse machines, so they are neither cleared nor shown to be at fault.
3. A reader whose saves fall behind should send less, and a merger's new shards should wait out a close.
4. Use dedicated machines. Ten seconds of spinning showed no loss on hosts that later lost half their CPU.

## How to repeat it

As [before](full-size-on-the-new-path.md#how-to-repeat-it), and first fill each broker's page cache by reading a sparse file of its memory's size. Give gateways `-Xms8g -Xmx8g --disk-mb 16384`.
Use `firehose judge --untimed --judges 5`, and `firehose client --clients 3`, which prints only when its `--seconds` have passed.
