package dev.weir.core.estimate;

import java.util.Arrays;
import java.util.List;

/**
 * The variance that skipping offsets causes, estimated as in cluster sampling from the differences
 * between clusters (Cochran, <i>Sampling Techniques</i>, 1977, chapter 9). Here a cluster is a
 * <i>block</i>: the ranges that one reader sampled in one stretch of time. An instance holds one
 * <i>series</i> of consecutive blocks.
 *
 * <p>A block skipped K offsets, and a group's estimate for those is S. Its ranges had odds of
 * skipping whose mean, over the skipped offsets, is a. So it behaves like one range in which L =
 * K/a offsets were read and were worth y = S/a. If e is y's deviation from what was to be expected,
 * the block adds a(a + 1)·e² to the variance.
 *
 * <p>Each range is estimated by itself, so a trend in a group's rate causes no error, and what was
 * to be expected is the rate in the neighbouring blocks. A <i>thin</i> series has too few blocks
 * for that, and takes the group's rate in the whole window.
 *
 * <p>After a stall, one block may have far higher odds than the rest, and its own residual is a
 * poor measure of its variance. So the variance is at least what the residuals of all the blocks
 * together imply.
 *
 * <p>A group's values of S are passed in an array of <i>slots</i>, one for each block. One thread
 * owns an instance.
 */
public final class BlockVarianceEstimator {

  /**
   * The ranges of one block that belong to a series.
   *
   * @param skipped K
   * @param weightedOdds the sum of each range's odds times the offsets that it skipped
   */
  public record Block(double skipped, double weightedOdds) {

    public static Block ofRange(long read, long skipped) {
      return new Block((double) skipped, (double) skipped * (double) skipped / (double) read);
    }

    double length() {
      return skipped * skipped / weightedOdds;
    }

    /** As {@link BlockVarianceEstimator#exposure}, if it is the sum of a series. */
    public double exposure() {
      return Math.max(LEAST_EXPOSURE, 1 / StrictMath.log1p(1 / (weightedOdds / skipped)));
    }

    public Block plus(Block other) {
      return new Block(skipped + other.skipped, weightedOdds + other.weightedOdds);
    }
  }

  private static final int FEW_BLOCKS = 8;

  /** How many blocks around a block give its local rate. */
  private static final int NEIGHBOURS = 6;

  /** An arm always allows for about one phantom, however little was skipped. */
  private static final double LEAST_EXPOSURE = 0.3;

  private final int firstSlot;
  private final int blocks;
  private final double skipped;
  private final double meanOdds;
  private final double exposure;
  private final double degreesOfFreedom;

  /** The same, with each block weighted by its share of the variance. */
  private final double weightedDegrees;

  /** Σa(a + 1)·L / ΣL, which turns the sum of the squared residuals into a variance. */
  private final double pooledWeight;

  // By block.
  private final double[] odds;
  private final double[] perOdds;
  private final double[] lengths;

  /** For each block, its length divided by the total length of its neighbours. */
  private final double[] ofNeighbours;

  /**
   * A residual varies more than its block does, since the neighbours' rate is noisy too. This
   * factor removes that extra variance.
   */
  private final double[] correction;

  /**
   * For each block, a factor that scales the random part of its residual down to that of a block of
   * the usual length.
   */
  private final double[] shortening;

  // By block: the replicate to which its residual adds, and with what factor.
  private final int[] replicateOf;
  private final double[] replicateFactors;

  /** Prefix sums of y over the blocks, for the group that is being estimated. */
  private final double[] worthBefore;

  /**
   * Takes a series of at least one block, in order of time.
   *
   * @param hashes of the blocks, the same in every shard
   * @param usualLength the {@link #meanLength} of the blocks in which a phantom could be
   */
  public BlockVarianceEstimator(
      List<Block> inOrder, long[] hashes, int firstSlot, double usualLength) {
    this.firstSlot = firstSlot;
    blocks = inOrder.size();
    Block all = inOrder.stream().reduce(Block::plus).orElseThrow();
    skipped = all.skipped();
    meanOdds = all.weightedOdds() / skipped;
    exposure = all.exposure();
    odds = inOrder.stream().mapToDouble(b -> b.weightedOdds() / b.skipped()).toArray();
    perOdds = Arrays.stream(odds).map(a -> 1 / a).toArray();
    replicateOf = Arrays.stream(hashes).mapToInt(Replicates::placeOf).toArray();
    replicateFactors = new double[blocks];
    Arrays.setAll(
        replicateFactors, i -> Replicates.signOf(hashes[i]) * Math.sqrt(odds[i] * (odds[i] + 1)));
    lengths = new double[blocks];
    worthBefore = new double[blocks + 1];
    double squares = 0;
    double squaredWeights = 0;
    for (int i = 0; i < blocks; i++) {
      lengths[i] = inOrder.get(i).length();
      double weight = odds[i] * (odds[i] + 1) * lengths[i];
      squaredWeights += weight * weight;
      squares += lengths[i] * lengths[i];
      worthBefore[i + 1] = worthBefore[i] + lengths[i];
    }
    double length = worthBefore[blocks];
    pooledWeight = skipped * (1 + meanOdds) / length;
    degreesOfFreedom = length * length / squares;
    weightedDegrees = pooledWeight * length * pooledWeight * length / squaredWeights;
    ofNeighbours = new double[blocks];
    Arrays.setAll(ofNeighbours, i -> isThin() ? 0 : lengths[i] / aroundBlock(i));
    correction = Arrays.stream(ofNeighbours).map(share -> 1 / Math.sqrt(1 + share)).toArray();
    shortening =
        Arrays.stream(lengths).map(own -> Math.sqrt(Math.min(1, usualLength / own))).toArray();
  }

