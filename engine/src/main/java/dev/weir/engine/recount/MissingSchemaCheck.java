package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactTotals;
import dev.weir.engine.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;

/**
 * Tells junk from a schema that the registry has lost. The registry's answer is the same for both,
 * so a bill takes such events for invalid only if nodes could not read as many at the time.
 */
public final class MissingSchemaCheck {

  private MissingSchemaCheck() {}

  /** Throws a {@link SetupException} if a bill may lack events that were valid. */
  public static void require(KafkaSettings kafka, JobHistory history, List<ExactTotals> bill) {
    NavigableMap<Long, Long> byWindow = new TreeMap<>();
    for (ExactTotals part : bill) {
      part.eventsWithoutSchema()
          .forEach(
              (paneMs, events) ->
                  byWindow.merge(history.jobAt(paneMs).windowOf(paneMs), events, Long::sum));
    }
    if (byWindow.isEmpty()) {
      return;
    }
    Map<Long, Long> unreadable;
    try (Admin admin = kafka.admin();
        JobTopicRangeReader reader = new JobTopicRangeReader(kafka, admin)) {
      unreadable = unreadableAtTheTime(reader, history, byWindow);
    }
    byWindow.forEach(
        (windowMs, events) -> {
          if (events > unreadable.getOrDefault(windowMs, 0L)) {
            throw new SetupException(
                ("The window at %s cannot be recounted: the registry has no schema for %d of its"
                        + " events, and no result shows that they were invalid at the time. Restore the"
                        + " schema, or if they are junk give --unknown-schemas-are-invalid.")
                    .formatted(Instant.ofEpochMilli(windowMs), events));
          }
        });
  }

  /** By window, the events that were invalid, or else left unread and never recounted. */
  private static Map<Long, Long> unreadableAtTheTime(
      JobTopicRangeReader reader, JobHistory history, NavigableMap<Long, Long> windows) {
    boolean hasRecounts =
        windows.keySet().stream().anyMatch(w -> history.jobAt(w).recounts() != Job.Recounts.OFF);
    Map<Long, Long> invalid = new TreeMap<>();
    Map<Long, Long> unread = new TreeMap<>();
    for (int shard = 0; shard < history.latest().shards(); shard++) {
      var found = reader.summaries(TopicNames::results, shard, history, windows.navigableKeySet());
      if (hasRecounts) {
        found.putAll(
            reader.summaries(TopicNames::recounts, shard, history, windows.navigableKeySet()));
      }
      for (PublishedWindowSummary summary : found.values()) {
        invalid.merge(summary.windowMs(), summary.invalid(), Long::sum);
        unread.merge(summary.windowMs(), summary.missing(), Math::max);
      }
    }
    unread.forEach((windowMs, events) -> invalid.merge(windowMs, events, Long::sum));
    return invalid;
  }
}
