package dev.weir.lab.faults;

import static dev.weir.lab.faults.FaultInjector.expect;
import static dev.weir.lab.faults.FaultInjector.some;
import static dev.weir.lab.faults.FaultSequence.WINDOW_MS;

import dev.weir.core.job.Job;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.FaultSequence.Step;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.Wait;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Does to Kafka what its operators do, and then takes the cause away. As in {@link FaultInjector},
 * each action returns evidence that it fired, taken from Kafka or the producer, and throws if there
 * is none. Its dice say whether the nodes are running, frozen or down meanwhile.
 */
final class KafkaOperatorFaults implements AutoCloseable {

  /** Whose clock is behind, so that it matters whose clock is read. */
  static final int SLOW_BROKER = 2;

  static final double SLOW_BY_SECONDS = 0.3;

  /** Kafka's own default of creating topics on demand, and a cleaner that does not dawdle. */
  static final Map<String, String> BROKER_SETTINGS =
      Map.of(
          "auto.create.topics.enable", "true",
          "num.partitions", "4",
          "log.cleaner.backoff.ms", "1000");

  private static final String STAMPS = "message.timestamp.type";
  private static final Map<String, String> BROKERS_STAMP = Map.of(STAMPS, "LogAppendTime");
  private static final Map<String, String> PRODUCERS_STAMP = Map.of(STAMPS, "CreateTime");
  private static final Map<String, String> SMALL_SEGMENTS =
      Map.of("segment.ms", "1000", "segment.bytes", Integer.toString(1 << 20));
  private static final List<Long> SKEWS_MS = List.of(-30_000L, -800L, 45_000L, 1_800_000L);
  private static final short REPLICAS = 3;

  private final TestCluster cluster;
  private final String input;
  private final TopicNames topics;
  private final AckRecordingLoadSource producer;
  private final ResultsTopicObserver client;
  private final RollingVerifier verifier;
  private final ForgedRecordWriter forgeries;
  private final TopicAdmin admin;

  KafkaOperatorFaults(
      TestCluster cluster,
      Job job,
      AckRecordingLoadSource producer,
      ResultsTopicObserver client,
      RollingVerifier verifier,
      ForgedRecordWriter forgeries) {
    this.cluster = cluster;
    this.input = job.topic();
    this.topics = new TopicNames(job.namespace());
    this.producer = producer;
    this.client = client;
    this.verifier = verifier;
    this.forgeries = forgeries;
    this.admin = new TopicAdmin(cluster.kafka());
  }

  String act(Step step) {
    Random dice = new Random(step.dice());
    long holdMs = step.holdMs();
    int width = admin.replicas(input).size();
    return switch (step.fault()) {
      case INPUT_RECREATED -> destroy(dice, () -> recreate(width, holdMs));
      case INPUT_RECREATED_WIDER -> destroy(dice, () -> recreate(width + 3, holdMs));
      case INPUT_RECREATED_NARROWER -> destroy(dice, () -> recreate((width + 1) / 2, holdMs));
      case INPUT_REFILLED ->
          destroy(dice, () -> outgrow(admin.ends(input), () -> recreate(width, 0)));
      case INPUT_AUTO_CREATED -> destroy(dice, () -> autoCreate(holdMs, dice));
      case INPUT_TRUNCATED -> destroy(dice, () -> truncate(List.of(input), holdMs));
      case INPUT_EXPIRED -> destroy(dice, () -> expire(holdMs));
      case INPUT_COMPACTED -> destroy(dice, () -> compact(holdMs));
      case INPUT_TAIL_LOST -> loseTail(holdMs, dice);
      case INPUT_CREATE_TIME -> meanwhile(dice, () -> createTime(holdMs, dice));
      case INPUT_GROWN -> meanwhile(dice, () -> grow(width, holdMs));
      case INPUT_REASSIGNED ->
          meanwhile(dice, () -> move(List.of(input), KafkaOperatorFaults::evict, holdMs));
      case CLOCK_REASSIGNED ->
          running(move(List.of(topics.clock()), KafkaOperatorFaults::shift, holdMs));
      case CLOCK_REPLICATED ->
          running(move(List.of(topics.clock()), KafkaOperatorFaults::widen, holdMs));
      case CLOCK_CREATE_TIME -> running(clockCreateTime(holdMs));
      case CLOCK_MADE_BY_HAND -> running(clockByHand(holdMs));
      case OWN_TOPICS_REASSIGNED ->
          meanwhile(dice, () -> move(replicated(), KafkaOperatorFaults::evict, holdMs));
      case OWN_TOPICS_TRUNCATED -> meanwhile(dice, () -> truncate(disposable(), holdMs));
      case JUNK_RECORDS -> meanwhile(dice, () -> junk(dice));
      default -> throw new IllegalArgumentException(step.fault() + " is not an operator's");
    };
  }