  /** The mean of L over some blocks' skipped offsets. */
  public static double meanLength(List<Block> blocks) {
    return blocks.stream().mapToDouble(b -> b.skipped() * b.length()).sum()
        / blocks.stream().mapToDouble(Block::skipped).sum();
  }

  /** The sum of a block's neighbours. */
  private double aroundBlock(int block) {
    int from = Math.max(0, Math.min(blocks - 1 - NEIGHBOURS, block - NEIGHBOURS / 2));
    return (worthBefore[from + NEIGHBOURS + 1] - worthBefore[block + 1])
        + (worthBefore[block] - worthBefore[from]);
  }

  public int firstSlot() {
    return firstSlot;
  }

  /** One past its last slot. */
  public int endSlot() {
    return firstSlot + blocks;
  }

  /** The factor that scales a slot's residual to that of a block of the usual length. */
  public double shortening(int slot) {
    return shortening[slot - firstSlot];
  }

  /** What a slot's sampled ranges were worth, until {@link #extrapolate} has overwritten it. */
  public double sampled(double[] slots, int slot) {
    return slots[slot] * perOdds[slot - firstSlot];
  }

  public double skipped() {
    return skipped;
  }

  /**
   * The factor that turns a phantom's value into its reach: 1 / −ln(1 − q), if every range kept a
   * share q. The probability that c times this many blocks are all skipped is e^−c.
   */
  public double exposure() {
    return exposure;
  }

  public boolean isThin() {
    return blocks < FEW_BLOCKS;
  }

  /**
   * Adds a group's share of the skipped offsets, and leaves each block's residual in its slot.
   *
   * @param rate what the group is worth for each offset that was read where this series lies
   * @param offsetsRead how many offsets that rate rests on
   * @param largest its largest event
   */
  public void extrapolate(
      double[] slots, double rate, double offsetsRead, double largest, SkippedSumEstimate into) {
    double amount = 0;
    int seenIn = 0;
    for (int i = 0; i < blocks; i++) {
      seenIn += slots[firstSlot + i] > 0 ? 1 : 0;
      amount += slots[firstSlot + i];
      slots[firstSlot + i] *= perOdds[i];
      worthBefore[i + 1] = worthBefore[i] + slots[firstSlot + i];
    }
    double direct = 0;
    double squares = 0;
    double lowest = 0;
    double scaledSquares = 0;
    double notable = into.leastNotable(exposure);
    for (int i = 0; i < blocks; i++) {
      double worth = slots[firstSlot + i];
      double residual =
          isThin()
              ? fromRate(worth, lengths[i], rate, offsetsRead)
              : correction[i] * (worth - aroundBlock(i) * ofNeighbours[i]);
      slots[firstSlot + i] = residual;
      squares += residual * residual;
      direct += odds[i] * (odds[i] + 1) * residual * residual;
      // Random variation grows with a block's length, so it is scaled. A single event could be in a
      // block of any length, so it is not.
      double scaled = shortening[i] * residual;
      scaledSquares += scaled * scaled;
      if (scaled < lowest) {
        lowest = scaled;
      }
      if (residual > notable) {
        into.addBlock(worth, Math.max(scaled, Math.min(residual, largest)), odds[i], exposure);
        notable = into.leastNotable(exposure);
      }
    }
    into.addSampled(worthBefore[blocks], seenIn, blocks);
    into.addLowest(-lowest, exposure);
    double variance = Math.max(direct, pooledWeight * squares);
    if (isThin()) {
      into.addThin(amount, variance, degreesOfFreedom);
      into.addCountingNoise(Math.max(amount, rate * skipped) * (1 + meanOdds), 0);
    } else {
      into.add(amount, variance, Math.max(1, degreesOfFreedom - 1));
      into.addResiduals(variance, scaledSquares / blocks, weightedDegrees);
      into.addCountingNoise(amount * (1 + meanOdds), amount * amount / skipped * (1 + meanOdds));
    }
  }

  /**
   * The residual of a block from the group's rate in the whole window. If the block is nearly all
   * that was read, there is nothing to compare it with, so its whole value counts as residual.
   */
  private static double fromRate(double worth, double length, double rate, double offsetsRead) {
    double others = 1 - length / offsetsRead;
    return others < 1.0 / FEW_BLOCKS ? worth : (worth - rate * length) / Math.sqrt(others);
  }

  /** Adds the residuals that an extrapolation left to its {@link Replicates}. */
  public void replicate(double[] slots, double[] replicates) {
    for (int i = 0; i < blocks; i++) {
      replicates[replicateOf[i]] += replicateFactors[i] * slots[firstSlot + i];
    }
  }

  /** The covariance of two extrapolations, from the residuals that they left. */
  public double covariance(double[] some, double[] others) {
    double sum = 0;
    for (int i = 0; i < blocks; i++) {
      sum += odds[i] * (odds[i] + 1) * some[firstSlot + i] * others[firstSlot + i];
    }
    return sum;
  }
}
