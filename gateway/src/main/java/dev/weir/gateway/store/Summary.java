package dev.weir.gateway.store;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * A {@code window} record of the results topic: what one shard says about one query's window.
 *
 * @param eventsUnopened the events in blocks that were skipped
 */
public record Summary(
    String query,
    @JsonProperty("window_start") long startMs,
    @JsonProperty("window_end") long endMs,
    int shard,
    int rows,
    long events,
    long eventsUnopened,
    Map<String, Ceiling> unlisted,
    List<String> reasons,
    boolean late) {

  /** The most that a group without a row can have; null if there is no such limit. */
  public record Ceiling(Double high) {}

  /** The most that the groups without a row can add up to in a sum or a count. */
  public double unlisted(String measure) {
    Ceiling ceiling = unlisted.get(measure);
    return ceiling == null || ceiling.high() == null ? Double.POSITIVE_INFINITY : ceiling.high();
  }

  boolean listsEveryGroup() {
    for (String measure : unlisted.keySet()) {
      if (unlisted(measure) > 0) {
        return false;
      }
    }
    return true;
  }
}
