package dev.weir.core.estimate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What groups of about the same size say of each other's skipped blocks, for one sum in one window.
 *
 * <p>A group's own sample cannot show an outlier that was skipped. But each outlier that some group
 * did see stands for 1/q − 1 that others did not, which is the argument of Good and Turing. So each
 * pool of groups gets a floor under its phantom allowance: the least at which the outliers that
 * would break it are expected in only a small share of the pool.
 */
public final class Peers {

  /** The share of the stated miss rate that unseen outliers may take. */
  private static final double SHARE_OF_MISSES = 0.4;

  /** Sizes are classed by powers of 4, and a pool is a class with its two neighbours. */
  private static final int CLASS_BITS = 2;

  private static final double STEP = Math.sqrt(2);

  /** New groups are kept apart, since they are often brief and so more clumped than the rest. */
  private record SizeClass(int number, boolean isNew) {}

  private record Outlier(double residual, double allowance, double standsFor) {}

  /** The groups of one class. */
  private static final class Members {
    /** For each, the allowance that it would have without its highest block. */
    final List<Double> allowances = new ArrayList<>();

    final List<Outlier> outliers = new ArrayList<>();
  }

  private record Floor(double allowance, double largestOutlier) {}

  private final Confidence confidence;
  private final double allowedShare;
  private final Map<SizeClass, Members> classes = new HashMap<>();
  private final Map<SizeClass, Floor> floors = new HashMap<>();

  public Peers(double statedConfidence) {
    confidence = Confidence.stated(statedConfidence);
    allowedShare = SHARE_OF_MISSES * (1 - statedConfidence);
  }

  /**
   * Adds a group. Call for all groups before asking for any floor.
   *
   * @param remembered its largest residual in earlier windows
   */
  public void add(Extrapolation group, double estimate, boolean isNew, double remembered) {
    if (group.reachOf(1) == 0) {
      return;
    }
    Members members = classes.computeIfAbsent(classOf(group, estimate, isNew), c -> new Members());
    members.allowances.add(allowance(group, group.highestOfTheRest(remembered)));
    if (group.hasOutlier(remembered)) {
      members.outliers.add(
          new Outlier(
              group.highest(), allowance(group, group.highest()), group.highestStandsFor()));
    }
  }

  /** The reach that a group must allow for, because of what its peers saw. */
  public double reach(Extrapolation group, double estimate, boolean isNew) {
    Floor floor = floors.computeIfAbsent(classOf(group, estimate, isNew), this::floor);
    return Math.min(
        floor.allowance() / confidence.phantoms(), group.reachOf(floor.largestOutlier()));
  }

  private double allowance(Extrapolation group, double residual) {
    return confidence.phantoms() * group.reachOf(residual);
  }

  /** Without the highest block, so that a group's class does not depend on its having seen one. */
  private static SizeClass classOf(Extrapolation group, double estimate, boolean isNew) {
    double size = estimate - group.highest() * (1 + group.highestStandsFor());
    return new SizeClass(Math.getExponent(Math.max(1, size)) / CLASS_BITS, isNew);
  }

  private Floor floor(SizeClass centre) {
    Members pool = new Members();
    for (int number = centre.number() - 1; number <= centre.number() + 1; number++) {
      Members members = classes.getOrDefault(new SizeClass(number, centre.isNew()), new Members());
      pool.allowances.addAll(members.allowances);
      pool.outliers.addAll(members.outliers);
    }
    if (pool.outliers.isEmpty()) {
      return new Floor(0, 0);
    }
    double[] allowances = pool.allowances.stream().mapToDouble(a -> a).sorted().toArray();
    double floor = 1;
    for (int raised = 0; ; floor *= STEP) {
      while (raised < allowances.length && allowances[raised] <= floor) {
        raised++;
      }
      if (expectedBreaks(pool.outliers, floor) <= allowedShare * raised) {
        double largest = pool.outliers.stream().mapToDouble(Outlier::residual).max().orElseThrow();
        return new Floor(floor, largest);
      }
    }
  }

  /** By Markov's inequality, since several small outliers together can break a floor too. */
  private static double expectedBreaks(List<Outlier> outliers, double floor) {
    double breaks = 0;
    for (Outlier outlier : outliers) {
      if (outlier.allowance() > floor) {
        breaks += outlier.standsFor() * Math.min(1, outlier.residual() / floor);
      }
    }
    return breaks;
  }
}
