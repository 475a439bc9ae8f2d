package dev.weir.tools.verify.truth;

import java.util.List;

/**
 * What one record means to a job.
 *
 * @param fields a {@code String}, a {@code Long} or null for each of the job's fields; empty if the
 *     record counts for nothing
 */
public record ParsedEvent(List<Object> fields, boolean valid) {

  /** An invalid event without a well-formed key. */
  public static final ParsedEvent NOTHING = new ParsedEvent(List.of(), false);
}
