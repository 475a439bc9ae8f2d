package dev.weir.cli.doctor;

import static dev.weir.cli.doctor.DoctorFinding.Cost.FATAL;
import static dev.weir.cli.doctor.DoctorFinding.Cost.SAFETY;
import static dev.weir.cli.doctor.DoctorFinding.Cost.TIME;

import dev.weir.cli.doctor.ClusterFacts.Topic;
import dev.weir.cli.doctor.DoctorFinding.Cost;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;

/** The rules that turn a {@link ClusterFacts} into findings. */
public final class ClusterSettingsRules {

  /** A broker setting, and the most that it should be. */
  private record Ceiling(String setting, long most, String why) {}

  private static final long HOUR_MS = 3_600_000;
  private static final long LONGEST_TRANSACTION_MS = 60_000;

  private static final Pattern CONNECTION_LIMIT =
      Pattern.compile(
          "(listener\\.name\\..+\\.)?max\\.connection(s|s\\.per\\.ip|\\.creation\\.rate)");

  private static final List<Ceiling> WHEN_A_NODE_FAILS =
      List.of(
          new Ceiling(
              "group.min.session.timeout.ms",
              1500,
              "A dead node's partitions go unread for this long, so more windows miss input."),
          new Ceiling(
              "group.initial.rebalance.delay.ms",
              0,
              "After all nodes have been down, the first one back waits this long to start."),
          new Ceiling(
              "transaction.abort.timed.out.transaction.cleanup.interval.ms",
              500,
              "A frozen publisher's transaction can stay open for this long past its timeout."));

  private static final List<Ceiling> WHEN_A_BROKER_FAILS =
      List.of(
          new Ceiling(
              "broker.session.timeout.ms",
              2000,
              "A dead broker's partitions have no leader for this long. Controllers read this."),
          new Ceiling(
              "broker.heartbeat.interval.ms",
              500,
              "A short broker session needs several heartbeats inside it."),
          new Ceiling(
              "controller.quorum.fetch.timeout.ms",
              1500,
              "A dead controller is replaced only after this long. Controllers read this."),
          new Ceiling(
              "replica.lag.time.max.ms",
              5000,
              "A follower that is cut off holds up every write for at least this long."),
          new Ceiling(
              "replica.fetch.backoff.ms",
              100,
              "When a broker takes its partitions back, their writes can stall once or twice for this long."),
          new Ceiling(
              "request.timeout.ms",
              1500,
              "A commit waits this long on a frozen broker before it turns to the new leader."));

  private final ClusterFacts facts;
  private final List<DoctorFinding> findings = new ArrayList<>();

  private ClusterSettingsRules(ClusterFacts facts) {
    this.facts = facts;
  }

  /**
   * What is worth changing, the worst first.
   *
   * @param byArrival true unless a job has begun that follows the brokers' stamps
   */
  public static List<DoctorFinding> of(
      ClusterFacts facts, String inputTopic, boolean byArrival, List<TopicSpec> own) {
    return of(facts, Map.of(inputTopic, byArrival), own);
  }

  /** The same for several input topics, each with whether it may be by arrival. */
  public static List<DoctorFinding> of(
      ClusterFacts facts, Map<String, Boolean> inputs, List<TopicSpec> own) {
    ClusterSettingsRules diagnosis = new ClusterSettingsRules(facts);
    diagnosis.checkBrokers();
    diagnosis.checkBrokersLimits();
    for (Topic topic : facts.topics()) {
      if (inputs.containsKey(topic.name())) {
        diagnosis.checkDurability(topic);
        diagnosis.checkInput(topic, inputs.get(topic.name()));
      } else if (topic.name().equals(TopicNames.TRANSACTION_LOG)) {
        diagnosis.checkFlush(
            topic,
            "If every broker loses power during a commit, that one result can be lost or doubled.");
      }
      own.stream()
          .filter(spec -> spec.name().equals(topic.name()))
          .forEach(spec -> diagnosis.checkOwn(topic, spec));
    }
    return diagnosis.findings.stream().sorted(Comparator.comparing(DoctorFinding::cost)).toList();
  }

