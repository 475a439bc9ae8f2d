package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.joining;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a job's own topics what their {@link TopicSpec}s say: creates those that are absent, and
 * repairs those that somebody made by hand or has changed. For one thread at a time.
 */
final class JobTopicMaintainer {

  private static final Logger LOG = LoggerFactory.getLogger(JobTopicMaintainer.class);

  private static final String MAX_BATCH = Integer.toString(TopicNames.LARGEST_RECORD_BYTES);

  private final Admin admin;
  private final String bootstrap;
  private final List<Integer> brokers;
  private final int inputReplicas;
  private final Map<String, String> shortcomings = new TreeMap<>();

  JobTopicMaintainer(Admin admin, String bootstrap, List<Integer> brokers, int inputReplicas) {
    this.admin = admin;
    this.bootstrap = bootstrap;
    this.brokers = brokers;
    this.inputReplicas = inputReplicas;
  }

  /**
   * It reads the topics first, since a change needs Kafka's controller and a restart should not
   * depend on that.
   *
   * @throws RetriableException if it should be tried again
   * @throws SetupException with the command to run, if Kafka refuses
   */
  void ensure(TopicNames topics, List<TopicSpec> specs) {
    TopicReplicaPlacement placement =
        new TopicReplicaPlacement(admin, topics, brokers, inputReplicas);
    Set<String> existing = await(admin.listTopics().names());
    List<TopicSpec> absent = specs.stream().filter(s -> !existing.contains(s.name())).toList();
    create(placement, absent.stream().filter(spec -> !placement.followsLedger(spec)).toList());
    create(placement, absent.stream().filter(placement::followsLedger).toList());
    check(topics, specs.stream().filter(spec -> existing.contains(spec.name())).toList());
  }

  /** The same for the topics that a version of a job needs. */
  void ensure(JobManifest version, Job job) {
    TopicNames topics = new TopicNames(job.namespace(), version.jobVersion());
    ensure(topics, TopicSpec.sharded(topics, version.shards()));
    if (job.encoding().registry().isPresent()) {
      ensure(topics, List.of(TopicSpec.ofSchemas(topics)));
    }
    if (job.composes()) {
      ensure(topics, TopicSpec.ofComposers(topics, version.shards()));
    }
  }

  private void create(TopicReplicaPlacement placement, List<TopicSpec> specs) {
    if (specs.isEmpty()) {
      return;
    }
    Map<String, List<NewTopic>> forms = new HashMap<>();
    specs.forEach(spec -> forms.put(spec.name(), formsOf(spec, placement)));
    var replies =
        admin.createTopics(forms.values().stream().map(each -> each.get(0)).toList()).values();
    for (TopicSpec spec : specs) {
      Optional<ApiException> refusal = refusalOf(replies.get(spec.name()));
      List<NewTopic> left = forms.get(spec.name());
      for (int next = 1; refusal.isPresent() && next < left.size(); next++) {
        LOG.warn(
            "Kafka refused {} ({}), so a plainer one is tried",
            describe(left.get(next - 1)),
            refusal.get().getMessage());
        refusal = refusalOf(admin.createTopics(List.of(left.get(next))).all());
      }
      if (refusal.isPresent()) {
        NewTopic least = left.get(left.size() - 1);
        String options = "--create --partitions " + least.numPartitions() + " --config ";
        Map<String, String> settings = new HashMap<>(spec.required());
        settings.put(TopicSpec.MAX_BATCH, MAX_BATCH);
        throw refused(
            "create " + describe(least),
            refusal.get(),
            command("topics", spec, options + text(settings, " --config ")));
      }
    }
  }

