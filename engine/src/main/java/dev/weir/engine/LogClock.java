package dev.weir.engine;

import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The brokers' clocks, read by writing to a partition that is pinned to each of them, just after
 * each window ends. Windows follow the log's clock, so this node's own is never consulted: the time
 * is what most brokers say, carried forward by the monotonic clock.
 */
public final class LogClock implements Worker.Task {

  private static final Logger LOG = LoggerFactory.getLogger(LogClock.class);

  private static final long RETRY_MS = 20;

  private static final long LONGEST_GAP_MS = 20_000;
  private static final long SILENCE_MS = 2000;

  private final Topics topics;
  private final String inputTopic;
  private final long windowMs;
  private final Admin admin;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Map<Integer, Dial> dials = new ConcurrentHashMap<>();
  private final ClockReadings readings =
      new ClockReadings(System.currentTimeMillis() - monotonicMs());
  private volatile long recoveredMs;
  private long surveyedMs = Long.MIN_VALUE / 2;

  LogClock(KafkaSettings kafka, Admin admin, Topics topics, String inputTopic, long windowMs) {
    this.admin = admin;
    this.topics = topics;
    this.inputTopic = inputTopic;
    this.windowMs = windowMs;
    producer =
        kafka.producer(
            Map.of(
                "acks", "1",
                "enable.idempotence", false,
                "linger.ms", 0,
                "max.block.ms", 500,
                "request.timeout.ms", 1000,
                "delivery.timeout.ms", 1500,
                "metadata.max.age.ms", 30_000,
                "buffer.memory", 1 << 20,
                "batch.size", 256));
  }

  /** The time by the log's clock. For any thread. */
  public long nowMs() {
    return monotonicMs() + readings.offsetMs();
  }

  /** A time that a broker's clock is known to have passed. For any thread. */
  public long passedMs(int broker) {
    Dial dial = dials.get(broker);
    return dial == null ? 0 : dial.passedMs;
  }

  /** When a broker last answered after a silence. For any thread. */
  public long recoveredMs() {
    return recoveredMs;
  }

  boolean hasBeenRead() {
    return dials.values().stream().anyMatch(dial -> dial.passedMs > 0);
  }

  @Override
  public void step() {
    if (monotonicMs() - surveyedMs > (dials.isEmpty() ? 100 : SILENCE_MS)) {
      surveyedMs = monotonicMs();
      survey();
    }
    long nowMs = nowMs();
    long lastEndMs = nowMs - Math.floorMod(nowMs, windowMs);
    long roundMs = Math.max(lastEndMs, nowMs - nowMs % LONGEST_GAP_MS);
    boolean unsettled = dials.isEmpty();
    for (Dial dial : dials.values()) {
      if (dial.passedMs < roundMs) {
        unsettled = true;
        dial.readIfReady();
      }
    }
    Worker.rest(
        unsettled ? RETRY_MS : Math.min(SILENCE_MS, lastEndMs + windowMs + RETRY_MS - nowMs));
  }

  /** Finds each broker's partition, and adds one for any broker that has input and none. */
  private void survey() {
    try {
      List<PartitionInfo> pinned = producer.partitionsFor(topics.clock());
      for (PartitionInfo partition : pinned) {
        dials.computeIfAbsent(
            partition.replicas()[0].id(), broker -> new Dial(broker, partition.partition()));
      }
      Set<Integer> serving =
          producer.partitionsFor(inputTopic).stream()
              .flatMap(partition -> Arrays.stream(partition.inSyncReplicas()))
              .map(Node::id)
              .collect(Collectors.toSet());
      List<List<Integer>> added =
          serving.stream().filter(broker -> !dials.containsKey(broker)).map(List::of).toList();
      if (!added.isEmpty()) { // Nodes race to do this, and all but one fail, which is fine.
        admin.createPartitions(
            Map.of(topics.clock(), NewPartitions.increaseTo(pinned.size() + added.size(), added)));
      }
      revive(pinned, serving);
    } catch (KafkaException e) {
      surveyedMs = Long.MIN_VALUE / 2; // No broker answered; ask again.
    }
  }

  /**
   * Kafka may take a broker with a new disk back before it knows which folder has the partition. It
   * then holds no election for five minutes, and no idle window on that broker could be closed.
   */
  private void revive(List<PartitionInfo> pinned, Set<Integer> serving) {
    Set<TopicPartition> leaderless =
        pinned.stream()
            .filter(each -> each.leader() == null && serving.contains(each.replicas()[0].id()))
            .map(each -> new TopicPartition(each.topic(), each.partition()))
            .collect(Collectors.toSet());
    if (!leaderless.isEmpty()) {
      LOG.info("Asking Kafka to elect leaders for {}, whose brokers are back", leaderless);
      admin.electLeaders(ElectionType.UNCLEAN, leaderless); // Its records are worth nothing.
    }
  }

  @Override
  public void finish() {
    producer.close(Duration.ZERO);
  }

  private static long monotonicMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** One broker's clock. The producer's thread writes while a reading is under way. */
  private final class Dial {
    private final int broker;
    private final int partition;
    private volatile boolean reading;
    private volatile long passedMs;
    private long doneAtMs = Long.MIN_VALUE / 2;
    private boolean failing;

    Dial(int broker, int partition) {
      this.broker = broker;
      this.partition = partition;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback has the outcome.
    void readIfReady() {
      long sentAtMs = monotonicMs();
      if (!reading && sentAtMs - doneAtMs >= RETRY_MS) {
        reading = true;
        producer.send(
            new ProducerRecord<>(topics.clock(), partition, null, new byte[0]),
            (stamp, error) -> done(sentAtMs, error == null ? stamp : null));
      }
    }

    private void done(long sentAtMs, RecordMetadata stamp) {
      doneAtMs = monotonicMs();
      if (stamp != null) {
        if (failing || doneAtMs - sentAtMs > SILENCE_MS) {
          recoveredMs = nowMs();
        }
        readings.heard(broker, stamp.timestamp(), sentAtMs, doneAtMs);
        passedMs = stamp.timestamp();
      } else {
        readings.failed(broker);
      }
      failing = stamp == null;
      reading = false;
    }
  }
}
