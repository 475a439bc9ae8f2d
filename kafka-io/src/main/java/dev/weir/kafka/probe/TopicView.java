package dev.weir.kafka.probe;

import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.log.TopicLeaders;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;

/**
 * What one broker believes about a topic.
 *
 * @param partitions 0 if it knows no such topic
 * @param led each leader's partitions, with their leader epochs
 * @param witnesses the brokers that must share this view for it to be current. They are the in-sync
 *     replicas, since any successor of a leader is one of those. If there are not two, they are all
 *     the brokers, so that none is believed on its own word
 */
record TopicView(
    String topicId, int partitions, Map<Node, Set<Question>> led, Set<Node> witnesses) {

  boolean isOlderThan(TopicLeaders proven) {
    return partitions < proven.partitions()
        || (partitions > 0 && !topicId.equals(proven.topicId()))
        || led.values().stream()
            .flatMap(Set::stream)
            .anyMatch(its -> its.leaderEpoch() < proven.epochOf(its.partition()));
  }

  static TopicView of(TopicMetadata topic, Map<Integer, Node> brokers) {
    Map<Node, Set<Question>> led = new HashMap<>();
    Set<Node> inSync = new HashSet<>();
    for (var told : topic.partitionMetadata()) {
      var question = new Question(told.partition(), told.leaderEpoch.orElse(-1), 0);
      told.leaderId
          .map(brokers::get)
          .ifPresent(leader -> led.computeIfAbsent(leader, any -> new HashSet<>()).add(question));
      told.inSyncReplicaIds.stream()
          .map(brokers::get)
          .filter(Objects::nonNull)
          .forEach(inSync::add);
    }
    return new TopicView(
        topic.topicId().toString(),
        topic.partitionMetadata().size(),
        led,
        inSync.size() > 1 ? inSync : Set.copyOf(brokers.values()));
  }
}
