package dev.weir.gateway.log;

import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Result;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Unanswerable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store up with the recounts topic, once the store has the day's results. It has a thread
 * of its own because a recount may have to wait for old rows, and no live result may wait for that.
 */
final class RecountFollower implements Persistent.Work {

  private static final Logger LOG = LoggerFactory.getLogger(RecountFollower.class);

  private static final long PAUSE_MS = 50;

  /** Recounts are rare and in no hurry, and a small node feels every poll. */
  private static final long IDLE_MS = 1000;

  private final KafkaSettings kafka;
  private final Store store;
  private final Groups groups;
  private final LongSupplier resultsCompleteAsOfMs;
  private final String topic;
  private final Queue<Result> waiting = new ArrayDeque<>();

  // Kept from one attempt to the next.
  private long[] positions;
  private Loader loader;

  RecountFollower(
      KafkaSettings kafka, Store store, Groups groups, LongSupplier resultsCompleteAsOfMs) {
    this.kafka = kafka;
    this.store = store;
    this.groups = groups;
    this.resultsCompleteAsOfMs = resultsCompleteAsOfMs;
    this.topic = new Topics(store.job().namespace()).recounts();
  }

  @Override
  public void run() throws InterruptedException {
    while (!store.summed()) {
      Thread.sleep(PAUSE_MS);
    }
    try {
      follow();
    } catch (UnknownTopicOrPartitionException | AuthorizationException e) {
      store.expectRecounts(false); // Totals are right without them, only wider.
      throw e;
    }
  }

  private void follow() throws InterruptedException {
    if (loader == null) {
      positions = start();
      loader = new Loader(store.job(), true, groups, positions, waiting::addAll);
    }
    try (Tail tail = new Tail(kafka, topic, positions, loader::take)) {
      while (true) {
        Persistent.stopIfClosed();
        long[] before = positions.clone();
        tail.poll(shard -> true, Tail.WAIT_MS);
        for (long seenMs = Tail.nowMs(); !waiting.isEmpty(); waiting.remove()) {
          add(waiting.element(), seenMs);
        }
        if (tail.completeAsOfMs() > 0) {
          store.expectRecounts(false);
          Thread.sleep(Arrays.equals(before, positions) ? IDLE_MS : 0);
        }
      }
    }
  }

  /** A recount is written after its window, so those before the horizon are of no use. */
  private long[] start() {
    try (Admin admin = kafka.admin()) {
      Landmarks landmarks = new Landmarks(admin, topic, store.shards());
      long[] offsets = landmarks.at(landmarks.newestMs() - store.horizonMs());
      Cursor done = store.snapshot().recounts();
      Arrays.setAll(offsets, shard -> Math.max(offsets[shard], done.offset(shard) + 1));
      return offsets;
    }
  }

  private void add(Result recount, long seenMs) throws InterruptedException {
    // Its result was committed first, but may not have been read yet.
    while (!store.hasResultOf(recount) && resultsCompleteAsOfMs.getAsLong() <= seenMs) {
      Thread.sleep(PAUSE_MS);
    }
    while (true) {
      try {
        store.addRecount(recount);
        return;
      } catch (Unanswerable notYet) {
        Optional<Unanswerable> failure =
            notYet.retryAfter().map(read -> read.join()).orElse(Optional.of(notYet));
        if (failure.isPresent() && failure.get().why() == Unanswerable.Why.FORGOTTEN) {
          LOG.warn(
              "Totals cannot use the recount of {}: {}",
              recount.startMs(),
              failure.get().getMessage());
          return;
        }
        Thread.sleep(failure.isPresent() ? Tail.WAIT_MS : 0);
      }
    }
  }
}
