package dev.weir.core.estimate;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The Horvitz-Thompson estimator (1952) of one sum of a breakdown query: each sampled row is
 * divided by its keep probability over all three sampling stages. Nothing is known of the events
 * that were shed, not even which part they belong to, so there is no auxiliary variable and bounds
 * are wider than a {@link RatioEstimator}'s.
 */
public final class HorvitzThompsonEstimator {

  /** The rows of a block that might have been skipped. */
  private static final class InBlock {
    final double keep;
    double worth;

    InBlock(double keep) {
      this.keep = keep;
    }
  }

  private double value;
  private double estimate;

  /** From decoding and from the sampling of rows. */
  private double variance;

  /** The part of {@link #variance} that the differences between blocks do not already include. */
  private double varianceWithinBlocks;

  private Map<Long, InBlock> blocks = Map.of();
  private double blockSquares;

  /**
   * Adds a row.
   *
   * @param worth what the row stands for, over all stages
   * @param ownVariance its share of the variance, apart from the variance of skipping its block
   * @param block identifies the row's sampled range, whose rows were read or skipped together
   */
  public void add(double x, double worth, double ownVariance, long block, double blockKeep) {
    value += x;
    estimate += worth;
    variance += ownVariance;
    varianceWithinBlocks += blockKeep * ownVariance;
    if (blockKeep < 1) {
      if (blocks.isEmpty()) {
        blocks = new LinkedHashMap<>();
      }
      InBlock rows = blocks.computeIfAbsent(block, first -> new InBlock(blockKeep));
      blockSquares += (1 - blockKeep) * worth * (2 * rows.worth + worth);
      rows.worth += worth;
    }
  }

  /** The plain sum of the rows, without their weights. */
  public double value() {
    return value;
  }

  public double estimate() {
    return estimate;
  }

  /**
   * The upper arm to expect if the true total were {@code total}, with rows weighted as these are.
   */
  public double plannedArm(ConfidenceConstants confidence, double reach, double total) {
    double scaled = estimate == 0 ? 0 : variance * total / estimate;
    return confidence.arm(scaled, 0) + confidence.arm(0, reach);
  }

  /**
   * The arms when no block was skipped.
   *
   * @param reach the most that one shed event could stand for
   */
  public ErrorMargins arms(ConfidenceConstants confidence, double reach) {
    double arm = confidence.arm(varianceWithinBlocks + blockSquares, 0);
    return new ErrorMargins(estimate, arm, arm + confidence.arm(0, reach));
  }

  /**
   * The arms when blocks were skipped. The rows then give only this sum's share of its group, whose
   * total is known far better than they could tell it.
   *
   * @param all the rows of the whole group
   * @param group the group's own estimate
   * @param reach the most that one shed event, or one skipped block of the group, could stand for
   */
  public ErrorMargins asShareOf(
      HorvitzThompsonEstimator all,
      ErrorMargins group,
      ConfidenceConstants confidence,
      double reach) {
    double share = all.estimate == 0 ? 0 : estimate / all.estimate;
    double scale = all.estimate == 0 ? 0 : group.estimate() / all.estimate;
    double between = blockSquares + share * share * all.blockSquares;
    double largestResidual = 0;
    for (var entry : blocks.entrySet()) {
      InBlock own = entry.getValue();
      double expected = share * all.blocks.get(entry.getKey()).worth;
      between -= 2 * (1 - own.keep) * own.worth * expected;
      largestResidual = Math.max(largestResidual, (own.worth - expected) * (1 - own.keep / 2));
    }
    // Sampling error in the group's other rows also moves this share, even if its own rows are
    // exact.
    double sampling = variance + share * share * (all.variance - variance);
    double within =
        varianceWithinBlocks + share * share * (all.varianceWithinBlocks - varianceWithinBlocks);
    double arm = scale * confidence.arm(Math.max(sampling, within + between), 0);
    double phantoms = confidence.arm(0, Math.max(reach, scale * largestResidual));
    ErrorMargins arms =
        new ErrorMargins(share * group.estimate(), share * group.below(), share * group.above())
            .plus(new ErrorMargins(0, arm, arm));
    double unseenOthers = share * confidence.arm(0, reach);
    return new ErrorMargins(arms.estimate(), arms.below() + unseenOthers, arms.above() + phantoms);
  }
}
