package dev.weir.engine.recount;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.engine.JobHistory;
import dev.weir.kafka.JsonRecords;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What recounts need to know of a {@code window} record of the results or recounts topic.
 *
 * @param isCounted false if it misses input and does not know how much
 * @param isLast whether it ends its shard's result, being of the last query
 * @param allListed whether it is certain that groups without a row have nothing
 * @param missing 0 if their number is not known
 */
record PublishedWindowSummary(
    long windowMs,
    long events,
    boolean isCounted,
    boolean isLast,
    boolean missingInput,
    boolean degraded,
    boolean allListed,
    long invalid,
    long missing) {

  /** A result is stamped after its window's end, but for the skew between brokers. */
  private static final long SKEW_MS = 60_000;

  /** Empty for a row, and for anything that no merger wrote. */
  static Optional<PublishedWindowSummary> of(
      ConsumerRecord<byte[], byte[]> record, JobHistory history) {
    if (!text(record).startsWith("{\"kind\":\"window\"")) {
      return Optional.empty();
    }
    return JsonRecords.parse(record.value(), JsonNode.class)
        .flatMap(
            json -> {
              long windowMs = json.path("window_start").asLong();
              Job job = history.jobAt(windowMs);
              boolean isPlausible =
                  windowMs > 0
                      && isOfPlainQuery(json, job)
                      && job.windowOf(windowMs) == windowMs
                      && windowMs < record.timestamp() + SKEW_MS - job.windowLengthMs();
              return isPlausible ? Optional.of(of(json, job)) : Optional.empty();
            });
  }

  private static boolean isOfPlainQuery(JsonNode json, Job job) {
    String name = json.path("query").asText();
    long lengthMs = json.path("window_end").asLong() - json.path("window_start").asLong();
    return lengthMs == job.windowLengthMs()
        && job.queries().stream().anyMatch(q -> q.name().equals(name) && q.composition().isEmpty());
  }

  private static PublishedWindowSummary of(JsonNode json, Job job) {
    return new PublishedWindowSummary(
        json.path("window_start").asLong(),
        json.path("events").asLong(),
        json.path("events_missing").isNumber(),
        json.path("query").asText().equals(job.queries().get(job.queries().size() - 1).name()),
        json.path("events_missing").asLong(1) > 0,
        json.path("degraded").asBoolean(),
        json.path("unlisted").valueStream().allMatch(most -> most.path("high").asDouble(1) == 0),
        json.path("events_invalid").asLong(),
        json.path("events_missing").asLong());
  }

  /** Rows are many, so they are searched and not parsed. Quotes inside names are escaped. */
  static boolean isEstimatedRow(ConsumerRecord<byte[], byte[]> record) {
    String text = text(record);
    return text.startsWith("{\"kind\":\"row\"")
        && text.lastIndexOf("\"basis\":\"exact\",\"confidence\"") < 0;
  }

  private static String text(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null ? "" : new String(record.value(), ISO_8859_1);
  }

  Need need(boolean hasEstimatedRows) {
    if (missingInput) {
      return Need.OPEN;
    }
    if (allListed && !hasEstimatedRows) {
      return Need.NONE;
    }
    return degraded ? Need.DEGRADED : Need.SAMPLED;
  }
}
