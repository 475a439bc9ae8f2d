package dev.weir.gateway.log;

import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobHistoryFollower;
import dev.weir.gateway.store.ExpiringResults;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.store.UnsavedResults;
import dev.weir.gateway.table.DiskCache;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Looks for results that are half way to expiring, and that no rollup has. */
public final class ExpiryWatch implements RetryingThread.Work {
  private static final long USUAL_RETENTION_MS = Duration.ofDays(7).toMillis();

  /** A quarter of an hour is not saved until it has passed. */
  private static final long LEAST_AGE_MS = Duration.ofMinutes(30).toMillis();

  private static final long LOOK_EVERY_MS = Duration.ofMinutes(10).toMillis();
  private static final long PAUSE_MS = 10_000;
  private static final long LARGEST_RESULT_BYTES = 1L << 30;

  private final KafkaSettings kafka;
  private final ResultStore store;
  private final KafkaPastResults past;
  private final LongSupplier clock;

  /** Takes the log's clock. */
  ExpiryWatch(
      KafkaSettings kafka,
      ResultStore store,
      ResultReaderFactory readers,
      CpuShare cpu,
      LongSupplier clock) {
    this.kafka = kafka;
    this.store = store;
    this.clock = clock;
    past = new KafkaPastResults(kafka, store.shards(), readers, cpu);
  }

  /** For a command. It finds nothing if it may not read the rollups, or there are no results. */
  public static Optional<ExpiringResults> lookOnce(
      KafkaSettings kafka, TopicNames topics, long nowMs) {
    JobHistory history = JobHistory.read(kafka, topics).orElseThrow();
    ResultStore store =
        ResultStore.of(history, new StoreRoom(LARGEST_RESULT_BYTES, DiskCache.NONE));
    var readers = new ResultReaderFactory(store, new JobHistoryFollower(kafka, topics, history));
    try (Admin admin = ProvenAdmin.of(kafka)) {
      new RollupTopics(kafka, topics, history.first().id()).readIndexInto(store.archive());
      long logMs = Math.max(nowMs, new OffsetsByTime(admin, topics.results(), 1).newestMs());
      return new ExpiryWatch(kafka, store, readers, new CpuShare(() -> 1), () -> logMs).look();
    } catch (AuthorizationException | UnknownTopicOrPartitionException cannotTell) {
      return Optional.empty();
    }
  }

  @Override
  public void run() throws InterruptedException {
    for (long dueMs = 0; ; Thread.sleep(PAUSE_MS)) {
      if (clock.getAsLong() >= dueMs || store.archive().expiring().isPresent()) {
        dueMs = clock.getAsLong() + LOOK_EVERY_MS;
        store.archive().setExpiring(look());
      }
    }
  }

  private Optional<ExpiringResults> look() {
    long retentionMs = retentionMs();
    if (retentionMs < 0) {
      return Optional.empty();
    }
    return new UnsavedResults(
            store, past, clock.getAsLong() - Math.max(LEAST_AGE_MS, retentionMs / 2))
        .oldest()
        .map(
            its ->
                new ExpiringResults(
                    its.query(), its.positionMs(), its.committedMs() + retentionMs));
  }

  private long retentionMs() {
    String results = new TopicNames(store.job().namespace()).results();
    try (Admin admin = ProvenAdmin.of(kafka)) {
      return InputSettingsWatcher.settingsOf(admin, results, new DescribeConfigsOptions())
          .map(config -> Long.parseLong(config.get("retention.ms").value()))
          .orElse(USUAL_RETENTION_MS);
    }
  }
}
