package dev.weir.lab.firehose;

import java.util.Collections;
import java.util.Iterator;
import java.util.SplittableRandom;

/** One partition's batches, which come due as a Poisson process that waits for nobody. */
final class PartitionSchedule {
  private final LoadOptions load;
  private final int partition;
  private final PrebuiltBatchPool pool;
  private final long startMs;
  private final SplittableRandom random;

  private Iterator<PrebuiltBatch> run = Collections.emptyIterator();
  private PrebuiltBatch batch;
  private double elapsedMs;

  PartitionSchedule(LoadOptions load, int partition, PrebuiltBatchPool pool, long startMs) {
    this.load = load;
    this.partition = partition;
    this.pool = pool;
    this.startMs = startMs;
    random = new SplittableRandom(new SplittableRandom(load.seed).nextLong() + partition);
    advance();
  }

  int partition() {
    return partition;
  }

  /** The next to send. */
  PrebuiltBatch batch() {
    return batch;
  }

  long dueMs() {
    return startMs + (long) elapsedMs;
  }

  void advance() {
    if (!run.hasNext()) {
      run = pool.draw(random, load, elapsedMs).iterator();
    }
    batch = run.next();
    double eventsPerMs = pool.share() * load.rateAt(elapsedMs) / 1000;
    elapsedMs += random.nextExponential() * batch.events() / eventsPerMs;
  }
}
