package dev.weir.cli.doctor;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;

/**
 * The facts about a cluster that a {@link ClusterSettingsRules} is made from.
 *
 * @param brokers each broker's settings, by id
 * @param topics those of the topics asked about that exist
 */
public record ClusterFacts(Map<Integer, Map<String, String>> brokers, List<Topic> topics) {

  /** A topic's settings, and the fewest replicas that any of its partitions has. */
  public record Topic(String name, int partitions, int replicas, Map<String, String> settings) {}

  public static ClusterFacts take(Admin admin, List<String> topicNames) {
    try {
      Map<Integer, Map<String, String>> brokers = new TreeMap<>();
      for (Node node : await(admin.describeCluster().nodes())) {
        brokers.put(node.id(), settings(admin, ConfigResource.Type.BROKER, node.idString()));
      }
      Set<String> existing =
          await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
      List<Topic> topics = new ArrayList<>();
      for (String name : topicNames) {
        if (existing.contains(name)) {
          TopicDescription topic =
              await(admin.describeTopics(List.of(name)).allTopicNames()).get(name);
          int replicas =
              topic.partitions().stream().mapToInt(p -> p.replicas().size()).min().orElse(0);
          topics.add(
              new Topic(
                  name,
                  topic.partitions().size(),
                  replicas,
                  settings(admin, ConfigResource.Type.TOPIC, name)));
        }
      }
      return new ClusterFacts(brokers, topics);
    } catch (ApiException e) {
      throw new SetupException(
          "Cannot read Kafka's settings (%s). This needs DescribeConfigs on the cluster and its topics."
              .formatted(e.getMessage()),
          e);
    }
  }

  private static Map<String, String> settings(Admin admin, ConfigResource.Type type, String name) {
    ConfigResource resource = new ConfigResource(type, name);
    Map<String, String> settings = new TreeMap<>();
    for (ConfigEntry entry :
        await(admin.describeConfigs(List.of(resource)).all()).get(resource).entries()) {
      if (entry.value() != null) {
        settings.put(entry.name(), entry.value());
      }
    }
    return settings;
  }
}
