package dev.weir.core.control;

import dev.weir.core.sample.Budget;

/**
 * What a {@link Controller} has decided, until its next tick.
 *
 * @param budget for the oldest live window
 * @param spoiledBeforeMs live windows that start before this may have blocks shed
 * @param backlogBudget for windows that are late already
 * @param mayRead false while the node is so far over its CPU that it must stop
 * @param hasSpare whether live windows leave time over
 * @param exactNs the whole cost of a decoded event, as far as the controller knows
 * @param sampledNs the same for a sampled one
 */
public record Ruling(
    Budget budget,
    long spoiledBeforeMs,
    Budget backlogBudget,
    boolean mayRead,
    boolean hasSpare,
    double exactNs,
    double sampledNs) {

  /** One budget for every window, from a controller that knows no costs. */
  public static Ruling of(Budget budget, boolean hasSpare) {
    return new Ruling(budget, Long.MAX_VALUE, budget, true, hasSpare, Double.NaN, Double.NaN);
  }

  /** Blocks shed to clear one window's backlog are no reason to spoil the next window too. */
  public Budget budgetFor(long windowMs) {
    return budget.blockKeep() < 1 && windowMs >= spoiledBeforeMs ? Budget.ON_TARGET : budget;
  }
}
