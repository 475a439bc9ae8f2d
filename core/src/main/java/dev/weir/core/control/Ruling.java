package dev.weir.core.control;

import dev.weir.core.sample.Budget;

/**
 * What a {@link Controller} has decided, until its next tick.
 *
 * @param oldest for the oldest live window
 * @param closeMs the end of that window
 * @param later for the windows after it, which its backlog is no reason to shed
 * @param backlogBudget for windows that are late already
 * @param mayRead false while the node is so far over its CPU that it must stop
 * @param hasSpare whether live windows leave time over
 * @param exactNs the whole cost of a decoded event, as far as the controller knows
 * @param sampledNs the same for one that is read and sampled
 */
public record Ruling(
    PartitionBudgets oldest,
    long closeMs,
    PartitionBudgets later,
    Budget backlogBudget,
    boolean mayRead,
    boolean hasSpare,
    double exactNs,
    double sampledNs) {

  /** One budget for every window, from a controller that knows no costs. */
  public static Ruling of(Budget budget, boolean hasSpare) {
    PartitionBudgets level = PartitionBudgets.level(budget);
    return new Ruling(level, 0, level, budget, true, hasSpare, Double.NaN, Double.NaN);
  }

  /** The whole node's budget for the oldest live window. */
  public Budget budget() {
    return oldest.mean();
  }

  /** The budget for a live window in a partition that gets so many events a second. */
  public Budget budgetFor(long windowMs, double partitionRate) {
    return (windowMs < closeMs ? oldest : later).at(partitionRate);
  }
}
