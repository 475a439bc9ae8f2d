package dev.weir.engine.unique;

import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.NodeContext;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.kafka.TopicNames;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Follows the recount coordinator's {@link StragglerNotice}s for one lane. They count the
 * stragglers of all sources, under any version, and gateways hold every query to them. One thread
 * owns an instance.
 */
final class NoticedStragglers {
  private final NodeContext context;
  private final JobTopicRangeReader reader;

  // By the end of the window that they were stamped into.
  private final NavigableMap<Long, Long> noticed = new TreeMap<>();
  private final Map<Long, Long> heeded = new HashMap<>();

  private long readTo;
  private Uuid correctionsId = Uuid.ZERO_UUID;

  NoticedStragglers(NodeContext context, JobTopicRangeReader reader) {
    this.context = context;
    this.reader = reader;
  }

  /** Gives the counts that it has not been told to {@link #heed}, by windows' ends up to a time. */
  NavigableMap<Long, Long> news(long lastEndMs) {
    TopicNames topics = context.topics();
    long end = reader.end(new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES));
    if (end != readTo) {
      reader.findings(
          topics,
          record ->
              StragglerNotice.parse(record.value())
                  .filter(any -> !context.history().covering(record).isForeign(record))
                  .ifPresent(its -> noticed.merge(its.boundaryMs(), its.offsets(), Math::max)));
      Uuid id = reader.describe(topics.corrections()).topicId();
      if (!id.equals(correctionsId)) {
        heeded.clear(); // The corrections were deleted, so all are owed again.
      }
      correctionsId = id;
      readTo = end;
    }
    var news = new TreeMap<>(noticed.headMap(lastEndMs, true));
    news.entrySet().removeIf(its -> heeded.getOrDefault(its.getKey(), 0L) >= its.getValue());
    return news;
  }

  void heed(Map<Long, Long> news) {
    heeded.putAll(news);
  }

  /** As it last found them. */
  long in(long windowEndMs) {
    return noticed.getOrDefault(windowEndMs, 0L);
  }
}
