package dev.weir.gateway.store;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * A {@code window} record of the results topic: what one shard says about one query's window.
 *
 * @param eventsMissing null if even their number is unknown
 * @param eventsUnopened the events in blocks that were skipped
 */
public record Summary(
    String query,
    @JsonProperty("window_start") long startMs,
    @JsonProperty("window_end") long endMs,
    int shard,
    int rows,
    long events,
    long eventsDecoded,
    long eventsUnopened,
    Long eventsMissing,
    long eventsInvalid,
    Map<String, Ceiling> unlisted,
    List<String> reasons,
    boolean late) {

  /** The most that a group without a row can have; null if there is no such limit. */
  public record Ceiling(Double high) {}

  /** The bound on an additive measure of the groups that have no row. */
  public Bound unlisted(String measure) {
    Ceiling ceiling = unlisted.get(measure);
    return ceiling == null || ceiling.high() == null ? Bound.OPEN : new Bound(0, 0, ceiling.high());
  }
}
