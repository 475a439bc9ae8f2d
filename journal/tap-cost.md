# Making the tap cheaper

**Problem.** The first tap missed all three of its CPU aims, and its producers could not send 2M
events/s. Profiles showed why: each event was copied to the heap and outlived a young collection, and
a node spent more on asking brokers questions than on events.

RESULTS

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
