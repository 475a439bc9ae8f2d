package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.gateway.store.ResultStore;
import java.util.concurrent.ThreadLocalRandom;

/** Saves a store's sums whenever about a minute's worth of results or recounts has been added. */
final class SnapshotSaver implements RetryingThread.Work {

  private static final long WORTH_SAVING_MS = 60_000;

  /** It looks at random times, so that gateways seldom all write the same snapshot. */
  private static final long MOST_PAUSE_MS = 4000;

  private final ResultStore store;
  private final SnapshotTopic topic;
  private final int worthSaving;
  private long dueVersion;

  SnapshotSaver(ResultStore store, SnapshotTopic topic) {
    this.store = store;
    this.topic = topic;
    Job job = store.job();
    int windows = (int) Math.max(1, WORTH_SAVING_MS / job.windowLengthMs());
    worthSaving = windows * store.shards() * job.queries().size();
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(MOST_PAUSE_MS / 4, MOST_PAUSE_MS));
      if (store.ready() && store.version() >= dueVersion) {
        dueVersion = store.version() + worthSaving;
        topic.save(store.snapshot(), worthSaving);
      }
    }
  }
}
