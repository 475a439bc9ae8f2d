package dev.weir.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.produce.Producers;
import java.time.Duration;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * An offset that one of the job's partitions has really reached. A leader that was deposed unawares
 * goes on answering with its old end, so the absence of a record from what it serves proves
 * nothing. But it cannot acknowledge a write.
 */
public record ProvenEnd(TopicPartition partition, long offset) {

  /** Every reader of the job's topics passes over it. */
  private static final byte[] PROBE = "{\"probe\":true}".getBytes(UTF_8);

  private static final ProducerKind PRODUCER = ProducerKind.prompt(Duration.ofSeconds(6));

  /** Writes a record there, and throws a KafkaException if it cannot. */
  public static ProvenEnd of(KafkaSettings kafka, TopicPartition partition) {
    return of(kafka, partition, null);
  }

  /** The same for a compacted topic, which takes no record without a key. */
  public static ProvenEnd ofCompacted(KafkaSettings kafka, TopicPartition partition) {
    return of(kafka, partition, "probe".getBytes(UTF_8));
  }

  private static ProvenEnd of(KafkaSettings kafka, TopicPartition partition, byte[] key) {
    Producer<byte[], byte[]> producer = Producers.open(kafka, PRODUCER);
    try {
      return of(producer, partition, key);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  static ProvenEnd of(Producer<byte[], byte[]> producer, TopicPartition partition, byte[] key) {
    var probe =
        new ProducerRecord<byte[], byte[]>(partition.topic(), partition.partition(), key, PROBE);
    return new ProvenEnd(partition, KafkaFutures.await(producer.send(probe)).offset() + 1);
  }

  /** Throws a {@link TimeoutException} if an end that a broker has given since falls short. */
  public void requireReachedBy(long end) {
    if (end < offset) {
      throw new TimeoutException(
          "A broker's copy of %s is out of date. Is it cut off from the others?"
              .formatted(partition));
    }
  }
}
