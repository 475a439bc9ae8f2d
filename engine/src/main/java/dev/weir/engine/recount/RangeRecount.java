package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactScan;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.KnownExtents;
import dev.weir.core.recount.Obstacle;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.engine.Charter;
import dev.weir.engine.LogClock;
import dev.weir.engine.Worker;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.query.Decoders;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;

/** Adds up one query over a run of whole windows, in this process and on all its cores. */
public final class RangeRecount {

  private static final long PATIENCE_MS = 60_000;

  /** Each has a connection and a few buffers of some megabytes. */
  private static final int MOST_THREADS = 16;

  private final KafkaSettings kafka;
  private final Charter charter;
  private final Job job;
  private final long fromMs;
  private final long toMs;
  private final ExactTotals totals;
  private final AtomicInteger nextPartition = new AtomicInteger();

  /** For the windows that start in [fromMs, toMs). Both times are starts of windows. */
  public RangeRecount(
      KafkaSettings kafka, Charter charter, Job job, Query query, long fromMs, long toMs) {
    this.kafka = kafka;
    this.charter = charter;
    this.job = job;
    this.fromMs = fromMs;
    this.toMs = toMs;
    totals = new ExactTotals(job, query);
  }

  /**
   * Reads the log, and waits if the last window is still open.
   *
   * @throws SetupException unless the totals are complete and exact
   */
  public ExactTotals run() {
    try (Admin admin = kafka.admin();
        TopicReader reader = new TopicReader(kafka, admin)) {
      int partitions = reader.partitions(job.topic());
      LogClock clock =
          new LogClock(kafka, admin, new Topics(job.namespace()), job.topic(), job.windowMs());
      Worker ticking = new Worker("clock", clock, new CompletableFuture<>());
      try {
        while (clock.nowMs() < toMs) {
          Worker.rest(toMs - clock.nowMs());
        }
        KnownExtents known = reader.extents(job, charter, fromMs, toMs);
        checkNothingWasLost(known, partitions);
        IntStream.range(0, Math.min(MOST_THREADS, partitions))
            .parallel()
            .forEach(thread -> readPartitions(partitions, known, clock));
      } finally {
        ticking.abandon();
      }
    } catch (KafkaException e) {
      throw new SetupException("Cannot read the log: " + e.getMessage(), e);
    }
    return totals;
  }

  private void checkNothingWasLost(KnownExtents known, int partitions) {
    if (known.lossyWindowMs().isPresent()) {
      Instant window = Instant.ofEpochMilli(known.lossyWindowMs().getAsLong());
      throw refusal("The window at " + window, Obstacle.INPUT_LOST);
    }
    if (partitions < known.partitions()) {
      throw refusal("Partition " + partitions, Obstacle.INPUT_LOST);
    }
  }

  private void readPartitions(int partitions, KnownExtents known, LogClock clock) {
    var scanning =
        new Scanner.Setup(
            totals.layout(), Decoders.of(totals.layout().job()), 0, 1, (p, offset, why) -> {});
    try (var input = new InputReader(kafka, job.topic(), clock, charter::isInput, PATIENCE_MS)) {
      for (int p = nextPartition.getAndIncrement();
          p < partitions;
          p = nextPartition.getAndIncrement()) {
        var range = new ExactScan.Range(p, fromMs, toMs, known.of(p));
        ExactScan scan = new ExactScan(scanning, range, 0, this::add);
        input.begin(scan);
        while (!scan.isDone()) {
          input.step();
        }
        if (scan.obstacle().isPresent()) {
          nextPartition.set(partitions); // The other threads need not begin any more.
          throw refusal("Partition " + p, scan.obstacle().get());
        }
      }
    }
  }

  private synchronized void add(List<Partial> partials) {
    if (!totals.add(partials.get(0))) {
      throw refusal("Partition " + partials.get(0).spans().get(0).partition(), Obstacle.TOO_LARGE);
    }
  }

  private static SetupException refusal(String what, Obstacle why) {
    return new SetupException(
        "%s cannot be recounted: %s. Leave that time out with --from and --to."
            .formatted(what, why.explanation()));
  }
}
