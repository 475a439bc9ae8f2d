package dev.weir.kafka.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.Metadata.LeaderIdAndEpoch;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;

/**
 * A topic's partitions, and who leads each.
 *
 * @param topicId empty if there is no such topic
 * @param terms by partition
 */
public record TopicLeaders(String topic, String topicId, Map<Integer, Term> terms) {
  /** A leader epoch, in which the partition may have no leader. */
  public record Term(int epoch, TopicPartitionInfo placement) {
    public Optional<Node> leader() {
      return Optional.ofNullable(placement.leader());
    }

    private Term orLater(Term other) {
      return other.epoch > epoch || (other.epoch == epoch && other.leader().isPresent())
          ? other
          : this;
    }
  }

  /** One broker's account. */
  public static TopicLeaders of(TopicMetadata told, Map<Integer, Node> brokers) {
    Map<Integer, Term> terms = new HashMap<>();
    for (var each : told.partitionMetadata()) {
      var nodes = MetadataResponse.toPartitionInfo(each, brokers);
      var placement =
          new TopicPartitionInfo(
              each.partition(),
              nodes.leader(),
              List.of(nodes.replicas()),
              List.of(nodes.inSyncReplicas()));
      terms.put(each.partition(), new Term(each.leaderEpoch.orElse(-1), placement));
    }
    return new TopicLeaders(told.topic(), terms.isEmpty() ? "" : told.topicId().toString(), terms);
  }

  /** 0 if there is no such topic. */
  public int partitions() {
    return terms.size();
  }

  /** 0 unless the topic has this id, since one that was made again says nothing of the old. */
  public int partitionsOf(String id) {
    return topicId.equals(id) ? partitions() : 0;
  }

  public Optional<Node> leaderOf(int partition) {
    return Optional.ofNullable(terms.get(partition)).flatMap(Term::leader);
  }

  /** -1 if there is no such partition. */
  public int epochOf(int partition) {
    return terms.containsKey(partition) ? terms.get(partition).epoch() : -1;
  }

  /** These, or else Kafka's exception for a topic that does not exist. */
  public TopicLeaders requireTopic() {
    if (terms.isEmpty()) {
      throw new UnknownTopicOrPartitionException("There is no topic " + topic);
    }
    return this;
  }

  /** As an admin client would give it. */
  public TopicDescription description() {
    var placements =
        new TreeMap<>(requireTopic().terms).values().stream().map(Term::placement).toList();
    return new TopicDescription(
        topic, Topic.isInternal(topic), placements, Set.of(), Uuid.fromString(topicId));
  }

  /** The partitions that have a leader. */
  public List<Integer> led() {
    return terms.keySet().stream().filter(partition -> leaderOf(partition).isPresent()).toList();
  }

  /**
   * These with another account taken in. Partitions and epochs only grow, so fewer or older ones
   * are never news, unless the topic has another id.
   */
  public TopicLeaders updatedBy(TopicLeaders other) {
    if (!topicId.equals(other.topicId) || terms == other.terms) {
      return other;
    }
    Map<Integer, Term> latest = new HashMap<>(terms);
    other.terms.forEach((partition, term) -> latest.merge(partition, term, Term::orLater));
    return new TopicLeaders(topic, topicId, latest);
  }

  /** Moves a client on from any leader that these have replaced. For any thread. */
  public void teach(Metadata client) {
    Map<TopicPartition, LeaderIdAndEpoch> successors = new HashMap<>();
    // The epochs of a topic that was made again say nothing of this one's.
    if (topicId.equals(String.valueOf(client.topicIds().get(topic)))) {
      terms.forEach(
          (number, term) -> {
            var partition = new TopicPartition(topic, number);
            if (term.epoch() > client.lastSeenLeaderEpoch(partition).orElse(Integer.MAX_VALUE)) {
              var leader = term.leader().map(Node::id);
              successors.put(partition, new LeaderIdAndEpoch(leader, Optional.of(term.epoch())));
            }
          });
    }
    if (!successors.isEmpty()) {
      var brokers = terms.values().stream().flatMap(term -> term.leader().stream());
      client.updatePartitionLeadership(successors, brokers.distinct().toList());
      // This is what leaves a leader who has no successor yet.
      successors.forEach(
          (partition, next) ->
              client.updateLastSeenEpochIfNewer(partition, next.epoch.orElseThrow()));
      client.requestUpdate(true);
    }
  }
}
