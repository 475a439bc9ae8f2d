# The tap: a cache of the log, not a second sample

A sampling reader still fetches and decompresses every event. That is the floor under good capacity,
and only the producer can remove it. The aims were 25 times Flink's capacity, 10 times with the
producer's and broker's added CPU charged, and at most 10% more producer CPU and log bytes. **The
bytes aim was met. The three CPU aims were not.**

## What a digest should be

- **Sums per stratum, and the tap's own sample.** The smallest digest. But with producers
  interleaved, its offsets are scattered and it is all or nothing, so partials, checkpoints and
  tiling would need sets of ranges. Replay would need every tap's thresholds, and a stingy tap would
  widen bounds, which is more than a change of cost. Not built.
- **Outlines, and the events that the reader might draw** (chosen). The tap shares the reader's hash
  and plan, and gives a superset of its sample. A wrong guess costs a fetch. Partials equal the log's
  bit for bit, which a test can check outright, and the estimator, the trail's format and the merger
  did not change. The price is about four bytes and a table lookup for every event, so a reader's
  cost still grows with the rate.
- **Skipping blocks** needs no producer, and Weir does it as a last resort. It loses exact counts:
  in a run that shed nearly all blocks, no answer was good.

The hard part is guessing how full the reader's reservoirs are when other producers fill them too.
The tap knows from offsets how many events the partition has had, and from the plan each stratum's
share of them. Two taps on each partition spared the reader 97% of a burst's events.

## Measured

`./weir bench tap --scale 0.0125 --cpus 0.3`: 100,000 to 500,000 events/s, three alternating runs, on
eight cores of a busy machine. That is a quarter of the scale intended, because those cores could not
drive more through stock producers. Weir's answers were all good, at most 362 ms after the close.

| In the burst, ns an event | With taps | Flink, without |
|---|---|---|
| Nodes | 352, 363, 362 | 4,612, 5,087, 4,910 (late in the third run) |
| Producers, making events included | 4,923, 5,014, 5,235 | 3,352, 3,423, 3,586 |
| Broker | 1,365, 1,358, 1,393 | 1,900, 1,760, 1,772 |

| | Aim | Got |
|---|---|---|
| Good capacity, times Flink's | 25 | 13.1, 14.0, 13.6 |
| With added producer CPU charged, and the broker's saving not credited | 10 | 2.4, 2.6, 2.4 |
| Producer CPU | +10% | +47%, +47%, +46% |
| Bytes in the log, in a burst | +10% | +5.8% (about +12% at normal load) |
| Nodes' CPU in a 5x burst | 2x | 1.3x, 1.2x, 1.4x |

The node used 0.17 cores in the burst and 0.14 at a fifth of the rate. So at this scale most of it is
fixed cost and the 5% of events that are decoded; the ratio at a larger scale is not measured.

**A 20x burst**, from 30,000 to 600,000 events/s on a quota of 0.25 cores, used 0.20 against 0.18
before it. All three windows were on time and honest, but only two were within ±1%. One run.

**The worst layout** was 16 producers, each writing batches of about 30 events to all of 20
partitions, with keys spread. Digests were about 10% of the log's bytes and covered 82-86% of events.
The producers saturated their cores and fell behind, so there is no figure for capacity. They took
13,000 ns an event, against 7,100-7,800 without taps in other runs, and the node did no better than
the 955-990 ns that it took without. The tap is not worth having there.

**Faults.** `./weir faults --profile TAPS` passed with 11 faults in digests, nodes and brokers. With
every tap cut off three times at peak, all 8 windows touched were on time, at worst 1.03 s after the
close, and all 1,440 bounds of the run held.

## Summing exactly inside the producer

`./weir bench in-producer`, with no Kafka around it. The best of five noisy rounds:

| | ns an event | Bytes an event, uncompressed |
|---|---|---|
| Tap | 614 | 23.5 |
| Sum, decoding each event | 894 | 0.09 |
| Sum, from fields that the application already has | 136 | 0.09 |

**If you own the producers and your queries rarely change, sum in the producer.** It is exact, cheaper
than the tap if the fields are at hand, and leaves nodes next to nothing to do. The figures leave out
what it takes to count each event once across crashes, which needs offsets, as the tap does. The tap
is for when a new query or breakdown must not need a producer release, or an application cannot be
changed beyond one line.

## What went wrong

- **Shed blocks locked digests out.** A reader that had shed blocks had emptier reservoirs than taps
  supposed, drew outlines, went to the log, and shed more: it took 0.1-0.5% of events from digests.
  Now such a window asks for less, and plans allow for shed blocks.
- **Peeking at the acknowledgement** read cold memory, and was 16% of the producer's Java samples.
  At the send it is 7%.
- **The producer's cost was guessed at about 280 ns, and is 1,600.** The rank needs the offset, so
  every event is copied and kept until it is acknowledged. The collector took about 400 ns an event
  in a tapped producer, and publishing about 100. Keeping copies in reused chunks is the next thing
  to try, but the peek alone leaves little of a 10% allowance.
- Four tapped trials were lost to pauses of the whole test machine, and are not counted above.
