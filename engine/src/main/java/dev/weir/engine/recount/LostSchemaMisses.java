package dev.weir.engine.recount;

import dev.weir.core.recount.AwaitedSchemas;
import dev.weir.engine.NodeContext;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.TimeSearch;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the windows that may lack a schema's events, once both copies of the notes that said so are
 * gone. Any recent window that had unreadable events may.
 */
final class LostSchemaMisses {

  /** A new job's first results may come this long before its first schema is saved. */
  private static final long FIRST_SCHEMA_MS = 10_000;

  private LostSchemaMisses() {}

  /** For a recount ledger that is new. There are none if the schemas topic is as old as the job. */
  static List<Long> windows(NodeContext context, JobTopicRangeReader reader) {
    JobHistory history = context.history().get();
    if (history.outline(history.latest()).encoding().registry().isEmpty()) {
      return List.of();
    }
    long nowMs = context.clock().nowMs();
    long notedFromMs = firstStampIn(context, context.topics().schemas()).orElse(nowMs);
    if (firstStampIn(context, context.topics().results()).orElse(nowMs) + FIRST_SCHEMA_MS
        >= notedFromMs) {
      return List.of();
    }
    long oldestMs = Math.max(history.first().firstWindowMs(), nowMs - AwaitedSchemas.KEPT_MS);
    NavigableSet<Long> windows = new TreeSet<>();
    for (long ms = history.windowBefore(notedFromMs);
        ms >= oldestMs;
        ms = history.windowBefore(ms)) {
      if (history.outline(history.at(ms)).encoding().registry().isPresent()) {
        windows.add(ms);
      }
    }
    return UnreadableEvents.byWindow(reader, history, windows).entrySet().stream()
        .filter(window -> window.getValue() > 0)
        .map(window -> window.getKey())
        .toList();
  }

  private static Optional<Long> firstStampIn(NodeContext context, String topic) {
    return new TimeSearch(context.admin())
        .first(new TopicPartition(topic, 0), 0)
        .map(first -> first.stampMs());
  }
}
