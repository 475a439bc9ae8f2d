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
 */
public record InvalidEvents(long seen, long unreadable, Map<String, Count> byQuery) {
  public static final InvalidEvents NONE = new InvalidEvents(0);

  /** Before format 4 a record has only {@code seen}. In its place, this says that more follows. */
  private static final long IN_FULL = -1;

  /**
   * One query's invalid events.
   *
   * @param estimate with each one that was seen divided by its keep probability
   */
  public record Count(long seen, double estimate) {
    /** The estimate in whole events, and never fewer than were seen. */
    public long rounded() {
      return Math.max(seen, Math.round(estimate));
    }

    Count plus(Count other) {
      return new Count(seen + other.seen, estimate + other.estimate);
    }
  }

  public InvalidEvents {
    byQuery = new TreeMap<>(byQuery); // Replay compares bytes, so the order is fixed.
    byQuery.values().removeIf(new Count(seen, (double) seen)::equals);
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
    return new InvalidEvents(of(query).seen, unreadable, Map.of(query.name(), of(query)));
  }

  public InvalidEvents plus(InvalidEvents other) {
    Map<String, Count> sums = new TreeMap<>();
    Stream.concat(byQuery.keySet().stream(), other.byQuery.keySet().stream())
        .forEach(query -> sums.put(query, of(query).plus(other.of(query))));
    return new InvalidEvents(seen + other.seen, unreadable + other.unreadable, sums);
  }

  public WireWriter write(WireWriter out) {
    if (byQuery.isEmpty() && unreadable == 0) {
      return out.number(seen);
    }
    out.number(IN_FULL).number(seen).number(unreadable).number(byQuery.size());
    byQuery.forEach((query, count) -> out.text(query).number(count.seen).real(count.estimate));
    return out;
  }

  public static InvalidEvents read(WireReader in) {
    long first = in.number();
    if (first != IN_FULL) {
      return new InvalidEvents(first);
    }
    long seen = in.number();
    long unreadable = in.number();
    Map<String, Count> byQuery = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byQuery.put(in.text(), new Count(in.number(), in.real()));
    }
    return new InvalidEvents(seen, unreadable, byQuery);
  }
}
