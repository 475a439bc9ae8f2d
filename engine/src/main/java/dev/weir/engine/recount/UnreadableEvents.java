package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.TopicNames;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What results and recounts say of the events that nodes could not read at the time. */
public final class UnreadableEvents {

  private record Counts(long invalid, long missing) {}

  private UnreadableEvents() {}

  /** By window, the events that were invalid, or else left unread and never recounted. */
  public static Map<Long, Long> byWindow(
      JobTopicRangeReader reader, JobHistory history, NavigableSet<Long> windows) {
    Map<Long, Long> invalid = new TreeMap<>();
    Map<Long, Long> unread = new TreeMap<>();
    for (int shard = 0; shard < history.latest().shards(); shard++) {
      ofShard(reader, shard, history, windows)
          .forEach(
              (windowMs, counts) -> {
                invalid.merge(windowMs, counts.invalid, Long::sum);
                unread.merge(windowMs, counts.missing, Math::max);
              });
    }
    unread.forEach((windowMs, events) -> invalid.merge(windowMs, events, Long::sum));
    return invalid;
  }

  /** A recount takes a result's place. A job of composed queries alone has panes of both. */
  private static Map<Long, Counts> ofShard(
      JobTopicRangeReader reader, int shard, JobHistory history, NavigableSet<Long> windows) {
    Map<Long, Counts> found = new TreeMap<>();
    for (boolean ofRecounts : List.of(false, true)) {
      NavigableSet<Long> plain = new TreeSet<>();
      NavigableSet<Long> composed = new TreeSet<>();
      for (long windowMs : windows) {
        Job job = history.jobAt(windowMs);
        if (shard < job.shards() && (!ofRecounts || job.recounts() != Job.Recounts.OFF)) {
          boolean hasPlain = job.queries().stream().anyMatch(q -> q.composition().isEmpty());
          (hasPlain ? plain : composed).add(windowMs);
        }
      }
      reader
          .summaries(ofRecounts ? TopicNames::recounts : TopicNames::results, shard, history, plain)
          .forEach((ms, result) -> found.put(ms, new Counts(result.invalid(), result.missing())));
      reader
          .panes(
              ofRecounts ? TopicNames::paneRecounts : TopicNames::panes, shard, history, composed)
          .forEach(
              (ms, pane) ->
                  found.put(ms, new Counts(pane.eventsInvalid(), pane.eventsMissing().orElse(0))));
    }
    return found;
  }
}
