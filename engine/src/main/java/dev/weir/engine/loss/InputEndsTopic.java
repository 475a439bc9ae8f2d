package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.recount.InputEnds;
import dev.weir.core.recount.InputLoss;
import dev.weir.core.recount.TailChecksums;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The flushed record of how far the input has reached, and of its losses. One thread owns an
 * instance.
 */
final class InputEndsTopic implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Only the last record of ends is needed, but it may be junk, or from a node that was behind. */
  private static final int RECENT_RECORDS = 50;

  private final KafkaSettings kafka;
  private final TopicPartition ofEnds;
  private final TopicPartition ofLosses;
  private final Consumer<byte[], byte[]> consumer;
  private Producer<byte[], byte[]> producer;

  private final Set<InputLoss> losses = new HashSet<>();
  private InputEnds ends = InputEnds.NONE;
  private TailChecksums tails = TailChecksums.NONE;

  InputEndsTopic(KafkaSettings kafka, TopicNames topics) {
    this.kafka = kafka;
    ofEnds = new TopicPartition(topics.inputEnds(), 0);
    ofLosses = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    consumer = kafka.consumer(Map.of("isolation.level", "read_uncommitted"));
  }

  /** Reads all that is saved. A job that an older build ran has no such topic. */
  void catchUp() {
    if (consumer.partitionsFor(ofEnds.topic(), PATIENCE).size() < 2) {
      return;
    }
    List<TopicPartition> both = List.of(ofEnds, ofLosses);
    Map<TopicPartition, Long> until = consumer.endOffsets(both, PATIENCE);
    if (consumer.assignment().isEmpty()) {
      consumer.assign(both);
      consumer.seek(ofEnds, Math.max(0, until.get(ofEnds) - RECENT_RECORDS));
    }
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    while (both.stream().anyMatch(each -> consumer.position(each, PATIENCE) < until.get(each))) {
      if (System.nanoTime() - giveUpNs > 0) {
        throw new TimeoutException("Cannot read " + ofEnds.topic());
      }
      poll(Duration.ofMillis(20));
    }
  }

  /** Takes in what others save, for so long. */
  void follow(Duration time) {
    if (consumer.assignment().isEmpty()) {
      WorkerThread.rest(time.toMillis());
      catchUp();
      return;
    }
    long endNs = System.nanoTime() + time.toNanos();
    for (long leftNs = time.toNanos(); leftNs > 0; leftNs = endNs - System.nanoTime()) {
      poll(Duration.ofNanos(leftNs).plusMillis(1));
    }
  }

  private void poll(Duration timeout) {
    for (var record : DamagedBatches.pollPast(consumer, timeout)) {
      if (record.partition() == ofEnds.partition()) {
        InputEnds.parse(record.value()).ifPresent(saved -> ends = ends.plus(saved));
        TailChecksums.parse(record.value()).ifPresent(saved -> tails = saved);
      } else {
        InputLoss.parse(record.value()).ifPresent(losses::add);
      }
    }
  }

  InputEnds ends() {
    return ends;
  }

  TailChecksums tails() {
    return tails;
  }

  Set<InputLoss> losses() {
    return Set.copyOf(losses);
  }

  void save(InputEnds later) {
    if (!later.equals(ends)) {
      send(ofEnds, "ends", later.toBytes());
      ends = later;
    }
  }

  void save(TailChecksums later) {
    send(ofEnds, "tails", later.toBytes());
    tails = later;
  }

  void save(InputLoss loss) {
    send(ofLosses, loss.toString(), loss.toBytes());
    losses.add(loss);
  }

  private void send(TopicPartition to, String key, byte[] value) {
    if (producer == null) {
      producer =
          kafka.producer(
              Map.of(
                  "acks",
                  "all",
                  "linger.ms",
                  0,
                  "max.block.ms",
                  3000,
                  "request.timeout.ms",
                  1500,
                  "delivery.timeout.ms",
                  3000));
    }
    await(
        producer.send(
            new ProducerRecord<>(to.topic(), to.partition(), key.getBytes(UTF_8), value)));
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
