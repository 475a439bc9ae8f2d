package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;
import static dev.weir.kafka.TopicPolicyProbe.refusalOf;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicPolicyProbe;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.produce.BatchLimits;
import dev.weir.query.table.FollowedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a job's own topics what their {@link TopicSpec}s say: creates those that are absent, and
 * repairs those that somebody made by hand or has changed. For one thread at a time.
 */
final class JobTopicMaintainer {

  private static final Logger LOG = LoggerFactory.getLogger(JobTopicMaintainer.class);

  private static final String MAX_BATCH = Integer.toString(TopicNames.LARGEST_RECORD_BYTES);

  private static final List<String> RETENTION = List.of("retention.bytes", "retention.ms");

  private static final String COMPACTION_LAG = "min.compaction.lag.ms";
  private static final String A_CENTURY_MS = Long.toString(Duration.ofDays(36_525).toMillis());

  /** Partials are cut to fit, and every other record is smaller than this. */
  private static final int ENOUGH_BATCH_BYTES = 8 << 20;

  /** A policy seldom changes, and each refusal is a line in somebody's audit log. */
  private static final long ASK_AGAIN_NS = TimeUnit.MINUTES.toNanos(10);

  private record Refusal(long timeNs, String message) {}

  private final Admin admin;
  private final String bootstrap;
  private final List<Integer> brokers;
  private final int inputReplicas;
  private final Map<String, String> shortcomings = new TreeMap<>();
  private final Map<List<String>, Refusal> refusalsByTopicAndSetting = new HashMap<>();
  private final TopicPolicyProbe policy;
  private final TopicOwnership ownership;
  private OptionalLong jobRetentionMs = OptionalLong.empty();

  JobTopicMaintainer(
      KafkaSettings kafka,
      Admin admin,
      TopicNames names,
      List<Integer> brokers,
      int inputReplicas) {
    this.admin = admin;
    bootstrap = kafka.bootstrap();
    ownership = new TopicOwnership(kafka, admin, names);
    this.brokers = brokers;
    this.inputReplicas = inputReplicas;
    policy = new TopicPolicyProbe(admin);
  }

  /**
   * It reads the topics first, since a change needs Kafka's controller and a restart should not
   * depend on that.
   *
   * @throws RetriableException if it should be tried again
   * @throws SetupException with the command to run, if Kafka refuses
   */
  void ensure(TopicNames topics, List<TopicSpec> specs) {
    ensure(topics, List.of(), specs);
  }

  private void ensure(TopicNames topics, List<Integer> coordinators, List<TopicSpec> specs) {
    TopicReplicaPlacement placement =
        new TopicReplicaPlacement(admin, topics, coordinators, brokers, inputReplicas);
    ownership.requireOwn(specs);
    Set<String> existing = await(admin.listTopics().names());
    List<TopicSpec> absent = specs.stream().filter(s -> !existing.contains(s.name())).toList();
    // First, since a new ledger is placed beside the results, which may have to grow.
    check(
        topics, placement, specs.stream().filter(spec -> existing.contains(spec.name())).toList());
    String ofBudgets = topics.table(FollowedTable.BUDGET_ID_PREFIX);
    Map<Boolean, List<TopicSpec>> isOfBudget =
        absent.stream().collect(partitioningBy(spec -> spec.name().startsWith(ofBudgets)));
    List<TopicSpec> needed = isOfBudget.get(false);
    try {
      create(placement, needed.stream().filter(spec -> !placement.followsLedger(spec)).toList());
      create(placement, needed.stream().filter(placement::followsLedger).toList());
      isOfBudget.get(true).forEach(spec -> createBudgetHistory(placement, spec));
    } catch (SetupException refusal) {
      throw ofAll(absent, refusal);
    } finally {
      ownership.register().save(); // Even after a refusal, since it may have created others.
    }
  }

  /** Gateways can do without it, so a refusal stops no upgrade, and no change of the job. */
  private void createBudgetHistory(TopicReplicaPlacement placement, TopicSpec spec) {
    try {
      create(placement, List.of(spec));
    } catch (SetupException refusal) {
      shortcomings.put(
          spec.name(),
          "A gateway that restarts may lack a budget's rows whose records have expired. "
              + refusal.getMessage());
    }
  }

