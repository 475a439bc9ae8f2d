package dev.weir.tools.verify.truth;

import dev.weir.core.job.Query;
import java.util.List;
import java.util.Map;

/**
 * What one record means to a job.
 *
 * @param fields a {@code String}, a {@code Long} or null for each of the job's fields; empty if the
 *     record counts for nothing
 * @param exceptions by name, the queries to which it means something else
 */
public record ParsedEvent(List<Object> fields, boolean valid, Map<String, ParsedEvent> exceptions) {
  /** An invalid event without a well-formed key. */
  public static final ParsedEvent NOTHING = new ParsedEvent(List.of(), false);

  /** A record with a null value. */
  public static final ParsedEvent TOMBSTONE = new ParsedEvent(List.of(), true);

  /** One that is the same to every query. */
  public ParsedEvent(List<Object> fields, boolean valid) {
    this(fields, valid, Map.of());
  }

  public ParsedEvent to(Query query) {
    return exceptions.getOrDefault(query.name(), this);
  }
}