  /** Whether a window that began after a time came out whole, within the usual patience. */
  boolean awaitWholeWindow(long sinceMs) {
    long firstMs = WindowArithmetic.next(sinceMs, WINDOW_MS);
    Duration left =
        FaultInjector.RECOVERY_PATIENCE.minusMillis(System.currentTimeMillis() - sinceMs);
    return Wait.until(
        left,
        () ->
            LongStream.iterate(firstMs, client::has, w -> w + WINDOW_MS)
                .anyMatch(client::hasWhole));
  }

  private static String running(String evidence) {
    return "nodes running, " + evidence;
  }

  private String meanwhile(Random dice, Supplier<String> action) {
    return switch (dice.nextInt(3)) {
      case 0 -> running(action.get());
      case 1 -> {
        cluster.nodes().forEach(FaultableHost::pause);
        try {
          yield "nodes frozen, " + action.get();
        } finally {
          cluster.nodes().forEach(FaultableHost::resume);
        }
      }
      default -> {
        cluster.nodes().forEach(FaultableHost::kill);
        try {
          yield "nodes down, " + action.get();
        } finally {
          cluster.nodes().forEach(FaultableHost::start);
        }
      }
    };
  }

  /** After such an action, replay may say that it cannot make the earlier windows again. */
  private String destroy(Random dice, Supplier<String> action) {
    verifier.excuseReplayBefore(Long.MAX_VALUE);
    try {
      return meanwhile(dice, action);
    } finally {
      verifier.excuseReplayBefore(System.currentTimeMillis());
    }
  }

  private String recreate(int partitions, long holdMs) {
    Wait.millis(holdMs / 2);
    Uuid old = admin.id(input);
    NewTopic topic = new NewTopic(input, partitions, REPLICAS).configs(BROKERS_STAMP);
    int races = producer.pausedFor(() -> admin.replace(topic));
    Wait.millis(holdMs / 2);
    return expect(false, admin.id(input).equals(old), partitions + " partitions, same id:")
        + (races == 0 ? "" : ", after a node had it auto-created");
  }

  /** Once the log is longer than it was, a reader's old position is in range again. */
  private String outgrow(Map<TopicPartition, Long> oldEnds, Supplier<String> loss) {
    String evidence = loss.get();
    producer.hurry(true);
    try {
      boolean passed =
          Wait.until(
              FaultInjector.RECOVERY_PATIENCE,
              () -> admin.ends(input).entrySet().stream().anyMatch(end -> passes(end, oldEnds)));
      Wait.millis(2000);
      return evidence + ", " + expect(true, passed, "grown past an old end:");
    } finally {
      producer.hurry(false);
    }
  }

  private static boolean passes(
      Map.Entry<TopicPartition, Long> end, Map<TopicPartition, Long> old) {
    return old.get(end.getKey()) > 0 && end.getValue() > old.get(end.getKey());
  }

  private String autoCreate(long holdMs, Random dice) {
    return withOwnStamps(
        dice,
        holdMs,
        () -> {
          producer.pausedFor(() -> admin.delete(input));
          TopicAdmin.require("the producer's topic", () -> admin.exists(input));
        });
  }

  private String createTime(long holdMs, Random dice) {
    return withOwnStamps(dice, holdMs, () -> admin.set(input, PRODUCERS_STAMP));
  }

  private String withOwnStamps(Random dice, long holdMs, Runnable cause) {
    long skewMs = SKEWS_MS.get(dice.nextInt(SKEWS_MS.size()));
    long before = producer.ownStamps();
    producer.skew(skewMs);
    try {
      cause.run();
      Wait.millis(holdMs);
    } finally {
      admin.set(input, BROKERS_STAMP);
      producer.skew(AckRecordingLoadSource.USUAL_SKEW_MS);
    }
    return some(producer.ownStamps() - before, "events stamped %+.1f s".formatted(skewMs / 1e3));
  }

  private String truncate(List<String> names, long holdMs) {
    Wait.millis(holdMs);
    long deleted = 0;
    for (String topic : names) {
      long before = sum(admin.starts(topic));
      admin.deleteBefore(admin.ends(topic));
      deleted += sum(admin.starts(topic)) - before;
    }
    return some(deleted, "records deleted");
  }

  private String expire(long holdMs) {
    long before = sum(admin.starts(input));
    Map<TopicPartition, Long> ends = admin.ends(input);
    configured(
        Map.of("retention.ms", "1000", "retention.bytes", "1"),
        () -> {
          Wait.millis(holdMs);
          TopicAdmin.require(
              "retention to pass the old end",
              () -> admin.starts(input).entrySet().stream().anyMatch(start -> passes(start, ends)));
        });
    return some(sum(admin.starts(input)) - before, "records expired");
  }

  private String compact(long holdMs) {
    Map<TopicPartition, Long> ends = admin.ends(input);
    configured(
        Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0.01"),
        () -> {
          Wait.millis(holdMs);
          TopicAdmin.require("the log cleaner", () -> holesAt(ends) > 0);
        });
    return some(holesAt(ends), "new records cleaned away, at least");
  }

