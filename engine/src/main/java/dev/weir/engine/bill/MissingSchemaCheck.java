package dev.weir.engine.bill;

import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactTotals;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.recount.JobTopicRangeReader;
import dev.weir.engine.recount.UnreadableEvents;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;

/**
 * Tells junk from a schema that the registry lost before any node kept a copy. The registry's
 * answer is the same for both, so a bill takes such events for invalid only if nodes could not read
 * as many at the time.
 */
public final class MissingSchemaCheck {

  private MissingSchemaCheck() {}

  /** Throws a {@link SetupException} if a bill may lack events that were valid. */
  public static void requireNone(ExactTotals answer) {
    if (answer.unreadableSchema().isPresent() || !answer.eventsWithoutSchema().isEmpty()) {
      throw new SetupException(
          "There is no answer, since %s. If those events are junk, give --unknown-schemas-are-invalid."
              .formatted(
                  answer.unreadableSchema().orElse("the registry has no schema for some events")));
    }
  }

  /** The same, unless a job's results show that they were invalid at the time. */
  public static void require(KafkaSettings kafka, JobHistory history, List<ExactTotals> bill) {
    NavigableMap<Long, Long> byWindow = new TreeMap<>();
    for (ExactTotals part : bill) {
      if (part.unreadableSchema().isPresent()) {
        throw new SetupException(
            "There is no bill, since "
                + part.unreadableSchema().get()
                + ". If its events are junk, give --unknown-schemas-are-invalid.");
      }
      part.eventsWithoutSchema()
          .forEach(
              (paneMs, events) ->
                  byWindow.merge(history.jobAt(paneMs).windowOf(paneMs), events, Long::sum));
    }
    if (byWindow.isEmpty()) {
      return;
    }
    Map<Long, Long> unreadable;
    try (Admin admin = ProvenAdmin.of(kafka);
        JobTopicRangeReader reader = new JobTopicRangeReader(kafka, admin)) {
      unreadable = UnreadableEvents.byWindow(reader, history, byWindow.navigableKeySet());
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
}
