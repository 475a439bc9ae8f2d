package dev.weir.engine.recount;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.kafka.TopicNames;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks back through the decisions for where partitions were last closed before some windows. If
 * that is the log's start, then all that was deleted is older than they are. One thread owns an
 * instance.
 */
final class OlderEndSearch {

  private static final long FIRST_STRETCH_MS = 60_000;

  private final JobTopicRangeReader reader;

  /** By partition, what the last search found. Each window of a long outage needs the same. */
  private final Map<Integer, MergeDecision> lastFound = new HashMap<>();

  OlderEndSearch(JobTopicRangeReader reader) {
    this.reader = reader;
  }

  /**
   * Tells the windows that begin at a time what it finds for the partitions whose logs' starts are
   * given.
   */
  void complete(
      PublishedOffsetRanges known,
      long fromMs,
      Map<Integer, Long> logStarts,
      TopicPartition decisions) {
    lastFound.values().forEach(known::addEarlier);
    Set<Integer> sought = new HashSet<>(logStarts.keySet());
    sought.removeIf(p -> known.olderThanRun(p) >= logStarts.get(p));
    if (sought.isEmpty()) {
      return;
    }
    long first = reader.offsetAt(decisions, 0);
    long to = reader.offsetAt(decisions, fromMs + FIRST_STRETCH_MS);
    for (long backMs = FIRST_STRETCH_MS;
        !sought.isEmpty() && to > first && backMs < 2 * fromMs;
        backMs *= 2) {
      long from = reader.offsetAt(decisions, Math.max(0, fromMs - backMs));
      Set<Integer> found = new HashSet<>();
      reader.read(
          decisions,
          from,
          to,
          record -> {
            if (Arrays.equals(record.key(), TopicNames.resultKey())) {
              MergeDecision.parse(record.value())
                  .ifPresent(decision -> found.addAll(take(decision, known)));
            }
            return true;
          });
      sought.removeAll(found);
      to = from;
    }
  }

  private List<Integer> take(MergeDecision decision, PublishedOffsetRanges known) {
    List<Integer> closed = known.addEarlier(decision);
    closed.forEach(partition -> lastFound.put(partition, decision));
    return closed;
  }
}
