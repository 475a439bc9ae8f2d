package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.rig.TopicSubscription;
import dev.weir.lab.faults.rig.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** Writes records that should not be there. Each method says how many the log acknowledged. */
final class ForgedRecordWriter {

  private static final int LATEST = 40;

  /** Up to two of three records among the partials are seats' pulses. */
  private static final int PARTIALS_AND_PULSES = 3 * LATEST;

  private static final int EVENTS = 500;

  private final KafkaSettings kafka;
  private final TopicPartition input;
  private final TopicPartition partials;
  private final Map<String, Integer> junkByTopic = new HashMap<>();

  ForgedRecordWriter(KafkaSettings kafka, String inputTopic, TopicNames topics) {
    this.kafka = kafka;
    input = new TopicPartition(inputTopic, 1);
    partials = new TopicPartition(topics.partials(), 0);
  }

  int repeatPartials() {
    return write(latest(partials, PARTIALS_AND_PULSES));
  }

  int repeatInput() {
    return write(latest(input, EVENTS));
  }

  int corruptPartials(Random dice) {
    return corrupt(partials, PARTIALS_AND_PULSES, dice);
  }

  /** Writes junk under a key of its own, and under each that the topic's latest records have. */
  synchronized int junk(String topic, Random dice) {
    TopicPartition in = new TopicPartition(topic, 0);
    Map<String, byte[]> latestByKey = new HashMap<>(Map.of(TopicSubscription.JUNK, new byte[1]));
    List<ProducerRecord<byte[], byte[]>> latest = latest(in, LATEST, Duration.ZERO);
    latest.stream()
        .filter(record -> record.value() != null && record.value().length > 0)
        .forEach(
            r -> latestByKey.put(r.key() == null ? "" : new String(r.key(), UTF_8), r.value()));
    List<ProducerRecord<byte[], byte[]>> junk = new ArrayList<>();
    latestByKey.forEach(
        (key, real) -> {
          byte[] noise = new byte[1 + dice.nextInt(200)];
          dice.nextBytes(noise);
          Stream.concat(
                  Stream.of("", "{}", "null", "[1]").map(text -> text.getBytes(UTF_8)),
                  Stream.of(noise, Arrays.copyOf(real, dice.nextInt(real.length)), null))
              .forEach(
                  v ->
                      junk.add(
                          new ProducerRecord<>(
                              topic, 0, key.isEmpty() ? null : key.getBytes(UTF_8), v)));
        });
    // Without the name of the job, it would be passed over unread.
    Optional<Header> job =
        latest.stream()
            .map(r -> r.headers().lastHeader(JobIdHeader.NAME))
            .filter(Objects::nonNull)
            .findAny();
    junk.forEach(record -> job.ifPresent(record.headers()::add));
    junk.forEach(record -> record.headers().add(TopicSubscription.JUNK, new byte[0]));
    int written = write(junk);
    junkByTopic.merge(topic, written, Integer::sum);
    return written;
  }

  synchronized int junkIn(String topic) {
    return junkByTopic.getOrDefault(topic, 0);
  }

  private int corrupt(TopicPartition in, int count, Random dice) {
    List<ProducerRecord<byte[], byte[]>> damaged = new ArrayList<>();
    List<ProducerRecord<byte[], byte[]>> real = latest(in, count);
    for (var record : real) {
      byte[] bytes = record.value();
      if (bytes != null && bytes.length > 0) {
        damaged.add(like(record, Arrays.copyOf(bytes, dice.nextInt(bytes.length))));
        bytes[dice.nextInt(bytes.length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
        damaged.add(like(record, bytes));
      }
    }
    damaged.add(like(real.get(0), new byte[0]));
    damaged.add(like(real.get(0), null));
    return write(damaged);
  }

  /** It has the headers of a real one, or mergers would pass it over unread. */
  private static ProducerRecord<byte[], byte[]> like(
      ProducerRecord<byte[], byte[]> real, byte[] bytes) {
    return new ProducerRecord<>(
        real.topic(), real.partition(), (byte[]) null, bytes, real.headers());
  }

  private List<ProducerRecord<byte[], byte[]>> latest(TopicPartition from, int count) {
    return latest(from, count, FaultInjector.RECOVERY_PATIENCE);
  }

  private List<ProducerRecord<byte[], byte[]>> latest(
      TopicPartition from, int count, Duration patience) {
    List<ProducerRecord<byte[], byte[]>> copies = new ArrayList<>();
    try (var consumer = kafka.consumer(Map.of("max.poll.records", count))) {
      consumer.assign(List.of(from));
      consumer.seek(from, Math.max(0, consumer.endOffsets(List.of(from)).get(from) - count));
      Wait.until(
          patience,
          () -> {
            for (ConsumerRecord<byte[], byte[]> r : consumer.poll(Duration.ofSeconds(1))) {
              copies.add(
                  new ProducerRecord<>(r.topic(), r.partition(), r.key(), r.value(), r.headers()));
            }
            return !copies.isEmpty();
          });
    }
    return copies;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback has the outcome.
  private int write(List<ProducerRecord<byte[], byte[]>> records) {
    AtomicInteger acknowledged = new AtomicInteger();
    try (var producer =
        kafka.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10))) {
      for (var record : records) {
        producer.send(record, (saved, error) -> acknowledged.addAndGet(error == null ? 1 : 0));
      }
    }
    return acknowledged.get();
  }
}
