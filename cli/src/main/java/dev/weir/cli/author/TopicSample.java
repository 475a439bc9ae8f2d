package dev.weir.cli.author;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;

/**
 * Some of a topic's latest events. Tombstones are left out.
 *
 * @param takenMs when they were read
 */
public record TopicSample(String topic, List<Entry> entries, long takenMs) {

  public static final int USUAL_EVENTS = 2000;

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long MOST_BYTES = 256 << 20;

  /** A record. Its key is empty if it has none. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record Entry(byte[] key, byte[] value, Map<String, byte[]> headers, long timestampMs)
      implements Decoder.KafkaRecord {

    public Entry(byte[] value, long timestampMs) {
      this(new byte[0], value, Map.of(), timestampMs);
    }

    static Entry of(ConsumerRecord<byte[], byte[]> record) {
      Map<String, byte[]> headers = new LinkedHashMap<>();
      record.headers().forEach(header -> headers.put(header.key(), header.value()));
      byte[] key = Objects.requireNonNullElse(record.key(), new byte[0]);
      return new Entry(key, record.value(), headers, record.timestamp());
    }

    @Override
    public byte[] header(byte[] name) {
      return headers.get(new String(name, UTF_8));
    }

    @Override
    public byte[] buffer() {
      return Arrays.copyOf(key, key.length + Decoder.PADDING);
    }

    @Override
    public boolean hasEmptyValue() {
      return value.length == 0;
    }

    @Override
    public int keyStart() {
      return 0;
    }

    @Override
    public int keyLength() {
      return key.length;
    }
  }

  /**
   * Reads the last few events of each partition.
   *
   * @param waits whether to wait a little for some, if there are none
   * @throws SetupException if it finds none
   */
  public static TopicSample take(KafkaSettings kafka, String topic, int events, boolean waits) {
    try (var reader = TopicReader.sampling(kafka)) {
      List<TopicPartition> partitions = reader.partitionsOf(topic);
      if (partitions.isEmpty()) {
        throw new SetupException("There is no topic " + topic + ". Check its name.");
      }
      Map<TopicPartition, Long> starts = reader.starts(partitions);
      Map<TopicPartition, Long> ends = reader.ends(partitions);
      long written = partitions.stream().filter(p -> ends.get(p) > starts.get(p)).count();
      long each = Math.max(10, events / Math.max(1, written));
      List<Entry> entries = new ArrayList<>();
      AtomicLong bytes = new AtomicLong();
      RecordSink sink =
          RecordSink.of(
              record -> {
                entries.add(Entry.of(record));
                bytes.addAndGet(record.value().length);
              });
      long deadline = System.nanoTime() + PATIENCE.toNanos();
      BooleanSupplier hasEnough = () -> System.nanoTime() > deadline || bytes.get() >= MOST_BYTES;
      reader.readRanges(p -> Math.max(starts.get(p), ends.get(p) - each), ends, sink, hasEnough);
      if (waits && entries.isEmpty()) {
        reader.begin(partitions, ends::get);
        while (entries.isEmpty() && !hasEnough.getAsBoolean()) {
          reader.step(sink, Duration.ofMillis(100));
        }
      }
      if (entries.isEmpty()) {
        throw new SetupException("Topic " + topic + " has no events. Write some, and try again.");
      }
      return new TopicSample(topic, entries, System.currentTimeMillis());
    } catch (AuthorizationException | InvalidTopicException e) {
      throw new SetupException("Kafka refuses topic " + topic + ": " + e.getMessage(), e);
    }
  }
}