  /** What a new job's manifest should say, so that its shards are spread evenly. */
  List<Integer> evenCoordinators(TopicNames topics, int shards) {
    return new TopicReplicaPlacement(admin, topics, List.of(), brokers, inputReplicas)
        .evenCoordinators(shards);
  }

  TopicOwnership ownership() {
    return ownership;
  }

  /**
   * The same for the topics that a version of a job needs. Panes are followed in every shard once
   * any version has had them, so their topics grow even if this one has none.
   */
  void ensure(JobManifest version, Job job) {
    TopicNames topics = version.namesIn(new TopicNames(job.namespace()));
    ensure(
        topics,
        version.coordinators(),
        specsOf(topics, job, version.shards(), version::isByArrival));
    if (!job.composes() && version.jobVersion() > 1) {
      Set<String> existing = await(admin.listTopics().names());
      ensure(
          topics,
          version.coordinators(),
          TopicSpec.ofComposers(topics, version.shards()).stream()
              .filter(spec -> existing.contains(spec.name()))
              .toList());
    }
  }

  /** What a version needs besides the {@link TopicSpec#unsharded} topics, each once. */
  static List<TopicSpec> specsOf(
      TopicNames topics, Job job, int shards, Predicate<String> isByArrival) {
    Set<TopicSpec> specs = new LinkedHashSet<>(TopicSpec.sharded(topics, shards));
    for (int source = 0; source < job.sources().count(); source++) {
      specs.addAll(
          TopicSpec.ofSource(topics.ofSource(source), isByArrival.test(job.topics().get(source))));
    }
    if (!FollowedTable.allRegistriesOf(job).isEmpty()) {
      specs.add(TopicSpec.ofSchemas(topics));
    }
    FollowedTable.readBy(job).forEach(table -> specs.add(TopicSpec.ofTable(topics, table.id())));
    if (job.hasAlerts()) {
      specs.add(TopicSpec.ofAlerts(topics));
    }
    if (job.composes()) {
      specs.addAll(TopicSpec.ofComposers(topics, shards));
    }
    return List.copyOf(specs);
  }

  private void create(TopicReplicaPlacement placement, List<TopicSpec> all) {
    List<TopicSpec> specs = all.stream().filter(spec -> !createsAsPairs(placement, spec)).toList();
    if (specs.isEmpty()) {
      return;
    }
    Map<String, List<NewTopic>> forms = new HashMap<>();
    specs.forEach(spec -> forms.put(spec.name(), formsOf(spec, placement)));
    var replies = createAndRecord(forms.values().stream().map(each -> each.get(0)).toList());
    for (TopicSpec spec : specs) {
      refusalOf(replies.get(spec.name()))
          .ifPresent(refusal -> createNearest(spec, forms.get(spec.name()), refusal));
    }
  }

  /**
   * Gives a topic two replicas if it should have them, and the cluster allows all that goes with
   * that. With less, one broker's death would stop it.
   */
  private boolean createsAsPairs(TopicReplicaPlacement placement, TopicSpec spec) {
    Map<Integer, List<Integer>> pairs = placement.pairsFor(spec);
    if (pairs.size() < spec.partitions()) {
      return false;
    }
    Map<String, String> settings = new HashMap<>(spec.settings());
    settings.putAll(TopicSpec.OF_TWO_REPLICAS);
    var topic = new NewTopic(spec.name(), pairs).configs(settings);
    try {
      Optional<ApiException> refusal = refusalOf(createAndRecord(List.of(topic)).get(spec.name()));
      refusal.ifPresent(
          why -> LOG.info("Topic {} cannot have two replicas: {}", spec.name(), why.getMessage()));
      return refusal.isEmpty();
    } catch (RetriableException e) {
      if (e.getCause() instanceof InvalidReplicationFactorException) {
        return false;
      }
      throw e;
    }
  }