  /**
   * The ways to create a topic, from the best to the plainest, since hosted clusters refuse chosen
   * replicas and some settings.
   */
  private List<NewTopic> formsOf(TopicSpec spec, TopicReplicaPlacement placement) {
    Map<String, String> all = new HashMap<>();
    all.put("min.insync.replicas", Integer.toString(placement.leastInSync()));
    all.put("unclean.leader.election.enable", "false");
    all.put(TopicSpec.MAX_BATCH, MAX_BATCH);
    all.putAll(spec.preferred());
    all.putAll(spec.required());
    Map<Integer, List<Integer>> homes = placement.homesOf(spec);
    int partitions = Math.max(spec.partitions(), homes.size());
    List<NewTopic> forms = new ArrayList<>();
    if (homes.size() == partitions) {
      forms.add(new NewTopic(spec.name(), homes).configs(all));
    }
    forms.add(new NewTopic(spec.name(), partitions, (short) placement.replicas()).configs(all));
    forms.add(
        new NewTopic(spec.name(), Optional.of(partitions), Optional.empty())
            .configs(spec.required()));
    return forms;
  }

  private void check(TopicNames topics, List<TopicSpec> specs) {
    if (specs.isEmpty()) {
      return;
    }
    var described = admin.describeTopics(specs.stream().map(TopicSpec::name).toList());
    var configs = admin.describeConfigs(specs.stream().map(JobTopicMaintainer::resource).toList());
    for (TopicSpec spec : specs) {
      Config config = await(configs.values().get(resource(spec)));
      Map<String, String> unmet =
          spec.unmetBy(name -> config.get(name) == null ? null : config.get(name).value());
      if (!unmet.isEmpty()) {
        set(spec, unmet);
      }
      var partitions = await(described.topicNameValues().get(spec.name())).partitions();
      if (partitions.size() < spec.partitions()) {
        grow(spec);
      }
      shortcomings.remove(spec.name());
      setWhatWasLeftOut(topics, spec, config);
      int replicas = partitions.get(0).replicas().size();
      int wanted = Math.min(TopicReplicaPlacement.MOST_REPLICAS, inputReplicas);
      if (replicas < wanted && !spec.name().equals(topics.clock())) {
        shortcomings.put(
            spec.name(),
            "Topic %s has only %d of the %d replicas that it should. Add some with kafka-reassign-partitions.sh."
                .formatted(spec.name(), replicas, wanted));
      }
    }
  }

  /**
   * For a topic that somebody else made, or a broker on demand. A hosted cluster may refuse these
   * settings, and most jobs can do without them, so a refusal stops nothing.
   */
  private void setWhatWasLeftOut(TopicNames topics, TopicSpec spec, Config config) {
    Map<String, String> wanted = new TreeMap<>();
    ConfigEntry limit = config.get(TopicSpec.MAX_BATCH);
    if (topics.withLargeRecords().contains(spec.name())
        && limit != null
        && Long.parseLong(limit.value()) < TopicNames.LARGEST_RECORD_BYTES) {
      wanted.put(TopicSpec.MAX_BATCH, MAX_BATCH);
    }
    ConfigEntry flush = config.get(TopicSpec.FLUSH);
    if (spec.isFlushed()
        && flush != null
        && flush.source() != ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG
        && !flush.value().equals("1")) {
      wanted.put(TopicSpec.FLUSH, "1");
    }
    wanted.forEach(
        (name, value) -> {
          try {
            set(spec, Map.of(name, value));
          } catch (SetupException refusal) {
            shortcomings.putIfAbsent(spec.name(), refusal.getMessage());
          }
        });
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

  private void grow(TopicSpec spec) {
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

  private static Optional<ApiException> refusalOf(Future<Void> reply) {
    try {
      await(reply);
      return Optional.empty();
    } catch (TopicExistsException | InvalidPartitionsException anotherNodeWasQuicker) {
      return Optional.empty();
    } catch (RetriableException e) {
      throw e;
    } catch (InvalidReplicationFactorException tooFewBrokersAreUp) {
      throw new TimeoutException(tooFewBrokersAreUp.getMessage());
    } catch (ApiException refusal) {
      return Optional.of(refusal);
    }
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
