package dev.weir.kafka;

import java.time.Duration;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls past a batch that is damaged on a broker's disk, at which Kafka's consumer would stop for
 * ever. It is for those of Weir's own topics whose readers can do without any one record.
 */
public final class DamagedBatches {

  private static final Logger LOG = LoggerFactory.getLogger(DamagedBatches.class);

  private DamagedBatches() {}

  public static <K, V> ConsumerRecords<K, V> pollPast(Consumer<K, V> consumer, Duration timeout) {
    return pollPast(consumer, timeout, (partition, offset) -> {});
  }

  /** A damaged batch cannot say how long it is, so each poll skips one offset, and reports it. */
  public static <K, V> ConsumerRecords<K, V> pollPast(
      Consumer<K, V> consumer, Duration timeout, ObjLongConsumer<TopicPartition> skipped) {
    try {
      return consumer.poll(timeout);
    } catch (KafkaException e) {
      passOver(consumer, blamedBy(e, consumer), skipped);
      return ConsumerRecords.empty();
    }
  }

  /** Skips the one offset at which a poll has failed. */
  public static void passOver(
      Consumer<?, ?> consumer, TopicPartition damaged, ObjLongConsumer<TopicPartition> skipped) {
    long offset = consumer.position(damaged);
    LOG.warn("The record at offset {} of {} is damaged, and is passed over", offset, damaged);
    consumer.seek(damaged, offset + 1);
    skipped.accept(damaged, offset);
  }

  /** The partition whose damage a poll has failed on. Any other failure is thrown again. */
  public static TopicPartition blamedBy(KafkaException e, Consumer<?, ?> consumer) {
    return consumer.assignment().stream().filter(p -> blames(e, p)).findAny().orElseThrow(() -> e);
  }

  /** The consumer has no class for this exception, and names the partition only in its text. */
  private static boolean blames(KafkaException e, TopicPartition partition) {
    return String.valueOf(e.getMessage())
        .contains(" from " + partition + ". If needed, please seek past the record");
  }
}
