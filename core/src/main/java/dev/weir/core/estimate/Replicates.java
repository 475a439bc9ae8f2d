package dev.weir.core.estimate;

/**
 * A sketch of where a row's error comes from, by which a total can tell whether its groups err
 * together.
 *
 * <p>Each block's residual is added, with a random sign, to one of 16 <i>replicates</i>. Both are
 * chosen by a hash of the block, so every group and shard chooses alike. Replicates therefore add
 * over any groups and windows, and the sum of their squares estimates the variance of that total,
 * covariances included. This is the sketch of Alon, Matias and Szegedy (1996).
 *
 * <p>A row's standard error gives their length, so it states only their direction: a number of 16
 * decimal digits, each of which is 4 more than a replicate. A double holds it exactly.
 */
public final class Replicates {

  public static final int COUNT = 16;

  /** What a total keeps for a measure: the replicates' sums, and then that of the squared arms. */
  public static final int WIDTH = COUNT + 1;

  private static final int ZERO_DIGIT = 4;
  private static final int BASE = 10;

  private Replicates() {}

  /** The replicate to which a block adds. */
  static int placeOf(long blockHash) {
    return Math.floorMod(blockHash, COUNT);
  }

  static int signOf(long blockHash) {
    return blockHash < 0 ? -1 : 1;
  }

  /** The number that a row states. */
  public static double pack(double[] replicates) {
    double largest = Double.MIN_NORMAL;
    for (double each : replicates) {
      largest = Math.max(largest, Math.abs(each));
    }
    long digits = 0;
    for (double each : replicates) {
      digits = BASE * digits + ZERO_DIGIT + Math.round(ZERO_DIGIT * each / largest);
    }
    return (double) digits;
  }

  public static double[] zero(int measures) {
    return new double[WIDTH * measures];
  }

  /**
   * Adds a row's replicates to a total's.
   *
   * @param arm the arm that its standard error alone would give
   */
  public static void add(double[] sums, int measure, double packed, double arm) {
    long squares = 0;
    long digits = (long) packed;
    for (int i = 0; i < COUNT; i++, digits /= BASE) {
      squares += (digits % BASE - ZERO_DIGIT) * (digits % BASE - ZERO_DIGIT);
    }
    digits = (long) packed;
    double scale = arm / Math.sqrt((double) Math.max(1, squares));
    for (int i = 0; i < COUNT; i++, digits /= BASE) {
      sums[WIDTH * measure + i] += scale * (double) (digits % BASE - ZERO_DIGIT);
    }
    sums[WIDTH * measure + COUNT] += arm * arm;
  }

  /** The squared arm of a total, as its replicates show it. */
  static double shown(double[] sums, int measure) {
    double squares = 0;
    for (int i = WIDTH * measure; i < WIDTH * measure + COUNT; i++) {
      squares += sums[i] * sums[i];
    }
    return squares;
  }

  /** What that would be if its rows' errors were independent. */
  static double ifIndependent(double[] sums, int measure) {
    return sums[WIDTH * measure + COUNT];
  }
}
