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

  /**
   * The most that the groups without a row can have.
   *
   * @param high all together; null if there is no such limit
   * @param each any one of them; null if that is no less
   */
  public record Ceiling(Double high, Double each) {}

  /** The most that the groups without a row can add up to in a sum or a count. */
  public double unlisted(String measure) {
    Ceiling ceiling = unlisted.get(measure);
    return ceiling == null || ceiling.high() == null ? Double.POSITIVE_INFINITY : ceiling.high();
  }

  /** The most that any one of them can have. */
  double eachUnlisted(String measure) {
    Ceiling ceiling = unlisted.get(measure);
    return ceiling == null || ceiling.each() == null ? unlisted(measure) : ceiling.each();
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
