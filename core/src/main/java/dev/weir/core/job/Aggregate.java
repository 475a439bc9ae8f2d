package dev.weir.core.job;

/**
 * A sum, a count or an extreme over the events that pass a filter.
 *
 * @param field the field whose units are summed or compared, or {@link #COUNT}
 */
public record Aggregate(int field, Condition filter, Kind kind) {

  public static final int COUNT = -1;

  /** What is done with the values. A count is a sum of ones. */
  public enum Kind {
    SUM,
    MIN,
    MAX;

    /**
     * Maps an extreme's values so that the one wanted is always the greatest, and maps them back. A
     * MIN's are complemented, which unlike negation cannot overflow.
     */
    public long oriented(long units) {
      return switch (this) {
        case MIN -> ~units;
        case MAX -> units;
        case SUM -> throw new IllegalStateException(this + " is no extreme");
      };
    }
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

  /** See {@link Kind#oriented}. */
  public long oriented(long units) {
    return kind.oriented(units);
  }
}
