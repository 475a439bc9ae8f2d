package dev.weir.engine.compose;

import dev.weir.engine.NodeContext;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TimeSearch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;

/**
 * Notices that the recounts topic has been deleted and created again under the composer that leads,
 * whose ledger then lists windows that are gone. One thread owns an instance.
 */
final class RecountsTopicWatch {

  private static final long CHECK_MS = 10_000;

  private final NodeContext context;
  private final ComposerTopics topics;

  private Optional<String> watchedId = Optional.empty();
  private long checkedMs;

  RecountsTopicWatch(NodeContext context, ComposerTopics topics) {
    this.context = context;
    this.topics = topics;
  }

  /** Begins to watch the topic that there is now, and gives its id. */
  String start() {
    watchedId = Optional.of(currentId());
    return watchedId.get();
  }

  void stop() {
    watchedId = Optional.empty();
  }

  /** Throws if the topic that it watches has gone. */
  void check() {
    checkedMs = context.clock().nowMs();
    if (watchedId.isPresent() && !watchedId.get().equals(currentId())) {
      throw new KafkaException("Topic " + topics.output().topic() + " was deleted");
    }
  }

  void checkIfDue() {
    if (context.clock().nowMs() - checkedMs > CHECK_MS) {
      check();
    }
  }

  private String currentId() {
    String name = topics.output().topic();
    var described = context.admin().describeTopics(List.of(name)).topicNameValues().get(name);
    return KafkaFutures.await(described).topicId().toString();
  }

  /** Whether the topic has a record from before a time, or has lost its oldest. */
  boolean mayHaveBegunBefore(long timeMs) {
    var starts = context.admin().listOffsets(Map.of(topics.output(), OffsetSpec.earliest()));
    return KafkaFutures.await(starts.partitionResult(topics.output())).offset() > 0
        || new TimeSearch(context.admin())
            .first(topics.output(), 0)
            .filter(oldest -> oldest.stampMs() < timeMs)
            .isPresent();
  }

  /** The windows that closed by this time cannot be composed again, since their panes are gone. */
  long panesGoneByMs() {
    var feeds = IntStream.range(0, topics.shards()).mapToObj(topics::feed).toList();
    return new TimeSearch(context.admin())
        .first(feeds, 0).values().stream()
            .filter(oldest -> oldest.offset() > 0)
            .mapToLong(TimeSearch.Found::stampMs)
            .reduce(context.history().get().first().firstWindowMs(), Math::max);
  }
}
