package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RepeatedFailure;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Follows the corrections topic, from the time at which a store first hears of stragglers. They are
 * few, and a store passes over those that it has, so saved sums need no cursor. For one thread.
 */
final class CorrectionReader implements AutoCloseable {

  private static final long PATIENCE_MS = 10_000;

  private final KafkaSettings kafka;
  private final RepeatedFailure failures = RepeatedFailure.tolerated("Corrections cannot be read");
  private final ResultStore store;
  private final long resumeMs;
  private final ResultReaderFactory readers;
  private final List<ShardResult> news = new ArrayList<>();

  /** Null until it is needed, and after a failure. */
  private BatchFollower tail;

  private long waitsUntilMs;

  CorrectionReader(
      KafkaSettings kafka, ResultStore store, ResultReaderFactory readers, long resumeMs) {
    this.resumeMs = resumeMs;
    this.kafka = kafka;
    this.store = store;
    this.readers = readers;
  }

  /**
   * Hands the receiver what has come. The first time it reads to the end, and after that it does
   * not wait. A failure leaves totals open, and must not hold up recounts.
   */
  void takeNews(Receiver receiver) throws InterruptedException {
    try {
      if (tail == null && store.knowsOfStragglers()) {
        open();
      }
      for (boolean more = tail != null; more; more = isCatchingUp()) {
        tail.poll(shard -> true, isCatchingUp() ? BatchFollower.WAIT_MS : 0);
        while (!news.isEmpty()) {
          receiver.take(news.remove(0));
        }
      }
    } catch (InterruptException stopping) {
      throw stopping;
    } catch (KafkaException e) {
      failures.failed(e);
      store.archive().noteLoss();
      close();
    }
  }

  /** May wait for old rows. */
  interface Receiver {
    void take(ShardResult correction) throws InterruptedException;
  }

  private boolean isCatchingUp() {
    return tail.completeAsOfMs() == 0 && BatchFollower.nowMs() < waitsUntilMs;
  }

  private void open() {
    String topic = readers.nameOf(ResultTopic.CORRECTIONS);
    try (Admin admin = ProvenAdmin.of(kafka)) {
      long[] positions =
          new OffsetsByTime(admin, topic, store.shards()).last(store.horizonMs(), resumeMs);
      var reader = readers.open(ResultTopic.CORRECTIONS, positions, news::addAll);
      tail = new BatchFollower(kafka, topic, positions, reader::take);
      waitsUntilMs = BatchFollower.nowMs() + PATIENCE_MS;
    }
  }

  @Override
  public void close() {
    if (tail != null) {
      tail.close();
      tail = null;
    }
  }
}
