package dev.weir.core.estimate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An allowance for outliers that a group may have in its skipped blocks, judged from the outliers
 * that groups of about its size did show. It is for one sum in one window.
 *
 * <p>A group's own sample cannot show an outlier that was skipped. But each outlier that some group
 * did see stands for 1/q − 1 that others did not, which is the Good-Turing argument (Good, 1953).
 * So each pool of groups gets a floor under its phantom allowance: the least that would cover
 * nearly all of them, if those unseen outliers were dealt out at random.
 */
public final class PeerOutlierAllowance {

  /** The share of the stated miss rate that unseen outliers may take. */
  private static final double SHARE_OF_MISSES = 0.3;

  /** Sizes are classed by powers of 4, and a pool is a class with its two neighbours. */
  private static final int CLASS_BITS = 2;

  private static final double STEP = Math.sqrt(2);

  /** Enough for any double, with an empty class at each end. */
  private static final int CLASSES = (Double.MAX_EXPONENT + 1) / CLASS_BITS + 3;

  private record Outlier(double residual, double allowance, double standsFor) {}

  /** The groups of one class. */
  private static final class Members {
    /** For each, the allowance that it would have without its highest block. */
    final DoubleList allowances = new DoubleList();

    final List<Outlier> outliers = new ArrayList<>();
  }

  private record Floor(double allowance, double largestOutlier) {}

  private final ConfidenceConstants confidence;
  private final double allowedShare;

  /**
   * Outliers are taken to be this much more common than they seem, since some groups have more than
   * others. It is 2 at 95%, and about 4 at 99%.
   */
  private final double unevenness;

  // By class, and null until needed. New groups have classes of their own, after the others, since
  // they are often brief and so more clumped than the rest.
  private final Members[] classes = new Members[2 * CLASSES];
  private final Floor[] floors = new Floor[2 * CLASSES];

  public PeerOutlierAllowance(double statedConfidence) {
    confidence = ConfidenceConstants.stated(statedConfidence);
    allowedShare = SHARE_OF_MISSES * (1 - statedConfidence);
    unevenness = confidence.phantoms() * confidence.phantoms() / 6;
  }

  /**
   * Adds a group. Call for all groups before asking for any floor.
   *
   * @param remembered its largest residual in earlier windows
   */
  public void add(SkippedSumEstimate group, double estimate, boolean isNew, double remembered) {
    if (group.exposure() == 0) {
      return;
    }
    Members members = members(classOf(group, estimate, isNew));
    members.allowances.add(allowance(group, group.highestOfTheRest(remembered)));
    if (group.hasOutlier(remembered)) {
      members.outliers.add(
          new Outlier(
              group.highest(), allowance(group, group.highest()), group.highestStandsFor()));
    }
  }

  /** The reach that a group must allow for, because of what its peers saw. */
  public double reach(SkippedSumEstimate group, double estimate, boolean isNew) {
    int sizeClass = classOf(group, estimate, isNew);
    if (floors[sizeClass] == null) {
      floors[sizeClass] = floor(sizeClass);
    }
    Floor floor = floors[sizeClass];
    return Math.min(
        floor.allowance() / confidence.phantoms(), group.exposure() * floor.largestOutlier());
  }

  private double allowance(SkippedSumEstimate group, double residual) {
    return confidence.phantoms() * group.exposure() * residual;
  }

  /**
   * A group's size class. Its highest block is left out, so that seeing an outlier cannot change
   * its class.
   */
  private static int classOf(SkippedSumEstimate group, double estimate, boolean isNew) {
    double size = estimate - group.highestAmount();
    return (isNew ? CLASSES : 0) + 1 + Math.getExponent(Math.max(1, size)) / CLASS_BITS;
  }

  private Members members(int sizeClass) {
    if (classes[sizeClass] == null) {
      classes[sizeClass] = new Members();
    }
    return classes[sizeClass];
  }

  private Floor floor(int centre) {
    Members pool = new Members();
    for (int sizeClass = centre - 1; sizeClass <= centre + 1; sizeClass++) {
      pool.allowances.addAll(members(sizeClass).allowances);
      pool.outliers.addAll(members(sizeClass).outliers);
    }
    if (pool.outliers.isEmpty()) {
      return new Floor(0, 0);
    }
    pool.outliers.sort(Comparator.comparingDouble(Outlier::residual).reversed());
    double[] allowances = pool.allowances.sorted();
    double floor = allowances[0];
    for (int raised = 0; ; floor *= STEP) {
      while (raised < allowances.length && allowances[raised] <= floor) {
        raised++;
      }
      if (needed(pool.outliers, floor, raised) <= floor) {
        return new Floor(floor, pool.outliers.get(0).residual());
      }
    }
  }

  /**
   * The allowance that the groups which rely on a floor need for outliers above it. It is the mean
   * and spread of a compound Poisson sum, plus one outlier as large as all but the rarest. The
   * rarest are the misses that the confidence permits, so each counts as no more than the floor.
   *
   * @param outliers the largest first
   */
  private double needed(List<Outlier> outliers, double floor, int groups) {
    double larger = 0;
    double single = 0;
    double mean = 0;
    double variance = 0;
    for (Outlier outlier : outliers) {
      if (outlier.allowance() > floor) {
        double perGroup = outlier.standsFor() / Math.max(1, groups);
        larger += perGroup;
        single = single == 0 && larger > allowedShare ? outlier.residual() : single;
        double size = single == 0 ? Math.min(outlier.residual(), floor) : outlier.residual();
        mean += unevenness * perGroup * size;
        variance += unevenness * perGroup * size * size;
      }
    }
    return mean + Math.sqrt(confidence.z() * confidence.z() * variance + single * single);
  }
}
