package dev.weir.kafka.follow;

import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ThreadProgress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads ranges of topics on the caller's thread, whole or a step at a time. Every method throws a
 * {@link KafkaException} if Kafka refuses, or makes no progress for the reader's patience. For one
 * thread.
 */
public final class TopicReader implements AutoCloseable {
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(20);

  private final KafkaSettings kafka;
  private final Consumer<byte[], byte[]> consumer;
  private final Duration patience;

  /** One that reads committed records. */
  public TopicReader(KafkaSettings kafka) {
    this(kafka, IsolationLevel.READ_COMMITTED, USUAL_PATIENCE);
  }

  public TopicReader(KafkaSettings kafka, IsolationLevel level, Duration patience) {
    this(kafka, kafka.briefConsumer(level), patience);
  }

  /** It takes the consumer over. */
  public TopicReader(KafkaSettings kafka, Consumer<byte[], byte[]> consumer, Duration patience) {
    this.kafka = kafka;
    this.consumer = consumer;
    this.patience = patience;
  }

  /** One for going on past the end, which lets an idle broker hold its fetches. */
  public static TopicReader lasting(KafkaSettings kafka, int recordsPerStep) {
    Map<String, Object> settings =
        Map.of("fetch.min.bytes", 1, "fetch.max.wait.ms", 500, "max.poll.records", recordsPerStep);
    return new TopicReader(kafka, kafka.consumer(settings), Duration.ofMinutes(1));
  }

  /** In order; empty if there is no such topic. */
  public List<TopicPartition> partitionsOf(String topic) {
    return IntStream.range(0, consumer.partitionsFor(topic, patience).size())
        .mapToObj(number -> new TopicPartition(topic, number))
        .toList();
  }

  public long start(TopicPartition partition) {
    return starts(List.of(partition)).get(partition);
  }

  public Map<TopicPartition, Long> starts(List<TopicPartition> partitions) {
    return consumer.beginningOffsets(partitions, patience);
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
    begin(ends.keySet(), from);
    long progressNs = System.nanoTime();
    for (long left = offsetsBefore(ends); left > 0 && !hasEnough.getAsBoolean(); ) {
      for (var record : poll(sink, POLL)) {
        if (record.offset() < ends.get(new TopicPartition(record.topic(), record.partition()))
            && !hasEnough.getAsBoolean()) {
          sink.take(record);
        }
      }
      // Or else a busy partition's later records would crowd out the others'.
      consumer.pause(
          ends.keySet().stream()
              .filter(each -> consumer.position(each, patience) >= ends.get(each))
              .toList());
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

  /** Says where the next {@link #step} begins. */
  public void begin(Collection<TopicPartition> partitions, ToLongFunction<TopicPartition> from) {
    consumer.assign(partitions);
    consumer.resume(partitions);
    partitions.forEach(partition -> consumer.seek(partition, from.applyAsLong(partition)));
  }

  /** Hands over the next few records. If there are none, it waits up to so long. */
  public void step(RecordSink sink, Duration wait) {
    poll(sink, wait).forEach(sink::take);
  }

  /** Whether its steps have passed all that is before these offsets. */
  public boolean hasReached(Map<TopicPartition, Long> ends) {
    return offsetsBefore(ends) == 0;
  }

  private long offsetsBefore(Map<TopicPartition, Long> ends) {
    return ends.keySet().stream()
        .mapToLong(each -> Math.max(0, ends.get(each) - consumer.position(each, patience)))
        .sum();
  }

  private Iterable<ConsumerRecord<byte[], byte[]>> poll(RecordSink sink, Duration wait) {
    try {
      return consumer.poll(wait);
    } catch (KafkaException e) {
      return sink.getPast(kafka, consumer, DamagedBatches.blamedBy(e, consumer));
    }
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
