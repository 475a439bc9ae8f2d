package dev.weir.engine.arrival;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.sample.EventBatch;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads given offsets with an ordinary consumer, and blocks until it has. For one thread. */
public final class ConsumerRangeReader implements AutoCloseable {
  /** A new leader may report a shorter log than it has, for about this long at most. */
  private static final Duration SHORT_LOG_PATIENCE = Duration.ofSeconds(5);

  /** A low estimate of a record's size, so that a short range is not read far beyond its end. */
  private static final int LEAST_RECORD_BYTES = 200;

  private static final int PARTITIONS_AT_ONCE = 32;

  private final String topic;
  private final ConsumerFetcher fetcher;

  public ConsumerRangeReader(KafkaSettings kafka, String topic) {
    this.topic = topic;
    fetcher = new ConsumerFetcher(kafka, topic, PARTITIONS_AT_ONCE, partition -> 0);
  }

  /**
   * Hands over each batch that has an offset in [from, to).
   *
   * @param patience how long to go on without progress
   * @throws OffsetOutOfRangeException if the log no longer holds them
   */
  public void read(
      int partition, long from, long to, Duration patience, Consumer<EventBatch> each) {
    long progressNs = System.nanoTime();
    for (long position = from; position < to; ) {
      Fetched<?> fetched = fetch(partition, position, to);
      long stuckNs = System.nanoTime() - progressNs;
      String where = topic + "-" + partition + " at offset " + position;
      if (fetched != null && !fetched.batches().isEmpty()) {
        fetched.batches().stream().filter(batch -> batch.baseOffset() < to).forEach(each);
        position = fetched.nextOffset(position);
        progressNs = System.nanoTime();
      } else if (fetched != null
          && (fetched.outcome() != Outcome.READ || stuckNs > SHORT_LOG_PATIENCE.toNanos())) {
        throw new OffsetOutOfRangeException("The log no longer holds " + where);
      } else if (stuckNs > patience.toNanos()) {
        throw new TimeoutException("Cannot read " + where);
      }
    }
  }

  /** Null if the partition could not be read. */
  private Fetched<?> fetch(int partition, long from, long to) {
    int bytes = (int) Math.min(Integer.MAX_VALUE, (to - from) * LEAST_RECORD_BYTES);
    List<Map<Integer, Fetched<?>>> answers = new ArrayList<>();
    fetcher.fetch(List.of(new Want(partition, 0, from, Optional.empty(), bytes)), answers::add);
    while (answers.isEmpty()) {
      fetcher.poll(true);
    }
    return answers.get(0).get(partition);
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
