package dev.weir.lab.firehose;

import dev.weir.tools.traffic.EventWriter;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The batches from which one partition's are drawn. With hashed keys each partition has its own;
 * otherwise all have the same.
 *
 * @param share the partition's share of all events
 * @param runBatches how many consecutive batches are drawn together, to keep a run of one group
 *     whole
 */
record PrebuiltBatchPool(List<PrebuiltBatch> batches, double share, int runBatches) {
  /** With churn, a pool's events span this long, and its ids then come round again. */
  private static final long CHURN_CYCLE_MS = 30_000;

  /** Batches are then drawn from so long a stretch of the pool, which moves with the time. */
  private static final long CHURN_STRETCH_MS = 2000;

  /** The pools of some partitions. One to which no key is hashed has none. */
  static Map<Integer, PrebuiltBatchPool> forPartitions(
      Collection<Integer> partitions, LoadOptions load) {
    Traffic traffic = load.traffic();
    long events = (long) load.pool * load.batch;
    int runBatches = (load.run + load.batch - 1) / load.batch;
    Map<Integer, PrebuiltBatchPool> pools = new TreeMap<>();
    if (load.keys != KeyPartitioning.HASHED) {
      List<PrebuiltBatch> shared = pack(LongStream.range(0, events).toArray(), traffic, load);
      partitions.forEach(
          p -> pools.put(p, new PrebuiltBatchPool(shared, 1.0 / load.partitions, runBatches)));
      return pools;
    }
    Map<Integer, LongStream.Builder> numbers = new TreeMap<>();
    partitions.forEach(partition -> numbers.put(partition, LongStream.builder()));
    GeneratedAdEvent event = new GeneratedAdEvent();
    long seen = 0;
    for (long taken = 0; taken < events && seen < events * load.partitions; seen++) {
      traffic.describe(seen, seen / load.run, 0, event);
      if (numbers.containsKey(event.partition())) {
        numbers.get(event.partition()).add(seen);
        taken++;
      }
    }
    for (int partition : partitions) {
      long[] own = numbers.get(partition).build().toArray();
      if (own.length > 0) {
        double share = (double) own.length / (double) seen;
        pools.put(partition, new PrebuiltBatchPool(pack(own, traffic, load), share, runBatches));
      }
    }
    return pools;
  }

  private static List<PrebuiltBatch> pack(long[] numbers, Traffic traffic, LoadOptions load) {
    return IntStream.range(0, (numbers.length + load.batch - 1) / load.batch)
        .parallel()
        .mapToObj(
            index -> {
              List<GeneratedAdEvent> events = new ArrayList<>();
              int end = Math.min(numbers.length, (index + 1) * load.batch);
              for (int i = index * load.batch; i < end; i++) {
                GeneratedAdEvent event = new GeneratedAdEvent();
                traffic.describe(
                    numbers[i],
                    numbers[i] / load.run,
                    load.churns() ? CHURN_CYCLE_MS * i / numbers.length : 0,
                    event);
                events.add(event);
              }
              return new PrebuiltBatch(events, new EventWriter(traffic), load);
            })
        .toList();
  }

  /** The batches to send next. Over time, every batch is equally likely to be among them. */
  List<PrebuiltBatch> draw(RandomGenerator random, LoadOptions load, double elapsedMs) {
    int runs = (batches.size() + runBatches - 1) / runBatches;
    double run =
        load.churns()
            ? (elapsedMs + CHURN_STRETCH_MS * random.nextDouble()) * runs / CHURN_CYCLE_MS % runs
            : random.nextInt(runs);
    int from = runBatches * (int) run;
    return batches.subList(from, Math.min(batches.size(), from + runBatches));
  }
}
