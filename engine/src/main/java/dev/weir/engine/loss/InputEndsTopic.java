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
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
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

  /** A running node writes its status more often than this. */
  private static final long STATUS_GAP_MS = 4000;

  /** Beyond the length of a window, a running job seldom goes so long without a result. */
  private static final long DECISION_GAP_MS = 300_000;

  /** Every reader passes over it. */
  private static final byte[] PROBE = "probe".getBytes(UTF_8);

  private final KafkaSettings kafka;
  private final TopicPartition ofEnds;
  private final TopicPartition ofLosses;
  private final TopicPartition ofStatus;
  private final TopicPartition ofDecisions;
  private final Consumer<byte[], byte[]> consumer;
  private Producer<byte[], byte[]> producer;

  /** It only asks for offsets. The other's questions would wait behind its pending fetch. */
  private Consumer<byte[], byte[]> asker;

  private final Set<InputLoss> losses = new HashSet<>();
  private InputEnds ends = InputEnds.NONE;
  private TailChecksums tails = TailChecksums.NONE;
  private ReachedEnd reached = ReachedEnd.NONE;

  InputEndsTopic(KafkaSettings kafka, TopicNames topics) {
    this.kafka = kafka;
    ofEnds = new TopicPartition(topics.inputEnds(), 0);
    ofLosses = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    ofStatus = new TopicPartition(topics.status(), 0);
    ofDecisions = new TopicPartition(topics.decisions(), 0);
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
      requireTimeUntil(giveUpNs);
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

  /**
   * Finds out whether Kafka has gone back to before an end that the topic once had, and if so gives
   * the stamp of the last record that survived.
   */
  OptionalLong restoredToMs(ReachedEnd once, long windowMs) {
    asker = asker == null ? kafka.consumer(Map.of("isolation.level", "read_uncommitted")) : asker;
    long end = asker.endOffsets(List.of(ofEnds), PATIENCE).get(ofEnds);
    if (end >= once.offset()) {
      return OptionalLong.empty();
    } else if (send(ofEnds, "probe", PROBE) >= once.offset()) {
      return OptionalLong.empty(); // That end was a deposed leader's, which cannot acknowledge.
    } else if (hasStatusFromJustBefore(once.heldMs())) {
      reached = ReachedEnd.NONE; // Only this topic has lost records.
      return OptionalLong.empty();
    }
    OptionalLong survivedMs = lastStamp(ofEnds, once.timeMs());
    survivedMs = survivedMs.isPresent() ? survivedMs : endOfOlderBackupMs(once.heldMs(), windowMs);
    reached = ReachedEnd.NONE;
    return survivedMs;
  }

  /**
   * The topic is new. Either it was only created again, or the backup is from before the job had
   * one. In that case other topics have records that stop well before a time at which a node ran.
   * Statuses tell best, but are soon deleted.
   */
  private OptionalLong endOfOlderBackupMs(long ranMs, long windowMs) {
    OptionalLong statusMs = lastStamp(ofStatus, ranMs);
    return statusMs.isPresent()
        ? statusMs.stream().filter(ms -> ms < ranMs - 3 * STATUS_GAP_MS).findAny()
        : lastStamp(ofDecisions, ranMs).stream()
            .filter(ms -> ms < ranMs - windowMs - DECISION_GAP_MS)
            .findAny();
  }

  /** The latest stamp up to a time, however much has been written since. */
  private OptionalLong lastStamp(TopicPartition partition, long untilMs) {
    long last = asker.endOffsets(List.of(partition), PATIENCE).get(partition);
    var later = asker.offsetsForTimes(Map.of(partition, untilMs + 1), PATIENCE).get(partition);
    long end = later == null ? last : later.offset();
    LongStream.Builder stamps = LongStream.builder();
    try (var recent = kafka.consumer(Map.of("isolation.level", "read_uncommitted"))) {
      recent.assign(List.of(partition));
      recent.seek(partition, Math.max(0, end - RECENT_RECORDS));
      long giveUpNs = System.nanoTime() + PATIENCE.toNanos();
      while (recent.position(partition, PATIENCE) < end) {
        requireTimeUntil(giveUpNs);
        DamagedBatches.pollPast(recent, Duration.ofMillis(20))
            .forEach(record -> stamps.add(record.timestamp()));
      }
    }
    return stamps.build().filter(timeMs -> timeMs <= untilMs).max();
  }

  private boolean hasStatusFromJustBefore(long timeMs) {
    var first =
        asker.offsetsForTimes(Map.of(ofStatus, timeMs - STATUS_GAP_MS), PATIENCE).get(ofStatus);
    return first != null && first.timestamp() <= timeMs;
  }

  /**
   * After a restore, what it knew is of a log that is gone. The ends in the backup still count: its
   * copy of the input may be older than they are.
   */
  void readAgain() {
    ends = InputEnds.NONE;
    tails = TailChecksums.NONE;
    consumer.unsubscribe();
    catchUp();
  }

  /** The furthest that it has read. */
  ReachedEnd reached() {
    return reached;
  }

  private void requireTimeUntil(long giveUpNs) {
    if (System.nanoTime() - giveUpNs > 0) {
      throw new TimeoutException("Cannot read " + ofEnds.topic());
    }
  }

  private void poll(Duration timeout) {
    for (var record : DamagedBatches.pollPast(consumer, timeout)) {
      if (record.partition() == ofEnds.partition()) {
        if (record.offset() >= reached.offset()) {
          reached = new ReachedEnd(record.offset() + 1, record.timestamp(), record.timestamp());
        }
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

  private long send(TopicPartition to, String key, byte[] value) {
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
    return await(
            producer.send(
                new ProducerRecord<>(to.topic(), to.partition(), key.getBytes(UTF_8), value)))
        .offset();
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
    if (asker != null) {
      KafkaSettings.closeNow(asker);
    }
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
