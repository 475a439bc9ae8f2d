package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.RollupWriter;
import dev.weir.kafka.RepeatedFailure;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Saves a store's rollups, and then a snapshot, whenever about a minute's worth of results or
 * recounts has been added.
 */
final class SnapshotSaver implements RetryingThread.Work {

  private static final long WORTH_SAVING_MS = 60_000;

  /** It looks at random times, so that gateways seldom all write the same thing. */
  private static final long MOST_PAUSE_MS = 4000;

  private final ResultStore store;
  private final SnapshotTopic snapshots;
  private final RollupTopics rollups;
  private final RollupWriter writer;
  private final RepeatedFailure failures = RepeatedFailure.tolerated("Rollups cannot be saved");
  private final int worthSaving;
  private long dueVersion;

  SnapshotSaver(ResultStore store, SnapshotTopic snapshots, RollupTopics rollups) {
    this.store = store;
    this.snapshots = snapshots;
    this.rollups = rollups;
    writer = new RollupWriter(store, rollups);
    Job job = store.job();
    int windows = (int) Math.max(1, WORTH_SAVING_MS / job.windowLengthMs());
    worthSaving = windows * store.shards() * job.queries().size();
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(MOST_PAUSE_MS / 4, MOST_PAUSE_MS));
      try (rollups) {
        if (store.ready() && store.revision() >= dueVersion) {
          dueVersion = store.revision() + worthSaving;
          boolean isWritten = saveQuarters();
          snapshots.save(store.snapshot(), worthSaving);
          while (isWritten && writer.saveNextDay()) {
            RetryingThread.stopIfClosed();
          }
        } else if (!store.ready() && writer.hasOldQuarters()) {
          saveQuarters();
        }
      }
    }
  }

  /** Says whether it could. A snapshot is worth saving even if not. */
  private boolean saveQuarters() {
    try {
      boolean exists = rollups.readIndexInto(store.archive());
      if (exists) {
        writer.saveQuarters();
      }
      store.archive().setWritten(exists);
      failures.succeeded();
      return exists;
    } catch (InterruptException stopping) {
      throw stopping;
    } catch (KafkaException e) {
      store.archive().setWritten(!(e instanceof AuthorizationException));
      failures.failed(e);
      return false;
    }
  }
}
