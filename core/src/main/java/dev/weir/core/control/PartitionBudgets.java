package dev.weir.core.control;

import dev.weir.core.sample.Budget;
import java.util.List;

/**
 * Shares a node's budget among its partitions.
 *
 * <p>If every stratum is spread over all partitions, its bound rests on the lowest keep
 * probability, so all get the same. If keys are hashed, a heavy partition is heavy because of a few
 * large groups, which a thin sample estimates well, while a light one is cheap to read in full and
 * then answers for all its groups within the target. So the keep probability falls with the square
 * of a partition's rate, between 1 and a floor. Unlike reading the lightest first, this has no
 * step, so partitions of about the same rate do not swap places from one second to the next.
 *
 * @param mean the node's budget, whose keep probability is the share of all events that are read
 * @param fullRate the events a second up to which a partition is read in full
 * @param leastKeep the floor
 */
public record PartitionBudgets(Budget mean, double fullRate, double leastKeep) {

  private static final int BISECTIONS = 20;

  /** The same budget for every partition. */
  public static PartitionBudgets level(Budget budget) {
    return new PartitionBudgets(budget, 0, budget.blockKeep());
  }

  /** Reads as many events as the level budget would, but more of them in light partitions. */
  public static PartitionBudgets favouringLight(Budget mean, List<Double> rates, double leastKeep) {
    double allowed = mean.blockKeep() * rates.stream().mapToDouble(rate -> rate).sum();
    if (mean.blockKeep() == 1 || allowed == 0) {
      return level(mean);
    }
    double low = 0;
    double high = rates.stream().mapToDouble(rate -> rate).max().orElseThrow();
    for (int i = 0; i < BISECTIONS; i++) {
      PartitionBudgets tried = new PartitionBudgets(mean, (low + high) / 2, leastKeep);
      if (rates.stream().mapToDouble(rate -> rate * tried.keepAt(rate)).sum() > allowed) {
        high = tried.fullRate;
      } else {
        low = tried.fullRate;
      }
    }
    return new PartitionBudgets(mean, low, leastKeep);
  }

  /** The budget of a partition that gets so many events a second. */
  public Budget at(double rate) {
    return fullRate == 0 ? mean : new Budget(keepAt(rate), mean.effort());
  }

  private double keepAt(double rate) {
    return rate <= fullRate ? 1 : Math.max(leastKeep, fullRate * fullRate / (rate * rate));
  }
}
