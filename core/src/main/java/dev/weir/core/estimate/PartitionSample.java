package dev.weir.core.estimate;

import java.util.ArrayList;
import java.util.List;

/**
 * What was read of a partition that skipped some offsets in a window, and the ratio estimator that
 * stands in for those offsets.
 *
 * <p>The partition skipped M offsets. An opened block has n offsets, is worth y to some group, and
 * had odds a = 1/q − 1 of being skipped. The skipped offsets are taken to be worth r·M, where r =
 * Σa·y / Σa·n. The variance comes from the residuals y − r·n.
 *
 * <p>With only a few opened blocks the sample is <i>thin</i>, and its own residuals say little.
 * What each partial read for certain then serves as one more piece of evidence for the variance,
 * and for r too if no block was opened at all.
 *
 * <p>A group's values are passed in an array of <i>slots</i>. Each partial has a slot for each of
 * its opened blocks, and then one for its whole worth, which only a thin sample needs.
 */
public final class PartitionSample {

  /** What one partial did with its offsets. */
  public record Stretch(long offsets, long skipped, List<OpenedBlock> opened) {}

  /** With fewer blocks than this, counted as blocks of equal weight, a sample is thin. */
  private static final double FEW_BLOCKS = 8;

  private final int firstSlot;
  private final double skipped;

  // By slot. The slot of a whole partial has the length that was read for certain, and odds of 0.
  private final double[] lengths;
  private final double[] odds;

  /** By slot, the weight of its squared residual in the variance. */
  private final double[] weights;

  private final double weightedLength; // Σa·n
  private final double effectiveBlocks;
  private final double lengthRead;
  private final int pieces;

  /** M over the length that r rests on, which is a if all blocks had the same. */
  private final double effectiveOdds;

  /** Something must have been read. */
  public PartitionSample(List<Stretch> stretches, int firstSlot) {
    this.firstSlot = firstSlot;
    List<OpenedBlock> slots = new ArrayList<>();
    long skippedSoFar = 0;
    for (Stretch stretch : stretches) {
      long opened = stretch.opened().stream().mapToLong(OpenedBlock::length).sum();
      slots.addAll(stretch.opened());
      slots.add(new OpenedBlock(Math.max(0, stretch.offsets() - stretch.skipped() - opened), 1, 0));
      skippedSoFar += stretch.skipped();
    }
    skipped = (double) skippedSoFar;
    lengths = slots.stream().mapToDouble(slot -> (double) slot.length()).toArray();
    odds = slots.stream().mapToDouble(slot -> 1 / slot.keep() - 1).toArray();
    pieces = (int) slots.stream().filter(slot -> slot.length() > 0).count();
    double read = 0;
    double an = 0;
    double aan = 0;
    double aann = 0;
    for (int i = 0; i < lengths.length; i++) {
      read += lengths[i];
      an += odds[i] * lengths[i];
      aan += odds[i] * odds[i] * lengths[i];
      aann += odds[i] * odds[i] * lengths[i] * lengths[i];
    }
    lengthRead = read;
    weightedLength = an;
    effectiveBlocks = an == 0 ? 0 : an * an / aann;
    effectiveOdds = an == 0 ? skipped / read : skipped * aan / (an * an);
    weights = new double[lengths.length];
    for (int i = 0; i < lengths.length; i++) {
      weights[i] = odds[i] == 0 ? 0 : weight(i);
    }
  }

  /** A block pulls r towards itself by its leverage, which hides that share of its variance. */
  private double weight(int slot) {
    double standsFor = odds[slot] * skipped / weightedLength;
    double leverage = odds[slot] * lengths[slot] / weightedLength;
    return leverage > 1 - 1e-9 ? 0 : standsFor * (standsFor + 1) / (1 - leverage);
  }

  public int firstSlot() {
    return firstSlot;
  }

  /** One past its last slot. */
  public int endSlot() {
    return firstSlot + lengths.length;
  }

  public double skipped() {
    return skipped;
  }

  /** All its offsets for each one that was read. */
  public double scale() {
    return 1 + skipped / lengthRead;
  }

  /** The odds against seeing any one event, as far as the estimate is concerned. */
  public double odds() {
    return effectiveOdds;
  }

  public boolean isThin() {
    return effectiveBlocks < FEW_BLOCKS;
  }

  /** Adds a group's share of the skipped offsets, and leaves each block's residual in its slot. */
  public void extrapolate(double[] slots, Extrapolation into) {
    double spreadPerOffset = isThin() ? separatePieces(slots) : 0;
    double rate = rate(slots);
    double variance = 0;
    for (int i = 0; i < lengths.length; i++) {
      if (odds[i] > 0) {
        double residual = slots[firstSlot + i] - rate * lengths[i];
        slots[firstSlot + i] = residual;
        variance += weights[i] * residual * residual;
        into.addResidual(residual, odds[i] * skipped / weightedLength, effectiveOdds);
      }
    }
    // With a variance of s for each offset, the error has s·M of its own and s·M·odds from r.
    double exposure = skipped * (1 + effectiveOdds);
    if (!isThin()) {
      into.add(rate * skipped, variance, effectiveBlocks - 1);
      into.addCountingNoise(rate * exposure, rate * rate * exposure);
    } else if (pieces > 1) {
      into.addThin(rate * skipped, Math.max(variance, spreadPerOffset * exposure), pieces - 1);
      into.addCountingNoise(rate * exposure, 0);
    } else {
      // One piece cannot show a variance, so it may be as far off as it is large.
      into.addThin(rate * skipped, rate * skipped * rate * skipped, Double.POSITIVE_INFINITY);
      into.addCountingNoise(rate * exposure, 0);
    }
  }

  private double rate(double[] slots) {
    double sum = 0;
    for (int i = 0; i < lengths.length; i++) {
      sum += slots[firstSlot + i] * (weightedLength == 0 ? 1 : odds[i]);
    }
    return Math.max(0, sum) / (weightedLength == 0 ? lengthRead : weightedLength);
  }

  /**
   * Takes each partial's opened blocks out of its whole worth.
   *
   * @return the variance for each offset, as the differences between all pieces show it
   */
  private double separatePieces(double[] slots) {
    double inBlocks = 0;
    double total = 0;
    double squares = 0;
    for (int i = 0; i < lengths.length; i++) {
      double worth = odds[i] > 0 ? slots[firstSlot + i] : slots[firstSlot + i] - inBlocks;
      inBlocks = odds[i] > 0 ? inBlocks + worth : 0;
      slots[firstSlot + i] = worth;
      if (lengths[i] > 0) {
        total += worth;
        squares += worth * worth / lengths[i];
      }
    }
    return pieces < 2 ? 0 : (squares - total * total / lengthRead) / (pieces - 1);
  }

  /** The covariance of two extrapolations, from the residuals that they left. */
  public double covariance(double[] some, double[] others) {
    double sum = 0;
    for (int i = 0; i < lengths.length; i++) {
      sum += weights[i] * some[firstSlot + i] * others[firstSlot + i];
    }
    return sum;
  }
}
