package dev.weir.core.read;

import static java.util.Comparator.comparingDouble;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a reader's speed among partitions with hashed keys, when it cannot read them all.
 *
 * <p>Every partition gets a floor. Then the ordinary ones, which hold most of the groups, are
 * raised together until they are read in full. A heavy one is read in full too if that leaves as
 * much again for the others, and those share the rest equally. Were the rest given to one, every
 * change of speed would fall on that one's keep probability, and variance follows the lowest. See
 * {@code journal/decisions/a-small-node-in-a-burst.md}.
 */
final class HashedKeyShares {

  /** The floor, as a share of the mean keep probability. */
  private static final double FLOOR_OF_MEAN_KEEP = 1 / 3.0;

  /** An ordinary partition needs at most this many times what the median one does. */
  private static final double ORDINARY_OF_MEDIAN = 2;

  /** The floor leaves the ordinary partitions this many times their need, if it can. */
  private static final double ORDINARY_MARGIN = 1.1;

  /**
   * A partition that has begun to skip counts as this much heavier, so that two of about the same
   * rate do not swap places and both end up sampled.
   */
  private static final double WEIGHT_IF_SKIPPING = 1.2;

  private HashedKeyShares() {}

  /**
   * Gives each partition's speed, which equals its need if it is to be read in full.
   *
   * @param needs the speed at which each would be read in full, in the unit of the reader's
   */
  static double[] of(double[] needs, boolean[] isSkipping, double speed) {
    List<Integer> lightestFirst =
        IntStream.range(0, needs.length)
            .boxed()
            .sorted(comparingDouble(i -> needs[i] * (isSkipping[i] ? WEIGHT_IF_SKIPPING : 1)))
            .toList();
    double ordinaryUpTo = ORDINARY_OF_MEDIAN * needs[lightestFirst.get(needs.length / 2)];
    double allNeed = Arrays.stream(needs).sum();
    double ordinaryNeed = 0;
    int ordinaryLeft = 0;
    for (double need : needs) {
      ordinaryNeed += need <= ordinaryUpTo ? need : 0;
      ordinaryLeft += need <= ordinaryUpTo ? 1 : 0;
    }
    double floorKeep = floorKeep(allNeed, ordinaryNeed, speed);
    double spare = speed - floorKeep * allNeed;
    double[] speeds = new double[needs.length];
    int left = needs.length;
    for (int i : lightestFirst) {
      double wanted = needs[i] * (1 - floorKeep);
      double equalShare = spare / (ordinaryLeft > 0 ? ordinaryLeft : left);
      boolean fitsWell = ordinaryLeft == 0 && !isSkipping[i] && wanted <= spare / 2;
      boolean isWhole = fitsWell || wanted <= equalShare;
      speeds[i] = isWhole ? needs[i] : needs[i] * floorKeep + equalShare;
      spare -= isWhole ? wanted : equalShare;
      ordinaryLeft -= needs[i] <= ordinaryUpTo ? 1 : 0;
      left--;
    }
    return speeds;
  }

  /**
   * The floor gives way, by up to half, where that lets the ordinary partitions be read in full.
   * One slow second would otherwise cost most groups their exact counts. It returns gradually as
   * that goes out of reach.
   */
  private static double floorKeep(double allNeed, double ordinaryNeed, double speed) {
    double usual = FLOOR_OF_MEAN_KEEP * speed / allNeed;
    if (allNeed <= ordinaryNeed) {
      return usual;
    }
    double affordable = (speed - ORDINARY_MARGIN * ordinaryNeed) / (allNeed - ordinaryNeed);
    return Math.min(usual, usual / 2 + Math.abs(affordable - usual / 2));
  }
}
