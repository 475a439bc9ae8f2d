package dev.weir.engine.merge;

import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds one input topic's id and number of partitions after each window ends. Asking after each end
 * matters: a result that overlooked a partition would be a tight bound over missing data. So
 * nothing is published without an answer, and a slow broker only makes it ask again, which the
 * admin client does on another connection.
 */
final class TopicPartitionCount {

  private static final Logger LOG = LoggerFactory.getLogger(TopicPartitionCount.class);

  private static final long FIRST_RETRY_MS = 100;
  private static final long LAST_RETRY_MS = 1000;

  private final NodeContext context;
  private final String topic;
  private final InputSettingsWatcher input;
  private String topicId;
  private int partitions;
  private boolean isReplicated;
  private long replacedMs = -1;
  private long confirmedWindowMs = -1;
  private long askedWindowMs = -1;
  private long retryMs;
  private long retryAtMs;

  TopicPartitionCount(NodeContext context, int source) {
    input = context.input(source);
    this.context = context;
    topic = context.compiled().job().topics().get(source);
  }

  /** Whether what it says can be relied on for every window that has ended. */
  synchronized boolean isCurrent(long nowMs) {
    long windowMs = context.compiled().job().windowOf(nowMs);
    if (confirmedWindowMs < windowMs && (windowMs != askedWindowMs || nowMs >= retryAtMs)) {
      retryMs = windowMs != askedWindowMs ? FIRST_RETRY_MS : Math.min(LAST_RETRY_MS, 2 * retryMs);
      retryAtMs = nowMs + retryMs;
      askedWindowMs = windowMs;
      ask(windowMs);
    }
    return confirmedWindowMs >= windowMs;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it asks again.
  private void ask(long windowMs) {
    input
        .description()
        .askedSince(windowMs)
        .whenComplete((found, error) -> hear(windowMs, found, error));
  }

  private synchronized void hear(long windowMs, TopicDescription found, Throwable error) {
    if (found == null) {
      // While there is no topic, no reader can close a window, so each is missing input.
      if (error instanceof UnknownTopicOrPartitionException
          && (partitions > 0 || context.compiled().job().sources().areSeveral())) {
        confirmedWindowMs = Math.max(confirmedWindowMs, windowMs);
      }
    } else if (topicId == null && !input.isOriginal(found.topicId().toString())) {
      dateReplacement(windowMs, found);
    } else {
      confirm(windowMs, found, topicId == null ? -1 : context.clock().nowMs());
    }
  }

  /**
   * The topic was replaced before this replica started, so its oldest record gives the latest time
   * at which that can have happened.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it asks again.
  private void dateReplacement(long windowMs, TopicDescription found) {
    Map<TopicPartition, OffsetSpec> oldest = new HashMap<>();
    for (int partition = 0; partition < found.partitions().size(); partition++) {
      oldest.put(new TopicPartition(topic, partition), OffsetSpec.forTimestamp(0));
    }
    context
        .admin()
        .listOffsets(oldest)
        .all()
        .whenComplete(
            (firsts, error) -> {
              long sinceMs = context.clock().nowMs();
              for (var first : error == null ? firsts.values() : List.<ListOffsetsResultInfo>of()) {
                sinceMs = first.offset() < 0 ? sinceMs : Math.min(sinceMs, first.timestamp());
              }
              confirm(windowMs, found, sinceMs);
            });
  }

  /**
   * Takes an answer. If the topic turns out to be a new one, {@code sinceMs} is a time by which it
   * had replaced the old.
   */
  private synchronized void confirm(long windowMs, TopicDescription found, long sinceMs) {
    String id = found.topicId().toString();
    if (!id.equals(topicId)) {
      if (topicId != null) {
        LOG.warn("Topic {} was deleted and created again, so windows until now miss input", topic);
      }
      topicId = id;
      partitions = 0;
      replacedMs = Math.max(replacedMs, sinceMs);
    }
    partitions = Math.max(partitions, found.partitions().size());
    isReplicated = found.partitions().stream().allMatch(each -> each.replicas().size() > 1);
    confirmedWindowMs = Math.max(confirmedWindowMs, windowMs);
  }

  /** Takes a count that was found in another way. */
  synchronized void hasAtLeast(String id, int count) {
    partitions = id.equals(topicId) ? Math.max(partitions, count) : partitions;
  }

  /** Kafka's id for the topic. Only once it {@link #isCurrent}. */
  synchronized String topicId() {
    return topicId;
  }

  synchronized int partitions() {
    return partitions;
  }

  /** Whether each partition has more than one replica. */
  synchronized boolean isReplicated() {
    return isReplicated;
  }

  /** A time by which the topic had replaced an earlier one; negative if it is the job's first. */
  synchronized long replacedMs() {
    return replacedMs;
  }
}