  /** How many offsets a consumer passes over before its first record of each partition. */
  private long holesAt(Map<TopicPartition, Long> offsets) {
    try (var consumer = cluster.kafka().consumer(Map.of())) {
      consumer.assign(offsets.keySet());
      offsets.forEach(consumer::seek);
      var records = consumer.poll(Duration.ofSeconds(5));
      return records.partitions().stream()
          .mapToLong(
              partition -> records.records(partition).get(0).offset() - offsets.get(partition))
          .sum();
    }
  }

  /** Kafka deletes and compacts only closed segments. */
  private void configured(Map<String, String> settings, Runnable hold) {
    Map<String, String> all = new HashMap<>(SMALL_SEGMENTS);
    all.putAll(settings);
    Map<String, String> before = admin.set(input, all);
    try {
      hold.run();
    } finally {
      admin.set(input, before);
    }
  }

  /** The nodes have read and published some of what every replica then loses. */
  private String loseTail(long holdMs, Random dice) {
    Map<TopicPartition, Long> cuts = admin.ends(input);
    Wait.millis(holdMs);
    return destroy(
        dice, () -> outgrow(admin.ends(input), () -> producer.pausedFor(() -> cut(cuts))));
  }

  private String cut(Map<TopicPartition, Long> cuts) {
    long before = sum(admin.ends(input));
    cluster.brokers().forEach(FaultableHost::kill);
    try {
      cluster.brokers().forEach(broker -> cuts.forEach(broker::cutLog));
    } finally {
      cluster.startBrokers();
    }
    TopicAdmin.require("the shorter log", () -> admin.ends(input).equals(cuts));
    return some(before - sum(cuts), "records lost");
  }

  private String grow(int width, long holdMs) {
    admin.grow(input, width + 2);
    Wait.millis(holdMs);
    Map<TopicPartition, Long> added = new HashMap<>(admin.ends(input));
    added.keySet().removeIf(partition -> partition.partition() < width);
    return some(sum(added), "records in new partitions");
  }

  private String move(List<String> names, UnaryOperator<List<Integer>> change, long holdMs) {
    Map<TopicPartition, List<Integer>> homes = new HashMap<>();
    names.forEach(topic -> homes.putAll(admin.replicas(topic)));
    Map<TopicPartition, List<Integer>> away = new HashMap<>(homes);
    away.replaceAll((partition, brokers) -> change.apply(brokers));
    try {
      admin.reassign(away);
      Wait.millis(holdMs);
    } finally {
      admin.reassign(homes);
    }
    return some(homes.size(), "partitions led by another broker");
  }

  /** Takes a partition off its leader, which has to copy all of it again to have it back. */
  private static List<Integer> evict(List<Integer> brokers) {
    return brokers.subList(1, brokers.size());
  }

  /** To another broker but never the slow one, whose clock would then still be read. */
  private static List<Integer> shift(List<Integer> brokers) {
    return List.of(brokers.get(0) == 0 ? 1 : 0);
  }

  private static List<Integer> widen(List<Integer> brokers) {
    return List.of(shift(brokers).get(0), brokers.get(0));
  }

  private String clockCreateTime(long holdMs) {
    String evidence = spoilClock(() -> admin.set(topics.clock(), PRODUCERS_STAMP), holdMs);
    admin.set(topics.clock(), BROKERS_STAMP);
    return evidence;
  }

  /** Nodes may put the setting right before it can be read back, and then they say so. */
  private String spoilClock(Runnable cause, long holdMs) {
    String repair = topics.clock() + " the settings " + STAMPS;
    LongSupplier repairs =
        () -> cluster.nodes().stream().mapToLong(node -> node.logged(repair)).sum();
    long before = repairs.getAsLong();
    cause.run();
    Wait.millis(holdMs);
    return admin.setting(topics.clock(), STAMPS).equals("CreateTime")
        ? "stamps CreateTime"
        : some(repairs.getAsLong() - before, "repairs by a node");
  }

  /** With Kafka's defaults, and then again as the reference says. */
  private String clockByHand(long holdMs) {
    NewTopic plain = new NewTopic(topics.clock(), Optional.empty(), Optional.empty());
    String evidence = spoilClock(() -> admin.replace(plain), holdMs);
    admin.replace(
        new NewTopic(topics.clock(), Map.of(0, List.of(0), 1, List.of(1), 2, List.of(2)))
            .configs(
                Map.of(
                    STAMPS,
                    "LogAppendTime",
                    "min.insync.replicas",
                    "1",
                    "unclean.leader.election.enable",
                    "true")));
    return evidence;
  }

  private String junk(Random dice) {
    return some(
        topics.all().stream().mapToLong(topic -> forgeries.junk(topic, dice)).sum(),
        "junk records acknowledged");
  }

  private List<String> replicated() {
    return topics.all().stream().filter(topic -> !topic.equals(topics.clock())).toList();
  }

  /** The topics whose records can be made again, or done without. */
  private List<String> disposable() {
    return List.of(topics.partials(), topics.status(), topics.clock(), topics.deadLetters());
  }

  private static long sum(Map<TopicPartition, Long> offsets) {
    return offsets.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() {
    admin.close();
  }
}