  /** Returns once Kafka has answered for each. The caller looks at the failures. */
  private Map<String, KafkaFuture<Void>> createAndRecord(List<NewTopic> topics) {
    CreateTopicsResult replies = admin.createTopics(topics);
    for (NewTopic topic : topics) {
      try {
        ownership.register().add(topic.name(), await(replies.topicId(topic.name())), true);
      } catch (ApiException notCreated) {
        LOG.debug("This node did not create {}", topic.name(), notCreated);
      }
    }
    return replies.values();
  }

  private void createNearest(TopicSpec spec, List<NewTopic> forms, ApiException ofBest) {
    Optional<NewTopic> nearest = policy.nearest(forms, spec.required());
    Optional<ApiException> refusal =
        nearest.isEmpty()
            ? Optional.of(ofBest)
            : refusalOf(createAndRecord(List.of(nearest.get())).get(spec.name()));
    if (refusal.isPresent()) {
      throw refused(
          "create topic %s with %s".formatted(spec.name(), text(spec.required(), ", ")),
          refusal.get(),
          creation(spec, forms.get(forms.size() - 1).numPartitions()));
    }
    LOG.warn(
        "Kafka refused what Weir first asked for ({}), so it created {}",
        ofBest.getMessage(),
        describe(nearest.get()));
  }

  /** A node that may not create one topic can seldom create the next, so it names all at once. */
  private SetupException ofAll(List<TopicSpec> wanted, SetupException ofOne) {
    Set<String> existing = await(admin.listTopics().names());
    return new SetupException(
        wanted.stream()
            .filter(spec -> !existing.contains(spec.name()))
            .filter(spec -> !ofOne.getMessage().contains("--topic " + spec.name() + " "))
            .map(spec -> System.lineSeparator() + creation(spec, spec.partitions()))
            .collect(joining("", ofOne.getMessage(), "")),
        ofOne.getCause());
  }

  private String creation(TopicSpec spec, int partitions) {
    Map<String, String> settings = new HashMap<>(spec.required());
    settings.put(TopicSpec.MAX_BATCH, MAX_BATCH);
    RETENTION.stream()
        .filter(spec.preferred()::containsKey)
        .forEach(limit -> settings.put(limit, spec.preferred().get(limit)));
    String options = "--create --partitions " + partitions + " --config ";
    return command("topics", spec, options + text(settings, " --config "));
  }

  /** The ways to replicate a topic, the best first, since hosted clusters refuse some. */
  private List<NewTopic> formsOf(TopicSpec spec, TopicReplicaPlacement placement) {
    Map<String, String> all = new HashMap<>(spec.settings());
    all.putIfAbsent("min.insync.replicas", Integer.toString(placement.leastInSync()));
    Map<Integer, List<Integer>> homes = placement.homesOf(spec);
    int partitions = Math.max(spec.partitions(), homes.size());
    List<NewTopic> forms = new ArrayList<>();
    if (homes.size() == partitions) {
      forms.add(new NewTopic(spec.name(), homes).configs(all));
    }
    forms.add(new NewTopic(spec.name(), partitions, (short) placement.replicas()).configs(all));
    forms.add(
        new NewTopic(spec.name(), Optional.of(partitions), Optional.empty())
            .configs(spec.settings()));
    return forms;
  }

  private void check(TopicNames topics, TopicReplicaPlacement placement, List<TopicSpec> specs) {
    if (specs.isEmpty()) {
      return;
    }
    var described = admin.describeTopics(specs.stream().map(TopicSpec::name).toList());
    var configs = admin.describeConfigs(specs.stream().map(JobTopicMaintainer::resource).toList());
    for (TopicSpec spec : specs) {
      Config config = await(configs.values().get(resource(spec)));
      TopicDescription description = await(described.topicNameValues().get(spec.name()));
      if (!ownership.register().has(spec.name(), description.topicId())) {
        ownership.requireOwn(List.of(spec)); // It has only just been made.
      }
      Map<String, String> unmet = spec.unmetBy(name -> valueOf(config, name).orElse(null));
      if (!unmet.isEmpty()) {
        set(spec, unmet);
      }
      var partitions = description.partitions();
      if (partitions.size() < spec.partitions()) {
        grow(spec, placement.homesOfNewShards(spec, partitions));
      }
      shortcomings.remove(spec.name());
      if (spec.isCompacted() && ownership.isShared(spec.name(), description.topicId())) {
        stopCompacting(spec, config);
      }
      setWhatWasLeftOut(topics, spec, config);
      int replicas = partitions.get(0).replicas().size();
      int wanted = Math.min(TopicReplicaPlacement.MOST_REPLICAS, inputReplicas);
      if (replicas < wanted
          && !spec.name().equals(topics.clock())
          && !spec.isContentWith(replicas, name -> valueOf(config, name).orElse(null))) {
        shortcomings.put(
            spec.name(),
            "Topic %s has only %d of the %d replicas that it should. Add some with kafka-reassign-partitions.sh."
                .formatted(spec.name(), replicas, wanted));
      }
    }
  }