  /** How a topic is divided into windows, by the job that runs on it if there is one. */
  public static String windowsOf(Topic input, Optional<Boolean> jobIsByArrival) {
    boolean isStamped = has(input, "message.timestamp.type", "LogAppendTime");
    return jobIsByArrival.orElse(!isStamped)
        ? "Windows of '%s' are by arrival, cut at the offsets that nodes record at each boundary."
            .formatted(input.name())
        : "Windows of '%s' follow its brokers' stamps.".formatted(input.name());
  }

  /**
   * What an event survives once a producer with {@code acks=all} has been told that it is saved.
   */
  public static String survivalOf(Topic input) {
    int copies =
        Math.min(
            input.replicas(),
            Integer.parseInt(input.settings().getOrDefault("min.insync.replicas", "1")));
    String start =
        "With acks=all, an event in '%s' is acknowledged once %s %d broker(s). It survives";
    String losses = " a broker's crash and the loss of %d disk(s)".formatted(copies - 1);
    return has(input, TopicSpec.FLUSH, "1")
        ? start.formatted(input.name(), "it is on the disks of at least", copies)
            + losses
            + ", and every broker losing power at once."
        : start.formatted(input.name(), "it is in the memory of at least", copies)
            + losses
            + ", but not those brokers losing power together. flush.messages=1 on the topic buys"
            + " that, at the price of an fsync for each batch.";
  }

  private void checkOwn(Topic topic, TopicSpec spec) {
    String why = "The job depends on it. A node changes it if it may, and else refuses to start.";
    spec.unmetBy(topic.settings()::get)
        .forEach((name, value) -> change(SAFETY, topic, name, value, why));
    for (String retention : List.of("retention.bytes", "retention.ms")) {
      if (spec.isKeptForEver() && !has(topic, retention, TopicSpec.UNLIMITED)) {
        change(
            SAFETY,
            topic,
            retention,
            TopicSpec.UNLIMITED,
            "Running nodes renew the job's definition. If it expires while all are stopped, the job cannot resume.");
      }
    }
    if (topic.partitions() < spec.partitions()) {
      findings.add(
          new DoctorFinding(
              SAFETY,
              "topic " + topic.name(),
              topic.partitions() + " partition(s)",
              why,
              "kafka-topics --alter --topic %s --partitions %d"
                  .formatted(topic.name(), spec.partitions())));
    }
    boolean hasOneCopyOnPurpose = spec.preferred().containsKey("min.insync.replicas");
    if (!hasOneCopyOnPurpose && !spec.isContentWith(topic.replicas(), topic.settings()::get)) {
      checkDurability(topic);
    }
    if (spec.isFlushed()) {
      checkFlush(topic, "If every broker loses power, results that clients have seen can be lost.");
    }
  }

  private void checkFlush(Topic topic, String why) {
    if (!has(topic, TopicSpec.FLUSH, "1")) {
      change(SAFETY, topic, TopicSpec.FLUSH, "1", why);
    }
  }

  private void checkBrokers() {
    // A broker that is down is not listed, but a topic's replicas show that it belongs.
    int brokers =
        facts.topics().stream().mapToInt(Topic::replicas).reduce(facts.brokers().size(), Math::max);
    WHEN_A_NODE_FAILS.forEach(ceiling -> check(TIME, ceiling));
    if (brokers > 1) {
      WHEN_A_BROKER_FAILS.forEach(ceiling -> check(TIME, ceiling));
    }
    if (brokers < 3) {
      findings.add(
          new DoctorFinding(
              SAFETY,
              "cluster",
              brokers + " broker(s)",
              "It cannot lose a broker and still write every record twice.",
              "run at least 3 brokers"));
      String why = "Kafka cannot create this internal topic with more replicas than brokers.";
      check(FATAL, new Ceiling("offsets.topic.replication.factor", brokers, why));
      check(FATAL, new Ceiling("transaction.state.log.replication.factor", brokers, why));
    }
  }

