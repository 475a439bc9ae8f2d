package dev.weir.core.job;

/**
 * A sum or a count over the events that pass a filter.
 *
 * @param field the integer field to sum, whose values are never negative, or {@link #COUNT}
 */
public record Aggregate(int field, Condition filter) {

  public static final int COUNT = -1;

  public static Aggregate count(Condition filter) {
    return new Aggregate(COUNT, filter);
  }
}
