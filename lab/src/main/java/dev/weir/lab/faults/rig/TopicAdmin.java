package dev.weir.lab.faults.rig;

import static dev.weir.kafka.KafkaFutures.await;
import static java.util.stream.Collectors.toMap;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/** What Kafka's own tools do to topics. Each change returns once Kafka shows it, or throws. */
public final class TopicAdmin implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** News of a change takes a moment to reach every broker. */
  private static final long SPREAD_MS = 500;

  private final Admin admin;

  public TopicAdmin(KafkaSettings kafka) {
    admin = kafka.admin();
  }

  public Uuid id(String topic) {
    return describe(topic).topicId();
  }

  /** All of them, including Kafka's own. */
  public Set<String> topics() {
    return await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
  }

  public boolean exists(String topic) {
    return await(admin.listTopics().names()).contains(topic);
  }

  /** Gives the id that it had. */
  public Uuid delete(String topic) {
    Uuid id = id(topic);
    await(admin.deleteTopics(List.of(topic)).all());
    Wait.millis(SPREAD_MS);
    return id;
  }

  /**
   * Deletes a topic and creates it again. Says how many times a client had Kafka create it in
   * between, and it had to be deleted once more.
   */
  public int replace(NewTopic topic) {
    for (int races = 0; ; races++) {
      await(admin.deleteTopics(List.of(topic.name())).all());
      try {
        Uuid id = await(admin.createTopics(List.of(topic)).topicId(topic.name()));
        require("the new " + topic.name(), () -> id(topic.name()).equals(id));
        Wait.millis(SPREAD_MS);
        return races;
      } catch (TopicExistsException e) {
        Wait.millis(SPREAD_MS);
      }
    }
  }

  public void grow(String topic, int partitions) {
    await(admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all());
    require("new partitions", () -> replicas(topic).size() == partitions);
  }

  public String setting(String topic, String name) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return await(admin.describeConfigs(List.of(resource)).all()).get(resource).get(name).value();
  }

  /** Changes some settings, and gives what they were. */
  public Map<String, String> set(String topic, Map<String, String> settings) {
    Map<String, String> before =
        settings.keySet().stream().collect(toMap(name -> name, name -> setting(topic, name)));
    Collection<AlterConfigOp> changes =
        settings.entrySet().stream()
            .map(each -> new ConfigEntry(each.getKey(), each.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    await(admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
    Wait.millis(SPREAD_MS);
    return before;
  }

  /** The brokers of each partition, with its preferred leader first. */
  public Map<TopicPartition, List<Integer>> replicas(String topic) {
    return describe(topic).partitions().stream()
        .collect(
            toMap(
                partition -> new TopicPartition(topic, partition.partition()),
                partition -> partition.replicas().stream().map(Node::id).toList()));
  }

  /** Moves partitions, and has the first broker of each lead it. */
  public void reassign(Map<TopicPartition, List<Integer>> homes) {
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    homes.forEach((p, brokers) -> moves.put(p, Optional.of(new NewPartitionReassignment(brokers))));
    await(admin.alterPartitionReassignments(moves).all());
    require(
        "the end of a reassignment",
        () -> {
          await(admin.electLeaders(ElectionType.PREFERRED, homes.keySet()).partitions());
          return homes.entrySet().stream().allMatch(home -> isAt(home.getKey(), home.getValue()));
        });
  }

  private boolean isAt(TopicPartition partition, List<Integer> brokers) {
    TopicPartitionInfo now = describe(partition.topic()).partitions().get(partition.partition());
    return now.replicas().stream().map(Node::id).toList().equals(brokers)
        && now.replicas().get(0).equals(now.leader());
  }

  public Map<TopicPartition, Long> starts(String topic) {
    return offsets(topic, OffsetSpec.earliest());
  }

  public Map<TopicPartition, Long> ends(String topic) {
    return offsets(topic, OffsetSpec.latest());
  }

  private Map<TopicPartition, Long> offsets(String topic, OffsetSpec spec) {
    var asked = replicas(topic).keySet().stream().collect(toMap(p -> p, p -> spec));
    return await(admin.listOffsets(asked).all()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, found -> found.getValue().offset()));
  }

  public void deleteBefore(Map<TopicPartition, Long> offsets) {
    Map<TopicPartition, RecordsToDelete> doomed = new HashMap<>();
    offsets.forEach((partition, end) -> doomed.put(partition, RecordsToDelete.beforeOffset(end)));
    await(admin.deleteRecords(doomed).all());
  }

  private TopicDescription describe(String topic) {
    return await(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic);
  }

  /** Waits for something, through the errors that Kafka gives while a topic changes. */
  public static void require(String what, BooleanSupplier condition) {
    BooleanSupplier patiently =
        () -> {
          try {
            return condition.getAsBoolean();
          } catch (RetriableException e) {
            return false;
          }
        };
    if (!Wait.until(PATIENCE, patiently)) {
      throw new IllegalStateException("Waited in vain for " + what);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