  private void stopCompacting(TopicSpec spec, Config config) {
    if (!valueOf(config, COMPACTION_LAG).orElse("").equals(A_CENTURY_MS)) {
      setFirstAllowed(spec, COMPACTION_LAG, List.of(A_CENTURY_MS));
    }
    shortcomings.put(
        spec.name(),
        "Another program writes to topic %s, so nodes raise its %s to keep those records. Move that program, and delete the topic."
            .formatted(spec.name(), COMPACTION_LAG));
  }

  /**
   * For a topic that somebody else made, or a broker on demand. A hosted cluster may refuse these
   * settings, and most jobs can do without them, so a refusal stops nothing.
   */
  private void setWhatWasLeftOut(TopicNames topics, TopicSpec spec, Config config) {
    if (topics.withLargeRecords().contains(spec.name())
        && raise(spec, config, TopicSpec.MAX_BATCH) < ENOUGH_BATCH_BYTES) {
      noteShortcoming(spec, TopicSpec.MAX_BATCH);
    }
    if (ownership.hasOutdatedRetention(spec.name())) {
      renewRetention(spec);
    }
    if (spec.isKeptForEver()) {
      raise(spec, config, "retention.bytes");
      long retentionMs = raise(spec, config, "retention.ms");
      jobRetentionMs = retentionMs < 0 ? OptionalLong.empty() : OptionalLong.of(retentionMs);
    } else if (!spec.isCompacted()) {
      RETENTION.stream()
          .filter(limit -> isInherited(config, limit))
          .forEach(limit -> raise(spec, config, limit));
    }
    if (spec.isFlushed()
        && isInherited(config, TopicSpec.FLUSH)
        && !config.get(TopicSpec.FLUSH).value().equals("1")
        && setFirstAllowed(spec, TopicSpec.FLUSH, List.of("1")).isEmpty()) {
      noteShortcoming(spec, TopicSpec.FLUSH);
    }
  }

  /** Done once, since the operator may later choose the old value. */
  private void renewRetention(TopicSpec spec) {
    String setting = "retention.ms";
    List<String> longer =
        TopicPolicyProbe.valuesFor(setting, spec.preferred().get(setting)).stream()
            .filter(value -> Long.parseLong(value) > TopicSpec.QUARTERS_RETENTION.toMillis())
            .toList();
    if (setFirstAllowed(spec, setting, longer).isEmpty()) {
      LOG.warn(
          "Totals can be lost if no gateway runs for a week. {}",
          refusalsByTopicAndSetting.get(List.of(spec.name(), setting)).message());
    }
    ownership.forgetOutdatedRetention(spec.name());
  }

  /** Whether it has the brokers' value, which nobody chose for this topic. */
  private static boolean isInherited(Config config, String setting) {
    return config.get(setting) != null && TopicSpec.ownValueIn(config, setting).isEmpty();
  }

  /** Brings a limit as near to the wanted one as Kafka allows, and gives what it then is. */
  private long raise(TopicSpec spec, Config config, String setting) {
    String wanted = spec.settings().get(setting);
    long actual = Long.parseLong(valueOf(config, setting).orElse(wanted));
    List<String> higher =
        TopicPolicyProbe.valuesFor(setting, wanted).stream()
            .filter(value -> Long.compareUnsigned(Long.parseLong(value), actual) > 0) // -1 is most.
            .toList();
    return setFirstAllowed(spec, setting, higher).map(Long::parseLong).orElse(actual);
  }

