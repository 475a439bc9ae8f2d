package dev.weir.gateway.log;

import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.Collections;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link LiveResultFollower} to keep a store up to date. Much of what a store holds is
 * offsets, so if a topic is created again, truncated or given more shards, this empties the store
 * and starts a new follower.
 */
public final class StoreRebuildSupervisor implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(StoreRebuildSupervisor.class);

  private static final long CHECK_EVERY_MS = 3000;

  private final KafkaSettings kafka;
  private final ResultStore store;
  private final Function<ResultTopicIds, LiveResultFollower> starting;
  private final RetryingThread watching = new RetryingThread("weir-origin", this::watch);

  private volatile LiveResultFollower results;
  private volatile boolean closed;
  private ResultTopicIds origin;

  /** Calls {@code onWindow} whenever a window has been completed. */
  public StoreRebuildSupervisor(
      KafkaSettings kafka,
      ResultStore store,
      JobHistoryFollower history,
      LongSupplier clock,
      DoubleSupplier rebuildCpus,
      Runnable onWindow) {
    this(
        kafka,
        store,
        found ->
            new LiveResultFollower(
                kafka, found, store, history, Optional.of(clock), rebuildCpus, onWindow));
  }

  private StoreRebuildSupervisor(
      KafkaSettings kafka,
      ResultStore store,
      Function<ResultTopicIds, LiveResultFollower> starting) {
    this.kafka = kafka;
    this.store = store;
    this.starting = starting;
  }

  /** For a command, which takes the rollups that gateways save, and writes and deletes nothing. */
  public static StoreRebuildSupervisor readOnly(
      KafkaSettings kafka, ResultStore store, JobHistoryFollower history) {
    return new StoreRebuildSupervisor(
        kafka,
        store,
        found ->
            new LiveResultFollower(
                kafka, found, store, history, Optional.empty(), () -> 1, () -> {}));
  }

  public void start() {
    watching.start();
  }

  /** Whether the store was lately seen to hold the end of the results topic. */
  public boolean current() {
    LiveResultFollower now = results;
    return now != null && now.current();
  }

  /** Saves the periods in progress, and nothing after that. */
  public void saveLastRollups() throws InterruptedException {
    LiveResultFollower now = results;
    if (now != null) {
      now.saveLastRollups();
    }
  }

  private void watch() throws InterruptedException {
    TopicNames topics = new TopicNames(store.job().namespace());
    try (Admin admin = ProvenAdmin.of(kafka)) {
      while (true) {
        ResultTopicIds found = ResultTopicIds.of(admin, topics);
        LiveResultFollower old = results;
        boolean isRaised = Collections.max(store.versions().shardCounts()) > store.shards();
        if (old != null && (isRaised || found.replaces(origin) || old.isOutOfRange())) {
          LOG.warn(
              "The results or recounts topic {}. Reading both afresh.",
              isRaised ? "has more shards" : "is new or has lost records");
          results = null;
          old.stop();
          store.clear();
        }
        if (results == null) {
          begin(found);
        }
        Thread.sleep(CHECK_EVERY_MS);
      }
    }
  }

  private synchronized void begin(ResultTopicIds found) {
    if (!closed) {
      origin = found;
      results = starting.apply(found);
      results.start();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    watching.close();
    LiveResultFollower last = results;
    if (last != null) {
      last.close();
    }
  }
}
