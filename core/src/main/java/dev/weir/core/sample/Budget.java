package dev.weir.core.sample;

/**
 * How much a reader may do with the next offsets. This is the only input to sampling that depends
 * on timing, and it is recorded against offsets.
 *
 * @param blockKeep the probability of reading a range of offsets
 * @param effort up to 1, the share of its planned capacity that a reservoir gets, where 1 meets the
 *     target; or infinity, to decode everything
 * @param rangeOffsets the length of the ranges that are drawn. If it is 0, each block is a range,
 *     and must be fetched before it can be shed.
 */
public record Budget(double blockKeep, double effort, int rangeOffsets) {

  public static final Budget EXACT = new Budget(1, Double.POSITIVE_INFINITY);
  public static final Budget ON_TARGET = new Budget(1, 1);

  /** More ranges would narrow a bound by under a tenth, and each costs a request and a batch. */
  private static final int RANGES_READ = 40;

  /** With fewer than this, a partition's sample says little about its own variance. */
  private static final int FEWEST_RANGES_READ = 6;

  private static final int SHORTEST_RANGE = 128;
  private static final int LONGEST_RANGE = 20_000;

  public Budget {
    if (!(blockKeep > 0 && blockKeep <= 1 && effort > 0 && rangeOffsets >= 0)) {
      throw new IllegalArgumentException("A keep probability must be above 0 and at most 1");
    }
  }

  public Budget(double blockKeep, double effort) {
    this(blockKeep, effort, 0);
  }

  public boolean decodesAll() {
    return effort == Double.POSITIVE_INFINITY;
  }

  /** The same budget with ranges of which one is read in every {@code strideOffsets}. */
  public Budget inRangesEvery(double strideOffsets) {
    double read = Math.max(blockKeep * strideOffsets, SHORTEST_RANGE);
    return read >= strideOffsets
        ? new Budget(1, effort)
        : new Budget(read / strideOffsets, effort, (int) Math.min(LONGEST_RANGE, read));
  }

  /**
   * The same budget with ranges that suit a stretch of the log, such as one partition's window. The
   * keep probability is raised if too few would be read.
   *
   * @param blockOffsets the usual length of a block. All of one must be fetched and much of it
   *     decompressed for the sake of any part, so ranges are no shorter unless they would be few.
   */
  public Budget inRangesFor(double offsets, double blockOffsets) {
    double read = Math.max(blockKeep * offsets, FEWEST_RANGES_READ * SHORTEST_RANGE);
    if (blockKeep == 1 || read >= offsets) {
      return new Budget(1, effort);
    }
    double length =
        Math.max(read / RANGES_READ, Math.min(2 * blockOffsets, read / FEWEST_RANGES_READ));
    return new Budget(
        Math.max(blockKeep, read / offsets),
        effort,
        (int) Math.max(SHORTEST_RANGE, Math.min(LONGEST_RANGE, length)));
  }
}