  private Optional<String> setFirstAllowed(TopicSpec spec, String setting, List<String> values) {
    List<String> key = List.of(spec.name(), setting);
    refusalsByTopicAndSetting
        .values()
        .removeIf(old -> System.nanoTime() - old.timeNs() > ASK_AGAIN_NS);
    if (refusalsByTopicAndSetting.containsKey(key)) {
      return Optional.empty();
    }
    for (String value : values) {
      try {
        set(spec, Map.of(setting, value));
        return Optional.of(value);
      } catch (SetupException e) {
        refusalsByTopicAndSetting.putIfAbsent(key, new Refusal(System.nanoTime(), e.getMessage()));
      }
    }
    return Optional.empty();
  }

  private void noteShortcoming(TopicSpec spec, String setting) {
    shortcomings.putIfAbsent(
        spec.name(), refusalsByTopicAndSetting.get(List.of(spec.name(), setting)).message());
  }

  static Optional<String> valueOf(Config config, String setting) {
    return Optional.ofNullable(config.get(setting)).map(ConfigEntry::value);
  }

  /** How long the job topic kept its records at the last check. Empty if that is for ever. */
  OptionalLong jobRetentionMs() {
    return jobRetentionMs;
  }

  /** The largest batch that all of some topics accept now. */
  int largestBatchBytes(String... topics) {
    var all =
        Stream.of(topics).map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name)).toList();
    return await(admin.describeConfigs(all).all()).values().stream()
        .mapToInt(BatchLimits::largestIn)
        .reduce(TopicNames.LARGEST_RECORD_BYTES, Math::min);
  }

  /** What it has found wrong since the last call and could not put right, though a job can run. */
  List<String> takeShortcomings() {
    List<String> found = List.copyOf(shortcomings.values());
    shortcomings.clear();
    return found;
  }

  private void set(TopicSpec spec, Map<String, String> unmet) {
    List<AlterConfigOp> changes = new ArrayList<>();
    unmet.forEach(
        (name, value) ->
            changes.add(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET)));
    repair(
        "give topic %s the settings %s".formatted(spec.name(), text(unmet, ", ")),
        admin.incrementalAlterConfigs(Map.of(resource(spec), changes)).all(),
        command("configs", spec, "--alter --add-config " + text(unmet, ",")));
  }

  private void grow(TopicSpec spec, List<List<Integer>> homes) {
    var placed = Map.of(spec.name(), NewPartitions.increaseTo(spec.partitions(), homes));
    if (!homes.isEmpty() && refusalOf(admin.createPartitions(placed).all()).isEmpty()) {
      return;
    }
    repair(
        "give topic %s %d partitions".formatted(spec.name(), spec.partitions()),
        admin
            .createPartitions(Map.of(spec.name(), NewPartitions.increaseTo(spec.partitions())))
            .all(),
        command("topics", spec, "--alter --partitions " + spec.partitions()));
  }

  private static void repair(String what, Future<Void> reply, String command) {
    Optional<ApiException> refusal = refusalOf(reply);
    if (refusal.isPresent()) {
      throw refused(what, refusal.get(), command);
    }
    LOG.warn("This node had to {}, which the job needs", what);
  }

  private static SetupException refused(String what, ApiException refusal, String command) {
    return new SetupException(
        "Kafka will not let Weir %s (%s). Have somebody who may do so run: %s"
            .formatted(what, refusal.getMessage(), command),
        refusal);
  }

  private String command(String tool, TopicSpec spec, String options) {
    return "kafka-%s.sh --bootstrap-server %s --topic %s %s"
        .formatted(tool, bootstrap, spec.name(), options);
  }

  private static String describe(NewTopic topic) {
    String placed = topic.replicasAssignments() == null ? "" : ", on chosen brokers";
    return "topic %s with %s%s".formatted(topic.name(), text(topic.configs(), ", "), placed);
  }

  private static String text(Map<String, String> settings, String separator) {
    return new TreeMap<>(settings)
        .entrySet().stream().map(Object::toString).collect(joining(separator));
  }

  private static ConfigResource resource(TopicSpec spec) {
    return new ConfigResource(ConfigResource.Type.TOPIC, spec.name());
  }
}
