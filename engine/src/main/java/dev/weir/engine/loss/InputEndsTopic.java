package dev.weir.engine.loss;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputEnds;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.RecordedGaps;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.loss.InputLossDetector.Finding;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The flushed record of how far the input has reached, and of its losses and doubts. One thread
 * owns an instance.
 */
final class InputEndsTopic implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Only the last record of ends is needed, but it may be junk, or from a node that was behind. */
  private static final int RECENT_RECORDS = 50;

  /** It gives up soon, so that no ends from before a restore are delivered after it. */
  private static final Map<String, Object> PRODUCER =
      Map.of(
          "acks", "all",
          "linger.ms", 0,
          "max.block.ms", 3000,
          "request.timeout.ms", 1500,
          "delivery.timeout.ms", 3000);

  private final KafkaSettings kafka;
  private final TopicPartition ofEnds;
  private final TopicPartition ofFindings;
  private final Consumer<byte[], byte[]> consumer;
  private Producer<byte[], byte[]> producer;
  private Future<?> saving = CompletableFuture.completedFuture(null);

  private final RecordedGaps recorded = new RecordedGaps();
  private InputEnds savedEnds = InputEnds.NONE;
  private InputEnds ends = InputEnds.NONE;

  InputEndsTopic(KafkaSettings kafka, TopicNames topics) {
    this.kafka = kafka;
    ofEnds = new TopicPartition(topics.inputEnds(), 0);
    ofFindings = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    consumer = kafka.consumer(Map.of("isolation.level", "read_uncommitted"));
  }

  /** Reads all that is saved, if the topic exists. */
  void catchUp() {
    if (consumer.partitionsFor(ofEnds.topic(), PATIENCE).size() < 2) {
      return;
    }
    List<TopicPartition> both = List.of(ofEnds, ofFindings);
    Map<TopicPartition, Long> until = consumer.endOffsets(both, PATIENCE);
    if (consumer.assignment().isEmpty()) {
      consumer.assign(both);
      consumer.seek(ofEnds, Math.max(0, until.get(ofEnds) - RECENT_RECORDS));
    }
    readUntil(until);
    // A finding is saved before the ends that replace its evidence, and must be known with them.
    readUntil(consumer.endOffsets(List.of(ofFindings), PATIENCE));
  }

  private void readUntil(Map<TopicPartition, Long> until) {
    long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
    while (until.keySet().stream().anyMatch(p -> consumer.position(p, PATIENCE) < until.get(p))) {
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
        InputEnds.parse(record.value()).ifPresent(this::takeSaved);
      } else {
        recorded.take(record.value());
      }
    }
  }

  private void takeSaved(InputEnds saved) {
    savedEnds = savedEnds.plus(saved);
    note(saved);
  }

  /** The latest that are known here, whether or not they are saved. */
  InputEnds ends() {
    return ends;
  }

  InputEnds savedEnds() {
    return savedEnds;
  }

  Set<InputLoss> losses() {
    return recorded.gaps().losses();
  }

  /** Those that nobody has accepted, oldest first. */
  List<InputDoubt> doubts() {
    return recorded.gaps().doubts();
  }

  void note(InputEnds later) {
    ends = ends.plus(later);
  }

  /** Starts to save the ends, unless it is still at that. If it fails, the next makes up for it. */
  void saveEndsSoon() {
    if (saving.isDone()) {
      saving = send(ofEnds, "ends", ends.toBytes());
    }
  }

  /** Saves what a look has found, and only then its ends, which replace the evidence. */
  void save(Finding finding, List<InputDoubt> doubts) {
    finding.loss().ifPresent(this::save);
    doubts.forEach(doubt -> save(new InputDoubt.Entry(doubt, false)));
    note(finding.ends());
    await(send(ofEnds, "ends", ends.toBytes()));
  }

  private void save(InputLoss loss) {
    await(send(ofFindings, loss.toString(), loss.toBytes()));
    recorded.take(loss.toBytes());
  }

  void save(InputDoubt.Entry entry) {
    await(send(ofFindings, entry.toString(), entry.toBytes()));
    recorded.take(entry.toBytes());
  }

  private Future<RecordMetadata> send(TopicPartition to, String key, byte[] value) {
    if (producer == null) {
      producer = kafka.producer(PRODUCER);
    }
    return producer.send(
        new ProducerRecord<>(to.topic(), to.partition(), key.getBytes(UTF_8), value));
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
