package dev.weir.lab.alternatives.merger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes ticks among a shard's partials, outside any transaction. A tick that comes back gives the
 * shard an offset to commit, and shows that every partial before it has been read.
 */
final class TickWriter implements AutoCloseable {

  private static final byte[] KEY = "tick".getBytes(UTF_8);

  private final Producer<byte[], byte[]> producer;
  private final String partials;
  private final String input;

  TickWriter(KafkaSettings kafka, Job job) {
    partials = new TopicNames(job.namespace()).partials();
    input = job.topic();
    producer =
        kafka.producer(
            Map.of(
                "linger.ms",
                0,
                "metadata.max.age.ms",
                job.windowLengthMs(),
                "metadata.max.idle.ms",
                Integer.MAX_VALUE));
    // Now, so that a takeover does not wait for them.
    producer.partitionsFor(partials);
    producer.partitionsFor(input);
  }

  static boolean isTick(byte[] key) {
    return Arrays.equals(key, KEY);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it is lost, the shard asks again.
  void tick(int shard) {
    producer.send(new ProducerRecord<>(partials, shard, KEY, new byte[0]));
  }

  /** At most a window old. Weir's own merger asks afresh after each close, and waits for that. */
  int inputPartitions() {
    return producer.partitionsFor(input).size();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
