package dev.weir.kafka.follow;

import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ThreadProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads ranges of Weir's own topics, on the caller's thread. Every method throws a {@link
 * KafkaException} if Kafka refuses, or makes no progress for the reader's patience. For one thread.
 */
public final class TopicReader implements AutoCloseable {
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(20);

  private final KafkaSettings kafka;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Duration patience;

  /** One that reads committed records. */
  public TopicReader(KafkaSettings kafka) {
    this(kafka, IsolationLevel.READ_COMMITTED, USUAL_PATIENCE);
  }

  public TopicReader(KafkaSettings kafka, IsolationLevel level, Duration patience) {
    this.kafka = kafka;
    this.patience = patience;
    consumer = kafka.briefConsumer(level);
  }

  /** In order; empty if there is no such topic. */
  public List<TopicPartition> partitionsOf(String topic) {
    return IntStream.range(0, consumer.partitionsFor(topic, patience).size())
        .mapToObj(number -> new TopicPartition(topic, number))
        .toList();
  }

  public long start(TopicPartition partition) {
    return consumer.beginningOffsets(List.of(partition), patience).get(partition);
  }

  public long end(TopicPartition partition) {
    return ends(List.of(partition)).get(partition);
  }

  public Map<TopicPartition, Long> ends(List<TopicPartition> partitions) {
    return consumer.endOffsets(partitions, patience);
  }

  /** The first offset that is stamped at or after a time, if there is one. */
  public OptionalLong offsetAt(TopicPartition partition, long timeMs) {
    var found =
        consumer.offsetsForTimes(Map.of(partition, Math.max(0, timeMs)), patience).get(partition);
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.offset());
  }

  /** Reads all that a topic holds now. One that does not exist holds nothing. */
  public void readAll(String topic, RecordSink sink) {
    readRanges(partition -> 0, ends(partitionsOf(topic)), sink, () -> false);
  }

  /** Reads from a time to the present end. */
  public void readSince(TopicPartition partition, long timeMs, RecordSink sink) {
    long end = end(partition);
    readRange(partition, offsetAt(partition, timeMs).orElse(end), end, sink);
  }

  /** Reads what is left of the offsets from {@code from} up to, and without, {@code to}. */
  public void readRange(TopicPartition partition, long from, long to, RecordSink sink) {
    readRange(partition, from, to, sink, () -> false);
  }

  /** The same, but it stops as soon as the caller has had enough. */
  public void readRange(
      TopicPartition partition, long from, long to, RecordSink sink, BooleanSupplier hasEnough) {
    readRanges(any -> from, from < to ? Map.of(partition, to) : Map.of(), sink, hasEnough);
  }

  /** The same for several partitions at once. */
  public void readRanges(
      ToLongFunction<TopicPartition> from,
      Map<TopicPartition, Long> ends,
      RecordSink sink,
      BooleanSupplier hasEnough) {
    consumer.assign(ends.keySet());
    ends.keySet().forEach(partition -> consumer.seek(partition, from.applyAsLong(partition)));
    long progressNs = System.nanoTime();
    for (long left = offsetsBefore(ends); left > 0 && !hasEnough.getAsBoolean(); ) {
      for (var record : poll(sink)) {
        if (record.offset() < ends.get(new TopicPartition(record.topic(), record.partition()))
            && !hasEnough.getAsBoolean()) {
          sink.take(record);
        }
      }
      long before = left;
      left = offsetsBefore(ends);
      if (left < before) {
        progressNs = System.nanoTime();
        ThreadProgress.note();
      } else if (left > before) {
        throw new TimeoutException(ends.keySet() + " lost records while being read");
      } else if (System.nanoTime() - progressNs > patience.toNanos()) {
        throw new TimeoutException(
            "Cannot read up to %s. Is a broker down? After a power cut, start a node first."
                .formatted(ends));
      }
    }
  }

  private long offsetsBefore(Map<TopicPartition, Long> ends) {
    return ends.keySet().stream()
        .mapToLong(each -> Math.max(0, ends.get(each) - consumer.position(each, patience)))
        .sum();
  }

  private Iterable<ConsumerRecord<byte[], byte[]>> poll(RecordSink sink) {
    try {
      return consumer.poll(POLL);
    } catch (KafkaException e) {
      return sink.getPast(kafka, consumer, DamagedBatches.blamedBy(e, consumer));
    }
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
