package dev.weir.core.sample;

import dev.weir.core.job.Query;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How many of some events were invalid.
 *
 * @param seen those that were decoded, and were invalid for any query
 * @param unreadable those of them that lacked a usable schema, and so may be worth anything
 * @param byQuery by name, for the queries whose own count is not just that
 * @param tombstones the records that were no events at all
 * @param furtherItems the events that the other records held besides their first, valid or not
 */
public record InvalidEvents(
    long seen, long unreadable, Map<String, Count> byQuery, long tombstones, long furtherItems) {
  public static final InvalidEvents NONE = new InvalidEvents(0);

  /** A record may have only {@code seen}. In its place, this says that more follows. */
  private static final long IN_FULL = -1;

  /** The same, if there are tombstones or any event said whose it was. */
  private static final long WITH_OWNERS = -2;

  /** The same, if some record held several events. */
  private static final long WITH_ITEMS = -3;

  /**
   * One query's invalid events.
   *
   * @param estimate with each one that was seen divided by its keep probability, and an invalid
   *     record as all the events that it holds
   * @param unselected those of the estimate that are known to fail the query's WHERE
   */
  public record Count(long seen, double estimate, long unselected, UnusedByGroup byGroup) {
    public Count(long seen, double estimate) {
      this(seen, estimate, 0, UnusedByGroup.NONE);
    }

    private boolean hasOwners() {
      return unselected > 0 || !byGroup.isEmpty();
    }

    /** The estimate in whole events, and never fewer than were seen. */
    public long rounded() {
      return Math.max(seen, Math.round(estimate));
    }

    Count plus(Count other) {
      return new Count(
          seen + other.seen,
          estimate + other.estimate,
          unselected + other.unselected,
          byGroup.plus(other.byGroup));
    }
  }

  public InvalidEvents {
    byQuery = new TreeMap<>(byQuery); // Replay compares bytes, so the order is fixed.
    byQuery.values().removeIf(new Count(seen, (double) seen)::equals);
  }

  public InvalidEvents(long seen, long unreadable, Map<String, Count> byQuery) {
    this(seen, unreadable, byQuery, 0, 0);
  }

  /** Events that were invalid for every query, with none shed or skipped. */
  public InvalidEvents(long seen) {
    this(seen, 0, Map.of());
  }

  public Count of(Query query) {
    return of(query.name());
  }

  private Count of(String query) {
    return byQuery.getOrDefault(query, new Count(seen, (double) seen));
  }

  /** As they would be in a job with just this query. */
  public InvalidEvents only(Query query) {
    return new InvalidEvents(
        of(query).seen, unreadable, Map.of(query.name(), of(query)), tombstones, furtherItems);
  }

  /** The same without some records that were no events, and some further items. */
  public InvalidEvents without(long someTombstones, long someItems) {
    return new InvalidEvents(
        seen, unreadable, byQuery, tombstones - someTombstones, furtherItems - someItems);
  }

  /** How many events, valid or not, the records that these are of held. */
  public long eventsIn(long records) {
    return records - tombstones + furtherItems;
  }

  public InvalidEvents plus(InvalidEvents other) {
    Map<String, Count> sums = new TreeMap<>();
    Stream.concat(byQuery.keySet().stream(), other.byQuery.keySet().stream())
        .forEach(query -> sums.put(query, of(query).plus(other.of(query))));
    return new InvalidEvents(
        seen + other.seen,
        unreadable + other.unreadable,
        sums,
        tombstones + other.tombstones,
        furtherItems + other.furtherItems);
  }

  public WireWriter write(WireWriter out) {
    boolean hasOwners =
        tombstones + furtherItems > 0 || byQuery.values().stream().anyMatch(Count::hasOwners);
    if (byQuery.isEmpty() && unreadable == 0 && !hasOwners) {
      return out.number(seen);
    }
    long form = hasOwners ? WITH_OWNERS : IN_FULL;
    out.number(furtherItems > 0 ? WITH_ITEMS : form)
        .number(seen)
        .number(unreadable)
        .number(byQuery.size());
    byQuery.forEach(
        (query, count) -> {
          out.text(query).number(count.seen).real(count.estimate);
          if (hasOwners) {
            count.byGroup.write(out.number(count.unselected));
          }
        });
    if (hasOwners) {
      out.number(tombstones);
    }
    return furtherItems > 0 ? out.number(furtherItems) : out;
  }

  public static InvalidEvents read(WireReader in) {
    long first = in.number();
    if (first != IN_FULL && first != WITH_OWNERS && first != WITH_ITEMS) {
      return new InvalidEvents(first);
    }
    long seen = in.number();
    long unreadable = in.number();
    Map<String, Count> byQuery = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byQuery.put(
          in.text(),
          first == IN_FULL
              ? new Count(in.number(), in.real())
              : new Count(in.number(), in.real(), in.number(), UnusedByGroup.read(in)));
    }
    return new InvalidEvents(
        seen,
        unreadable,
        byQuery,
        first == IN_FULL ? 0 : in.number(),
        first == WITH_ITEMS ? in.number() : 0);
  }
}
