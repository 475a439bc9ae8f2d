package dev.weir.core.estimate;

import java.util.HashMap;
import java.util.Map;

/**
 * One sum of a breakdown query, estimated from the rows that survived all three stages. Nothing is
 * known here of the events that were shed, not even which subgroup they were in, so each row simply
 * stands for 1/p of its kind and bounds are wider than a {@link Tally}'s.
 */
public final class RowTally {

  private double value;
  private double estimate;
  private double variance;
  private Map<Long, Double> blockWorth = Map.of();

  /**
   * Adds a row.
   *
   * @param worth what the row stands for, over all stages
   * @param ownVariance its share of the variance, but for the luck of its block
   * @param block names the row's block; rows of a block were kept or shed together at intake
   */
  public void add(double x, double worth, double ownVariance, long block, double blockKeep) {
    value += x;
    estimate += worth;
    variance += ownVariance;
    if (blockKeep < 1) {
      if (blockWorth.isEmpty()) {
        blockWorth = new HashMap<>();
      }
      double before = blockWorth.getOrDefault(block, 0.0);
      blockWorth.put(block, before + worth);
      variance += (1 - blockKeep) * worth * (2 * before + worth);
    }
  }

  /** What the rows themselves add up to. */
  public double value() {
    return value;
  }

  public double estimate() {
    return estimate;
  }

  /** The upper arm that rows as heavy as these give when they stand for a given total. */
  public double plannedArm(Confidence confidence, double reach, double total) {
    double scaled = estimate == 0 ? 0 : variance * total / estimate;
    return confidence.arm(scaled, 0) + confidence.arm(0, reach);
  }

  /**
   * The bound from sampling alone.
   *
   * @param reach the most that one shed event or block could stand for
   * @param unassigned the most that all events without a row can add up to
   */
  public Bound bound(Confidence confidence, double reach, double unassigned) {
    double below = confidence.arm(variance, 0);
    double above = confidence.arm(variance, 0) + confidence.arm(0, reach);
    return Tally.within(estimate, below, above, value, value + unassigned);
  }
}
