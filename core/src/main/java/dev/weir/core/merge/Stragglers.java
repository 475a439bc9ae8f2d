package dev.weir.core.merge;

import java.util.List;

/**
 * What a result or recount says about <i>stragglers</i>: events that a broker with a slow clock
 * stamped inside a window that was already final. A window is short until its recount includes as
 * many as the next window found before its own start. Both numbers are offsets, in all partitions.
 *
 * @param before those between the end of the previous window's result and this window's start
 * @param included those that a recount has after the end of this window's own result
 */
public record Stragglers(long before, long included) {

  public static final Stragglers NONE = new Stragglers(0, 0);

  /** As a merger found them. */
  public static Stragglers before(List<MergeDecision.Used> used) {
    return new Stragglers(used.stream().mapToLong(MergeDecision.Used::stragglers).sum(), 0);
  }

  /** Combines what two records say about the same window. */
  public Stragglers max(Stragglers other) {
    return new Stragglers(Math.max(before, other.before), Math.max(included, other.included));
  }
}
