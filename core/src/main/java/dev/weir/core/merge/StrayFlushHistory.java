package dev.weir.core.merge;

/**
 * The strays that have lately made many strata seem spread. They may be steady, or one flush of a
 * second producer, and a partial does not say which. Steady ones show in any sample and need no
 * allowance. So these are allowed for only in a window that skips, and whose sample lacks them.
 *
 * @param strata the share of strata that had no home; 0 until that has been seen twice, since
 *     adding partitions moves many strata once
 * @param share of a window's events
 * @param run how many of one stratum came together
 * @param chance that every window since the last sighting would have missed them, if they still
 *     come
 */
record StrayFlushHistory(float strata, float share, float run, float chance) {

  static final StrayFlushHistory NONE = new StrayFlushHistory(0, 0, 0, 0);

  /** Fewer strata than this share are a few campaigns that are sent round all partitions. */
  private static final double MANY_STRATA = 0.25;

  /** With more strays than this share of all events, keys are plainly spread. */
  private static final double PLAINLY_SPREAD = 2 / 3.0;

  /** With fewer than this, they are hashed even in a window that seems spread. */
  private static final double PLAINLY_HASHED = 1 / 3.0;

  /**
   * A sample lacks strays if it shows them in under this share of the strata that had no home. They
   * need not be homeless again, since steady strays make a stratum seem so only now and then.
   */
  private static final double NEARLY_ALL = 0.8;

  /** A flush need not come in every window, so even one that is read in full may lack it. */
  private static final double LEAST_CHANCE_OF_NONE = 0.6;

  /** With less of a chance, the strays have stopped. */
  private static final double UNLIKELY = 0.01;

  /** The history with one more window. */
  StrayFlushHistory after(WindowSums sums) {
    KeyPartitioningDetector homes = sums.homes();
    if (showsIn(sums)) {
      return new StrayFlushHistory(
          chance > 0 ? highest(homes.homelessShare(), strata) : 0,
          highest(homes.shareOfAllStrays(), share),
          highest(homes.runOfAllStrays(), run),
          1);
    }
    double skipped = sums.skipsAny() ? 1 - sums.unopened().leastKeep() : 0;
    double ofNone = sums.coverage().gaps() > 0 ? 1 : Math.max(LEAST_CHANCE_OF_NONE, skipped);
    return chance * ofNone < UNLIKELY
        ? NONE
        : new StrayFlushHistory(strata, share, run, (float) (chance * ofNone));
  }

  private static float highest(double now, float before) {
    return (float) Math.max(now, RareEventHistory.SHARE_KEPT * before);
  }

  /** Whether a window has such strays. Those in its own share of strays are learned from that. */
  static boolean showsIn(WindowSums sums) {
    KeyPartitioningDetector homes = sums.homes();
    return homes.homelessShare() > MANY_STRATA
        && homes.shareOfAllStrays() > homes.strayShare()
        && homes.shareOfAllStrays() < PLAINLY_SPREAD;
  }

  /** Whether a window's skipped offsets may hide them. */
  boolean isMissedBy(WindowSums sums) {
    return sums.homes().strayingShare() < NEARLY_ALL * strata
        && (sums.homes().areKeysHashed() || share < PLAINLY_HASHED);
  }
}
