package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.core.job.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Asks whether Kafka could be the reason for a thread's long wait. */
record KafkaSoundness(Admin admin, Job job) {

  /** Whether every replica of the job's topics is in sync, and every leader answers this node. */
  boolean isSound() {
    try {
      List<String> topics =
          await(admin.listTopics().names()).stream()
              .filter(name -> job.topics().contains(name) || name.startsWith(job.namespace() + "."))
              .toList();
      Map<Integer, TopicPartition> oneOfEachLeader = new HashMap<>();
      for (var topic : await(admin.describeTopics(topics).allTopicNames()).values()) {
        for (var partition : topic.partitions()) {
          if (partition.leader() == null || partition.isr().size() < partition.replicas().size()) {
            return false;
          }
          oneOfEachLeader.put(
              partition.leader().id(), new TopicPartition(topic.name(), partition.partition()));
        }
      }
      Map<TopicPartition, OffsetSpec> ends =
          oneOfEachLeader.values().stream()
              .collect(Collectors.toMap(partition -> partition, any -> OffsetSpec.latest()));
      return !await(admin.listOffsets(ends).all()).isEmpty();
    } catch (KafkaException unanswered) {
      return false;
    }
  }
}
