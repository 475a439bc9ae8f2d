package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.RollupWriter;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.follow.BatchFollower;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a store's rollups, and then a snapshot. It does so whenever about a minute's worth of
 * results or recounts has been added, and also by the clock, since results may be rare or stop.
 */
final class SnapshotSaver implements RetryingThread.Work {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSaver.class);
  private static final long WORTH_SAVING_MS = 60_000;
  private static final long LOOK_EVERY_MS = 30_000;
  private static final long WAIT_FOR_RECOUNTS_MS = 5 * 60_000;

  /** It looks at random times, so that gateways seldom all write the same thing. */
  private static final long MOST_PAUSE_MS = 4000;

  /** A gateway that is told to stop waits no longer than this for its last save. */
  private static final long LAST_SAVE_MS = 10_000;

  /** The stamp of the newest result, and the {@link BatchFollower#nowMs} at which it was so. */
  private record Sighting(long commitMs, long atMs) {}

  private final ResultStore store;
  private final SnapshotTopic snapshots;
  private final RollupTopics rollups;
  private final LongSupplier clock;
  private final LongSupplier addedAsOfMs;
  private final RollupWriter writer;
  private final RepeatedFailure failures = RepeatedFailure.tolerated("Rollups cannot be saved");
  private final CountDownLatch finishing = new CountDownLatch(1);
  private final CountDownLatch finished = new CountDownLatch(1);
  private final int worthSaving;

  private Sighting sighting = new Sighting(0, 0);
  private long dueVersion;
  private long dueAtMs = BatchFollower.nowMs();

  /**
   * Takes the log's clock.
   *
   * @param addedAsOfMs gives the last {@link BatchFollower#nowMs} at which the store had been given
   *     every result and recount
   */
  SnapshotSaver(
      ResultStore store,
      SnapshotTopic snapshots,
      RollupTopics rollups,
      LongSupplier clock,
      LongSupplier addedAsOfMs) {
    this.store = store;
    this.snapshots = snapshots;
    this.rollups = rollups;
    this.clock = clock;
    this.addedAsOfMs = addedAsOfMs;
    writer = new RollupWriter(store, rollups);
    Job job = store.job();
    int windows = (int) Math.max(1, WORTH_SAVING_MS / job.windowLengthMs());
    worthSaving = windows * store.shards() * job.queries().size();
  }

  @Override
  public void run() throws InterruptedException {
    while (!finishing.await(
        ThreadLocalRandom.current().nextLong(MOST_PAUSE_MS / 4, MOST_PAUSE_MS),
        TimeUnit.MILLISECONDS)) {
      writer.advanceTo(clock.getAsLong());
      try (rollups) {
        if (store.ready() && isDue()) {
          saveAll();
        } else if (!store.ready() && writer.hasOldQuarters()) {
          saveQuarters();
        }
      }
    }
    try (rollups) {
      writer.finish();
      saveAll();
    } finally {
      finished.countDown();
    }
  }

  /** Large sums that recounts will soon replace are not worth their gigabytes, for a while. */
  private boolean isDue() {
    long nowMs = BatchFollower.nowMs();
    return (store.revision() >= dueVersion || nowMs >= dueAtMs)
        && (nowMs >= dueAtMs + WAIT_FOR_RECOUNTS_MS || !store.awaitsRecounts());
  }

  /** For another thread. Has it save the periods in progress too, and waits a while for that. */
  void finish() throws InterruptedException {
    finishing.countDown();
    if (!finished.await(LAST_SAVE_MS, TimeUnit.MILLISECONDS)) {
      LOG.warn("The latest rollups are not saved. The next gateway makes them from the results.");
    }
  }

  private void saveAll() throws InterruptedException {
    dueAtMs = BatchFollower.nowMs() + LOOK_EVERY_MS;
    long revision = store.revision();
    boolean isWritten = saveQuarters();
    if (revision >= dueVersion) {
      dueVersion = revision + worthSaving;
      writer.snapshot().ifPresent(snapshot -> snapshots.save(snapshot, worthSaving));
    }
    while (isWritten && writer.saveNextDay()) {
      RetryingThread.stopIfClosed();
    }
    if (isWritten && addedAsOfMs.getAsLong() > sighting.atMs) {
      writer.markSaved(sighting.commitMs);
      sighting = new Sighting(store.newestCommitMs(), BatchFollower.nowMs());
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
