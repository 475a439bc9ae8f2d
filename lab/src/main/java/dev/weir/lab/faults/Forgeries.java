package dev.weir.lab.faults;

import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import dev.weir.lab.faults.rig.Wait;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Writes records that should not be there. Each method says how many the log acknowledged. */
final class Forgeries {

  private static final int PARTIALS = 40;
  private static final int EVENTS = 500;

  private final KafkaSettings kafka;
  private final TopicPartition input;
  private final TopicPartition partials;

  Forgeries(KafkaSettings kafka, String inputTopic, Topics topics) {
    this.kafka = kafka;
    input = new TopicPartition(inputTopic, 1);
    partials = new TopicPartition(topics.partials(), 0);
  }

  int repeatPartials() {
    return write(latest(partials, PARTIALS));
  }

  int repeatInput() {
    return write(latest(input, EVENTS));
  }

  int corruptPartials(Random dice) {
    List<ProducerRecord<byte[], byte[]>> damaged = new ArrayList<>();
    for (var record : latest(partials, PARTIALS)) {
      byte[] bytes = record.value();
      if (bytes != null && bytes.length > 0) {
        damaged.add(partial(Arrays.copyOf(bytes, dice.nextInt(bytes.length))));
        bytes[dice.nextInt(bytes.length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
        damaged.add(partial(bytes));
      }
    }
    damaged.add(partial(new byte[0]));
    damaged.add(partial(null));
    return write(damaged);
  }

  private ProducerRecord<byte[], byte[]> partial(byte[] bytes) {
    return new ProducerRecord<>(partials.topic(), partials.partition(), null, bytes);
  }

  private List<ProducerRecord<byte[], byte[]>> latest(TopicPartition from, int count) {
    List<ProducerRecord<byte[], byte[]>> copies = new ArrayList<>();
    try (var consumer = kafka.consumer(Map.of("max.poll.records", count))) {
      consumer.assign(List.of(from));
      consumer.seek(from, Math.max(0, consumer.endOffsets(List.of(from)).get(from) - count));
      Wait.until(
          Effects.RECOVERY_PATIENCE,
          () -> {
            for (ConsumerRecord<byte[], byte[]> r : consumer.poll(Duration.ofSeconds(1))) {
              copies.add(new ProducerRecord<>(r.topic(), r.partition(), r.key(), r.value()));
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
