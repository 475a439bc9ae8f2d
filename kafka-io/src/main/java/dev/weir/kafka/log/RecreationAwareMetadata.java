package dev.weir.kafka.log;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Kafka's metadata for some topics, which forgets all about one that is deleted and created again.
 * Kafka's own class forgets the leader epochs of only those partitions that the new topic starts
 * with. It would take a partition that is added later for a stale copy of the old one, and never
 * list it.
 */
final class RecreationAwareMetadata extends Metadata {

  private static final long AGE_MS = 10_000;
  private static final long BACKOFF_MS = 100;
  private static final long LONGEST_BACKOFF_MS = 1000;

  private final Collection<String> topics;
  private final Map<String, Uuid> ids = new HashMap<>();
  private final Set<String> replaced = new HashSet<>();
  private long backoffMs;

  /** Asks about whatever {@code topics} holds at the time, and never has one created. */
  RecreationAwareMetadata(Collection<String> topics, LogContext log) {
    super(BACKOFF_MS, BACKOFF_MS, AGE_MS, log, new ClusterResourceListeners());
    this.topics = topics;
  }

  @Override
  protected MetadataRequest.Builder newMetadataRequestBuilder() {
    return new MetadataRequest.Builder(List.copyOf(topics), false);
  }

  @Override
  public synchronized void update(
      int requestVersion, MetadataResponse response, boolean isPartial, long nowMs) {
    if (response.topicMetadata().stream().anyMatch(this::lacksPartitions)) {
      failedUpdate(nowMs);
      return;
    }
    for (MetadataResponse.TopicMetadata topic : response.topicMetadata()) {
      Uuid id = topic.topicId();
      Uuid before = Uuid.ZERO_UUID.equals(id) ? null : ids.put(topic.topic(), id);
      if (before != null && !before.equals(id)) {
        replaced.add(topic.topic());
      }
    }
    if (!replaced.isEmpty()) {
      super.update(requestVersion, response, isPartial, nowMs);
      replaced.clear();
    }
    super.update(requestVersion, response, isPartial, nowMs);
  }

  /** How many partitions an answer lists. */
  int listed() {
    return topics.stream().mapToInt(topic -> fetch().partitionsForTopic(topic).size()).sum();
  }

  /**
   * Rests between updates for a millisecond for each partition listed, over the number that are
   * used. A topic's readers then ask for about as much together, however many they are.
   */
  synchronized void isUsedFor(int partitions) {
    backoffMs = partitions == 0 ? 0 : Math.min(LONGEST_BACKOFF_MS, listed() / partitions);
  }

  @Override
  public synchronized long timeToAllowUpdate(long nowMs) {
    long restMs = Math.min(backoffMs, lastSuccessfulUpdate() + backoffMs - nowMs);
    return Math.max(super.timeToAllowUpdate(nowMs), restMs);
  }

  /** Partitions only grow, so such an answer is that of a broker which is out of date. */
  private boolean lacksPartitions(MetadataResponse.TopicMetadata told) {
    return told.error() == Errors.NONE
        && told.topicId().equals(ids.get(told.topic()))
        && told.partitionMetadata().size() < fetch().partitionsForTopic(told.topic()).size();
  }

  /** An update drops everything that is known of a topic that is not retained. */
  @Override
  protected boolean retainTopic(String topic, boolean isInternal, long nowMs) {
    return !replaced.contains(topic);
  }
}