  private void checkBrokersLimits() {
    check(
        Cost.LIMIT,
        "transaction.max.timeout.ms",
        value -> value < LONGEST_TRANSACTION_MS,
        "Nodes ask for shorter transactions, in which a large result may not have time to commit.",
        "set transaction.max.timeout.ms=" + LONGEST_TRANSACTION_MS + " in server.properties");
    facts.brokers().values().stream()
        .flatMap(settings -> settings.keySet().stream())
        .filter(CONNECTION_LIMIT.asMatchPredicate())
        .distinct()
        .forEach(
            setting ->
                check(
                    Cost.LIMIT,
                    setting,
                    value -> value < Integer.MAX_VALUE,
                    "A node opens a few dozen connections to each broker, and again after its restart.",
                    "allow for that many for each node, or run fewer and larger nodes"));
  }

  private void check(Cost cost, Ceiling ceiling) {
    String fix = "set " + ceiling.setting() + "=" + ceiling.most() + " in server.properties";
    check(cost, ceiling.setting(), value -> value > ceiling.most(), ceiling.why(), fix);
  }

  /** Brokers that share a bad value share a finding. */
  private void check(Cost cost, String setting, LongPredicate isBad, String why, String fix) {
    Map<Long, List<Integer>> brokersByValue = new TreeMap<>();
    facts
        .brokers()
        .forEach(
            (id, settings) ->
                Optional.ofNullable(settings.get(setting))
                    .map(Long::valueOf)
                    .filter(isBad::test)
                    .ifPresent(
                        value ->
                            brokersByValue
                                .computeIfAbsent(value, any -> new ArrayList<>())
                                .add(id)));
    brokersByValue.forEach(
        (value, ids) ->
            findings.add(
                new DoctorFinding(cost, "brokers " + ids, setting + "=" + value, why, fix)));
  }

  private void checkDurability(Topic topic) {
    if (topic.replicas() < 3 && facts.brokers().size() >= 3) {
      findings.add(
          new DoctorFinding(
              SAFETY,
              "topic " + topic.name(),
              topic.replicas() + " replica(s)",
              "Losing one broker stops it or loses what it acknowledged.",
              "raise it to 3 with kafka-reassign-partitions"));
    }
    if (topic.replicas() >= 3 && has(topic, "min.insync.replicas", "1")) {
      change(
          SAFETY, topic, "min.insync.replicas", "2", "A record can be acknowledged with one copy.");
    }
    if (has(topic, "unclean.leader.election.enable", "true")) {
      change(
          SAFETY,
          topic,
          "unclean.leader.election.enable",
          "false",
          "A stale replica can become leader and drop records that results have counted.");
    }
  }

  private void checkInput(Topic topic, boolean byArrival) {
    if (!byArrival && !has(topic, "message.timestamp.type", "LogAppendTime")) {
      change(
          FATAL,
          topic,
          "message.timestamp.type",
          "LogAppendTime",
          "The job began on its brokers' stamps, and its windows follow them.");
    }
    if (topic.settings().getOrDefault("cleanup.policy", "").contains("compact")) {
      change(FATAL, topic, "cleanup.policy", "delete", "Compaction drops events that share a key.");
    }
    long retentionMs = Long.parseLong(topic.settings().getOrDefault("retention.ms", "-1"));
    if (retentionMs >= 0 && retentionMs < HOUR_MS) {
      change(
          SAFETY,
          topic,
          "retention.ms",
          Long.toString(24 * HOUR_MS),
          "An outage longer than this loses input, and replay reaches back no further.");
    }
    if (!has(topic, "compression.type", "producer")) {
      change(
          TIME, topic, "compression.type", "producer", "Brokers may compress every batch again.");
    }
  }

  private static boolean has(Topic topic, String setting, String value) {
    return value.equals(topic.settings().get(setting));
  }

  private void change(Cost cost, Topic topic, String setting, String better, String why) {
    findings.add(
        new DoctorFinding(
            cost,
            "topic " + topic.name(),
            setting + "=" + topic.settings().get(setting),
            why,
            "kafka-configs --alter --topic %s --add-config %s=%s"
                .formatted(topic.name(), setting, better)));
  }
}
