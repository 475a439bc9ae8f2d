package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.joining;
import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.weir.core.job.Job;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.query.table.FollowedTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;

/** The topics and rights that a job needs, for a cluster on which its nodes may create no topic. */
public final class JobSetup {
  /**
   * Some operations on one resource.
   *
   * @param kind as the option of {@code kafka-acls.sh} spells it
   * @param name is a prefix if the resource is the job's own
   */
  public record Right(String kind, String name, boolean isPrefix, List<AclOperation> operations) {
    /** Without the options that say how to reach Kafka. */
    public String command(String principal) {
      return "kafka-acls.sh --add --allow-principal '%s' --%s %s%s%s"
          .formatted(
              principal,
              kind,
              name,
              isPrefix ? " --resource-pattern-type prefixed" : "",
              operations.stream().map(its -> " --operation " + wordFor(its)).collect(joining()));
    }

    private static String wordFor(AclOperation operation) {
      return Stream.of(operation.name().split("_"))
          .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
          .collect(joining());
    }
  }

  private final Job job;
  private final TopicNames names;

  public JobSetup(Job job) {
    this.job = job;
    names = new TopicNames(job.namespace());
  }

  /**
   * For either kind of window, and with those that only a later version may need. Nodes add
   * partitions as shards and brokers call for them.
   */
  public List<TopicSpec> topics() {
    int shards = job.shardsOr(1);
    Map<String, TopicSpec> byName = new LinkedHashMap<>();
    Stream.of(
            TopicSpec.unsharded(names, false),
            JobTopicMaintainer.specsOf(names, job, shards, topic -> true),
            TopicSpec.ofComposers(names, shards),
            List.of(TopicSpec.ofSchemas(names), TopicSpec.ofAlerts(names)))
        .flatMap(List::stream)
        .forEach(spec -> byName.putIfAbsent(spec.name(), spec));
    return List.copyOf(byName.values());
  }

  /** Of every role, gateways included. */
  public List<Right> rights() {
    List<Right> rights = new ArrayList<>();
    Stream.of(
            job.topics().stream(),
            FollowedTable.of(job).stream().map(FollowedTable::topic),
            job.budgets().stream().flatMap(budget -> budget.table().topic().stream()))
        .flatMap(topics -> topics)
        .distinct()
        .forEach(
            topic -> rights.add(new Right("topic", topic, false, List.of(READ, DESCRIBE_CONFIGS))));
    String own = job.namespace() + ".";
    rights.add(
        new Right(
            "topic",
            own,
            true,
            List.of(READ, WRITE, DESCRIBE_CONFIGS, ALTER_CONFIGS, ALTER, DELETE)));
    rights.add(new Right("group", own, true, List.of(READ, DELETE)));
    rights.add(new Right("transactional-id", own, true, List.of(WRITE)));
    return rights;
  }

  /** Without the options that say how to reach Kafka. */
  public static String creation(TopicSpec spec, Optional<Integer> replicas) {
    Map<String, String> settings = new LinkedHashMap<>(spec.settings());
    replicas.ifPresent(count -> settings.putIfAbsent("min.insync.replicas", count < 3 ? "1" : "2"));
    return "kafka-topics.sh --create --if-not-exists --topic %s --partitions %d%s%s"
        .formatted(
            spec.name(),
            spec.partitions(),
            replicas.map(count -> " --replication-factor " + count).orElse(""),
            optionsFor(settings));
  }

  /** The same for the topic that gives one broker's clock, whose id is in a shell's variable. */
  public String creationOfClock(String variable) {
    return "kafka-topics.sh --create --if-not-exists --topic \"%1$s-$%2$s\" --replica-assignment \"$%2$s\"%3$s"
        .formatted(
            names.clock(), variable, optionsFor(TopicSpec.ofClock(names.clock()).settings()));
  }

  private static String optionsFor(Map<String, String> settings) {
    return settings.entrySet().stream().map(its -> " --config " + its).collect(joining());
  }

  /** The topics that are absent, and that this user may not create. */
  public List<TopicSpec> topicsLacked(Admin admin) {
    Set<String> existing = await(admin.listTopics().names());
    List<TopicSpec> absent =
        topics().stream().filter(its -> !existing.contains(its.name())).toList();
    var replies =
        admin.createTopics(
            absent.stream()
                .map(its -> new NewTopic(its.name(), Optional.empty(), Optional.empty()))
                .toList(),
            new CreateTopicsOptions().validateOnly(true));
    return absent.stream().filter(its -> isForbidden(replies.values().get(its.name()))).toList();
  }

  /** Those that this user is seen to lack. Rights on topics that do not exist cannot be seen. */
  public List<Right> rightsLacked(Admin admin) {
    List<Right> lacked = new ArrayList<>();
    for (Right right : rights()) {
      List<AclOperation> operations = new ArrayList<>(right.operations);
      operations.removeAll(granted(admin, right));
      if (!operations.isEmpty()) {
        lacked.add(new Right(right.kind, right.name, right.isPrefix, operations));
      }
    }
    return lacked;
  }

  private List<AclOperation> granted(Admin admin, Right right) {
    try {
      switch (right.kind) {
        case "group" -> await(admin.describeConsumerGroups(List.of(names.group())).all());
        case "transactional-id" ->
            await(admin.describeTransactions(List.of(names.transactionalId(0))).all());
        default -> {
          String topic = right.isPrefix ? names.job() : right.name;
          var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
          Set<AclOperation> stated =
              await(admin.describeTopics(List.of(topic), options).topicNameValues().get(topic))
                  .authorizedOperations();
          return stated == null ? right.operations : List.copyOf(stated);
        }
      }
      return right.operations;
    } catch (AuthorizationException none) {
      return List.of();
    } catch (ApiException notThereYet) {
      return right.operations;
    }
  }

  private static boolean isForbidden(Future<?> reply) {
    try {
      await(reply);
      return false;
    } catch (ApiException refusal) {
      return refusal instanceof AuthorizationException;
    }
  }
}
