package dev.weir.core.job;

/**
 * A sum, a count, an extreme, a percentile or a distinct count over the events that pass a filter.
 *
 * @param field the field whose units are summed or compared, or {@link #COUNT}
 * @param fraction of a percentile, from 0 to 1; otherwise 0
 */
public record Aggregate(int field, Condition filter, Kind kind, double fraction) {

  public static final int COUNT = -1;

  /** What is done with the values. A count is a sum of ones. */
  public enum Kind {
    SUM,
    MIN,
    MAX,
    PERCENTILE,
    DISTINCT;

    /**
     * Maps an extreme's values so that the one wanted is always the greatest, and maps them back. A
     * MIN's are complemented, which unlike negation cannot overflow.
     */
    public long oriented(long units) {
      return switch (this) {
        case MIN -> ~units;
        case MAX -> units;
        case SUM, PERCENTILE, DISTINCT -> throw new IllegalStateException(this + " is no extreme");
      };
    }
  }

  /** Anything but a percentile. */
  public Aggregate(int field, Condition filter, Kind kind) {
    this(field, filter, kind, 0);
  }

  /** A sum. */
  public Aggregate(int field, Condition filter) {
    this(field, filter, Kind.SUM);
  }

  public static Aggregate count(Condition filter) {
    return new Aggregate(COUNT, filter);
  }

  /** Whether it is a sum or a count. */
  public boolean isSum() {
    return kind == Kind.SUM;
  }

  /** Whether it is read off a sketch, and so may be inexact with every event read. */
  public boolean isSketch() {
    return kind == Kind.PERCENTILE || kind == Kind.DISTINCT;
  }

  /** Equal for aggregates that keep the same state, as all percentiles of one value do. */
  public Aggregate state() {
    return new Aggregate(field, filter, kind);
  }

  /** See {@link Kind#oriented}. */
  public long oriented(long units) {
    return kind.oriented(units);
  }
}
