package dev.weir.core.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What was read of a partition that skipped some offsets in a window, and the ratio estimator that
 * stands in for those offsets.
 *
 * <p>The partition skipped M offsets. An opened block has n offsets, is worth y to some group, and
 * had odds a = 1/q − 1 of being skipped. The skipped offsets are taken to be worth r·M, where r =
 * Σa·y / Σa·n. So each block stands for s = a·M / Σa·n skipped ones.
 *
 * <p>Blocks are drawn evenly over the window, so a trend in a group's rate causes almost no error.
 * The variance therefore comes from how each block differs from its neighbours, plus what the trend
 * does cause: the error from blocks standing for more or fewer offsets than were skipped near them.
 *
 * <p>With only a few opened blocks the sample is <i>thin</i>, and they say little of each other.
 * What each partial read for certain then serves as one more piece of evidence for the variance,
 * and for r too if no block was opened at all.
 *
 * <p>A group's values are passed in an array of <i>slots</i>: first one for each opened block, and
 * then one for each partial's whole worth, which only a thin sample needs. One thread owns an
 * instance.
 */
public final class PartitionSample {

  /** What one partial did with its offsets. */
  public record Stretch(long offsets, long skipped, List<OpenedBlock> opened) {

    long certain() {
      return Math.max(0, offsets - skipped - opened.stream().mapToLong(OpenedBlock::length).sum());
    }
  }

  /** With fewer blocks than this, counted as blocks of equal weight, a sample is thin. */
  private static final double FEW_BLOCKS = 8;

  /** How many blocks around a block give its local rate. */
  private static final int NEIGHBOURS = 6;

  /** An arm always allows for about one phantom, however little was skipped. */
  private static final double LEAST_EXPOSURE = 0.3;

  private final int firstSlot;
  private final int blocks;
  private final double skipped;
  private final double lengthRead;

  /** By slot. A whole partial's is the length that it read for certain. */
  private final double[] lengths;

  /** By partial, one past its last block. */
  private final int[] endOfPartial;

  // By block.
  private final double[] standsFor;
  private final double[] perNeighbourOffset;
  private final double[] localRates;

  /** The offsets that were skipped nearest to a block, less those that it stands for. */
  private final double[] imbalance;

  /** Scales a residual to the block's own deviation, since what it is measured from varies too. */
  private final double[] correction;

  private final double effectiveBlocks;

  /** M over the length that r rests on, which is a if all blocks had the same. */
  private final double effectiveOdds;

  private final double exposure;

  /** Something must have been skipped, and something read. */
  public PartitionSample(List<Stretch> stretches, int firstSlot) {
    this.firstSlot = firstSlot;
    List<OpenedBlock> opened = new ArrayList<>();
    endOfPartial = new int[stretches.size()];
    long skippedSoFar = 0;
    for (int partial = 0; partial < stretches.size(); partial++) {
      for (OpenedBlock block : stretches.get(partial).opened()) {
        opened.add(
            new OpenedBlock(block.length(), block.keep(), skippedSoFar + block.skippedBefore()));
      }
      endOfPartial[partial] = opened.size();
      skippedSoFar += stretches.get(partial).skipped();
    }
    blocks = opened.size();
    skipped = (double) skippedSoFar;
    lengths = new double[blocks + stretches.size()];
    Arrays.setAll(
        lengths,
        i -> (double) (i < blocks ? opened.get(i).length() : stretches.get(i - blocks).certain()));
    lengthRead = Arrays.stream(lengths).sum();

    double weightedLength = sum(i -> opened.get(i).odds() * lengths[i]);
    standsFor = each(i -> opened.get(i).odds() * skipped / weightedLength);
    double squares = sum(i -> standsFor[i] * standsFor[i] * lengths[i] * lengths[i]);
    effectiveBlocks = blocks == 0 ? 0 : skipped * skipped / squares;
    effectiveOdds =
        blocks == 0
            ? skipped / lengthRead
            : sum(i -> standsFor[i] * standsFor[i] * lengths[i]) / skipped;
    exposure = Math.max(LEAST_EXPOSURE, 1 / StrictMath.log1p(1 / effectiveOdds));

    perNeighbourOffset = each(i -> isThin() ? 0 : 1 / aroundBlock(lengths, 0, i));
    imbalance = each(i -> midway(opened, i + 1) - midway(opened, i) - standsFor[i] * lengths[i]);
    correction = each(this::correction);
    localRates = new double[blocks];
  }

  private double[] each(IntToDoubleFunction ofBlock) {
    return IntStream.range(0, blocks).mapToDouble(ofBlock).toArray();
  }

  private double sum(IntToDoubleFunction ofBlock) {
    return IntStream.range(0, blocks).mapToDouble(ofBlock).sum();
  }

  /** How many offsets were skipped up to the middle of the gap before a block. */
  private double midway(List<OpenedBlock> opened, int block) {
    if (block == 0 || block == blocks) {
      return block == 0 ? 0 : skipped;
    }
    return (opened.get(block - 1).skippedBefore() + opened.get(block).skippedBefore()) / 2.0;
  }

