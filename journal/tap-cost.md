# Making the tap cheaper

**Problem.** The first tap missed all three of its CPU aims, and its producers could not send 2M
events/s. Profiles showed why: each event was copied to the heap and outlived a young collection, and
a node spent more on asking brokers questions than on events.

## Where it stands

On a quiet 32-core virtual machine, at `--scale 0.05` with eight stock producers:
`./weir bench capacity --tap --systems weir:0.6`, and `--stock-producer --systems flink:14` without.
The runs were made as the work went on, each on a fresh machine, so **they do not alternate** and
the ratios are rough. All but the second had a profiler attached. `verify` passed in all.

| In the burst | Node's CPUs: given, normal load, burst | Good | Node, ns | Producers, ns | Broker, ns | Log's bytes |
|---|---|---|---|---|---|---|
| Flink, no taps | 14, 2.02, 8.04 | 100% | 4,048 | 2,973 | 1,663 | |
| Taps, early | 0.5, 0.21, 0.34 | 62% | 172 | 3,926 | 1,448 | +6.0% |
| Taps, with a newer governor | 0.5, 0.19, 0.35 | 100% | 176 | 3,456 | 1,426 | +6.0% |
| Taps, at `9084a83` | 0.6, 0.19, 0.32 | 100% | 162 | 3,608 | 1,532 | +6.0% |

| | Aim | The two good runs | The first version |
|---|---|---|---|
| Good capacity, times Flink's | 25 | 23.0, 24.9 | 13 to 14 |
| With added producer CPU charged, and the broker's saving not credited | 10 | 6.1, 5.1 | 2.4 to 2.6 |
| Producer CPU, making the events included | +10% | +16%, +21% | +46% |
| Bytes in the log | +10% | +6.0% | +5.8% |
| Nodes' CPU in a 5x burst | 2x | 1.8x, 1.7x | 1.2 to 1.4x |

The first version's figures are from a quarter of the scale. The governor and the room for digests
changed after `9084a83`, and these runs were not repeated.

**A 20x burst is still missed.** From 100,000 to 2M events/s on 0.3 CPUs (`--scale 0.0125
--burst-factor 20`), every window was on time and `verify` passed, but 67%, 33% and 33% of groups
were good, on three successive commits. In the first two the governor shed blocks at a window's
start, which is mended below. In the last two, producers seem to have backed up. The first cost 105 ns an event.

**The worst layout** now works. With `--scale 0.0125 --partitions 20
--producers 16 --linger-ms 20 --scenario spread-keys` a node took 319 ns an event, all answers were good,
and the log grew by 8.6%. Producers took 4,824 ns. That is one run, with no untapped run beside it.

**Faults.** `./weir faults --profile taps --scale 0.002 --cpus 0.08` kept every promise through 12
faults, though 8 of 21 windows were late, and marked, on six cores that builds shared. With `--only
ALL_TAPS_DOWN` and the cores to itself, all 14 windows that five outages touched were on time, at
worst 1.01 s, and all 1,613 bounds held. With the digests topic deleted at 2M events/s, a node on 0.6
CPUs began to shed blocks within two seconds, and its latest result took 692 ms.

## In the producer

| Option | Result |
|---|---|
| Copies in reused pages, and one 64-byte object an event | Kept. The collector took 68 ns an event against 36 without a tap; it had added about 400. |
| Tell keys apart by a hash taken at the send | Kept. An acknowledgement then reads no page unless the event is given whole. |
| Digest acknowledgements a run of offsets at a time, with no lock between | Kept, though not timed by itself. The network thread takes 850 ns an event against 710. |
| Publish every 200 ms, not 100 | Kept. The tap's own threads take 97 ns an event, half of it compressing the events given whole. |
| Small digests of eight partitions in one record batch | Kept, for the worst layout. Not timed by itself. |
| Draw ranks from the tap's own sequence, so as to copy only what is kept | Not built: see below. |
| Touch the page ahead of the copy | Dropped: 398 ns at the send, against 305. |

A rank of the tap's own looked like the big gain. To price it, one thread took turns between a stock
producer and a tapped one with parts switched off. Added to a send of 1,794 ns, as the median of 24
turns, each of which varied by about 100 ns either way:

| | ns |
|---|---|
| The wrapper alone: a callback, and listening to the serializers | 86 |
| And a hash of the key, and a copy that stays in the cache, which the peek needs anyway | 166 |
| And the peek | 249 |
| And keeping the copy until it is acknowledged | 305 |

So it would save about 55 ns, and replay would then need every tap's ranks. What is left is spread
thin, and the first three lines alone are over a tenth of that send. **Ten percent is out of reach
for a tap that looks inside every event.**

## In the node

| Option | Result |
|---|---|
| Each lane fetches its digests itself, once a round, just after taps publish | Kept. A thread with a `KafkaConsumer` had taken a quarter of a small node, and a throttled lane took that thread's delay for the taps'. |
| Two questions to the log in a round, not three every 100 ms | Kept. |
| Outlines of fixed width, read where they lie | Kept. They grew from about four bytes to five, so `TapTest` now allows 4 bytes for its own outlines where it allowed 2. |
| Look a key up once for a run, at the sieve's gate | Kept. With the gates themselves, an outline costs 21 ns, from 52. |
| Leave digests in their topic when there is no room, not drop them after 3 s | Kept. With one room for all partitions, those stuck at a gap crowded out the rest, so each has a share. |

Late in a window an event costs a node 45 to 90 ns. The average is set by each window's first two
seconds, when reservoirs fill: most events of small groups are drawn, their digests are not worth
sending, and the log is read. Of 166 ns in one profile, 28 were decodes, 21 outlines, 17 LZ4, and
20 a single young collection.

## What went wrong

- **The benchmark was measuring its own heap.** Twelve stock producers shared a young generation of
  128 MB, and the collector took 1,180 of their 3,450 ns with no tap at all. With taps they fell
  behind. Each now has 256 MB, which lowers the baseline that the tap is held to.
- **A window's start was taken for lasting overload.** The governor judged a burst by what an event had
  cost at normal load, which with digests is several times more, and shed blocks eight seconds before
  the close. It now keeps the two usual costs apart, and goes back to the log's when digests stop.
- **A node told to use 0.02 CPUs never read at all**, since waiting alone kept it in debt.
- **A producer that backs up loses its copies.** Pages hold about a quarter of a second at 250,000
  events/s. In two trials the broker was slow, and a tenth of the events were then read from the log,
  most likely for that reason.
- Several trials ended with the generator behind its schedule, and gave no figures. Only one was
  after the heap was mended, with the log on a disk and the host short of CPU.