  private double correction(int block) {
    if (!isThin()) {
      return 1 / Math.sqrt(1 + lengths[block] * perNeighbourOffset[block]);
    }
    double leverage = standsFor[block] * lengths[block] / skipped;
    return leverage > 1 - 1e-9 ? 0 : 1 / Math.sqrt(1 - leverage);
  }

  /** The sum of the values of a block's neighbours. */
  private double aroundBlock(double[] values, int first, int block) {
    int from = Math.max(0, Math.min(blocks - 1 - NEIGHBOURS, block - NEIGHBOURS / 2));
    double sum = -values[first + block];
    for (int i = 0; i <= NEIGHBOURS; i++) {
      sum += values[first + from + i];
    }
    return sum;
  }

  public int firstSlot() {
    return firstSlot;
  }

  /** The slot for the whole worth of its nth partial. */
  public int slotOfPartial(int partial) {
    return firstSlot + blocks + partial;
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

  /**
   * A phantom's reach for each unit of its worth: 1 / −ln(1 − q) if all blocks had one q. This many
   * things, times c, all escape the sample with probability e^−c.
   */
  public double exposure() {
    return exposure;
  }

  public boolean isThin() {
    return effectiveBlocks < FEW_BLOCKS;
  }

  /** Adds a group's share of the skipped offsets, and leaves each block's residual in its slot. */
  public void extrapolate(double[] slots, Extrapolation into) {
    double amount = 0;
    for (int i = 0; i < blocks; i++) {
      amount += standsFor[i] * slots[firstSlot + i];
    }
    if (isThin()) {
      extrapolateThin(slots, amount, into);
      return;
    }
    double trendError = 0;
    for (int i = 0; i < blocks; i++) {
      localRates[i] = aroundBlock(slots, firstSlot, i) * perNeighbourOffset[i];
      trendError += imbalance[i] * localRates[i];
    }
    double variance = takeResiduals(slots, into) + trendError * trendError;
    into.add(amount, variance, effectiveBlocks - 1);
    into.addCountingNoise(
        amount * (1 + effectiveOdds), amount * amount / skipped * (1 + effectiveOdds));
  }

  private void extrapolateThin(double[] slots, double ofBlocks, Extrapolation into) {
    int pieces = 0;
    double total = 0;
    double squares = 0;
    for (int i = 0; i < lengths.length; i++) {
      double worth = i < blocks ? slots[firstSlot + i] : certainWorth(slots, i - blocks);
      if (lengths[i] > 0) {
        pieces++;
        total += worth;
        squares += worth * worth / lengths[i];
      }
    }
    double amount = blocks > 0 ? ofBlocks : total * skipped / lengthRead;
    Arrays.fill(localRates, amount / skipped);
    double amongBlocks = takeResiduals(slots, into);
    if (pieces > 1) {
      // With a variance of v for each offset, the error has v·M of its own and v·M·odds from r.
      double perOffset = (squares - total * total / lengthRead) / (pieces - 1);
      double amongPieces = perOffset * skipped * (1 + effectiveOdds);
      into.addThin(amount, Math.max(amongBlocks, amongPieces), pieces - 1);
    } else {
      // One piece cannot show a variance, so it may be as far off as it is large.
      into.addThin(amount, amount * amount, Double.POSITIVE_INFINITY);
    }
    into.addCountingNoise(amount * (1 + effectiveOdds), 0);
    into.addUnsampled(blocks > 0 ? 0 : amount);
  }

  private double certainWorth(double[] slots, int partial) {
    double worth = slots[slotOfPartial(partial)];
    for (int i = partial == 0 ? 0 : endOfPartial[partial - 1]; i < endOfPartial[partial]; i++) {
      worth -= slots[firstSlot + i];
    }
    return worth;
  }

  /** Replaces each block's worth by its residual from the local rate, and gives their variance. */
  private double takeResiduals(double[] slots, Extrapolation into) {
    double lowest = 0;
    double variance = 0;
    for (int i = 0; i < blocks; i++) {
      double worth = slots[firstSlot + i];
      double residual = correction[i] * (worth - localRates[i] * lengths[i]);
      slots[firstSlot + i] = residual;
      variance += standsFor[i] * (standsFor[i] + 1) * residual * residual;
      lowest = Math.min(lowest, residual);
      into.addBlock(worth, residual, standsFor[i], exposure);
    }
    into.addLowest(-lowest, exposure);
    return variance;
  }

  /** The covariance of two extrapolations, from the residuals that they left. */
  public double covariance(double[] some, double[] others) {
    double sum = 0;
    for (int i = 0; i < blocks; i++) {
      sum += standsFor[i] * (standsFor[i] + 1) * some[firstSlot + i] * others[firstSlot + i];
    }
    return sum;
  }
}
