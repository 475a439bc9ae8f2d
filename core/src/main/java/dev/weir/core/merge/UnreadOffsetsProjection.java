package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.sample.BreakdownRowReservoir;
import dev.weir.core.sample.Partial;
import dev.weir.core.wire.WireReader;
import java.util.Comparator;
import java.util.List;

/**
 * What strata were worth in the last partial of each partition. Unread offsets mostly come at a
 * window's end, so this is the nearest that anything was seen to them.
 *
 * <p>It reads those partials a second time, which spares a window without unread offsets the cost
 * of keeping their sums apart.
 */
final class UnreadOffsetsProjection {

  /**
   * A short partial says little about a much longer stretch, so it is extrapolated to at most twice
   * its own offsets.
   */
  private static final double MOST_STRETCH = 2;

  /** A surge in the last moments is allowed to be this many times the last partials' rate. */
  private static final double STEEPEST_SURGE = 10;

  /** The median of a chi-squared variable with one degree of freedom. Each more adds about 1. */
  private static final double MEDIAN_SQUARE = 0.455;

  /** Chance and drift can raise the dispersion this far without any runs. */
  private static final double DISPERSION_WITHOUT_RUNS = 2;

  private final StratumSums cell;
  private final WindowSums sums;
  private final OffsetCoverage coverage;
  private final int terms;

  // By stratum, and then by term.
  private final double[] worths;
  private final double[] projected;

  /**
   * By stratum: the sum, over the last partials, of its events squared divided by the partial's
   * offsets.
   */
  private final double[] squares;

  private final int partials;
  private final double offsets;
  private final double laggingShare;

  UnreadOffsetsProjection(CompiledJob compiled, WindowSums sums) {
    cell =
        new StratumSums(
            compiled, StratumToGroupCache.overflow(), -1, BreakdownRowReservoir.Capacity.LEAST);
    this.sums = sums;
    coverage = sums.coverage();
    terms = compiled.terms().size();
    worths = new double[sums.strata().size() * terms];
    projected = new double[worths.length];
    squares = new double[sums.strata().size()];
    double[] unreadAfter = new double[sums.partials().size()];
    boolean[] isLast = new boolean[unreadAfter.length];
    double lagging = 0;
    double finished = 0;
    for (int p = 0; p < coverage.partitions(); p++) {
      if (coverage.lastPlace(p) >= 0) {
        isLast[coverage.lastPlace(p)] = true;
        unreadAfter[coverage.lastPlace(p)] += (double) coverage.unread(p);
      }
      lagging += coverage.unread(p) > 0 ? (double) (coverage.covered(p) + coverage.unread(p)) : 0;
      finished += coverage.unread(p) > 0 ? 0 : (double) coverage.covered(p);
    }
    laggingShare = finished == 0 ? 0 : lagging / finished;
    double all = 0;
    int count = 0;
    for (int place = 0; place < isLast.length; place++) {
      if (isLast[place]) {
        all += (double) sums.partials().get(place).header().offsets();
        add(place, unreadAfter[place]);
        count++;
      }
    }
    offsets = all;
    partials = count;
  }

  private void add(int place, double unreadAfter) {
    Partial partial = sums.partials().get(place);
    double length = (double) partial.header().offsets();
    double stretch = unreadAfter / length;
    WireReader in = partial.sums();
    for (int i = 0; i < partial.strata(); i++) {
      StratumSums whole = sums.find(in);
      cell.clear();
      cell.add(in, partial, place);
      if (whole != null) {
        int home = sums.homes().of(whole);
        double times =
            Math.min(
                MOST_STRETCH,
                home == KeyPartitioningDetector.NONE ? stretch : stretch(home, place));
        squares[whole.number()] += cell.estimatedEvents() * cell.estimatedEvents() / length;
        boolean counts = home == KeyPartitioningDetector.NONE || coverage.lastPlace(home) == place;
        for (int term = 0; counts && term < terms; term++) {
          worths[whole.number() * terms + term] += cell.estimatedWorth(term);
          projected[whole.number() * terms + term] += times * cell.estimatedWorth(term);
        }
      }
    }
  }

  private double stretch(int partition, int place) {
    return coverage.lastPlace(partition) == place
        ? (double) coverage.unread(partition) / (double) coverage.lastLength(partition)
        : 0;
  }

  /** What the unread offsets are worth at the rate of the partials that they follow. */
  double projected(StratumSums stratum, int term) {
    return projected[stratum.number() * terms + term];
  }

  /**
   * The most that a spread stratum could have in the unread offsets after a sudden surge. It
   * assumes that all of the last partials' excess over the earlier rate came in the window's last
   * moments, and to every partition alike.
   */
  double surge(StratumSums stratum, int term) {
    double last = worths[stratum.number() * terms + term];
    double earlierOffsets = (double) coverage.covered() - offsets;
    double usual =
        earlierOffsets <= 0
            ? last
            : (stratum.estimatedWorth(term) - last) * offsets / earlierOffsets;
    double steepest = STEEPEST_SURGE * last * (double) coverage.unread() / Math.max(1, offsets);
    return Math.min(steepest, laggingShare * Math.max(0, last - usual));
  }

  /**
   * Estimates how many events of a source arrive together, from how unevenly the median group's
   * events are divided between partials.
   */
  double runLength(List<GroupSums> groups, int source) {
    double[] dispersions =
        groups.stream()
            .flatMap(
                group ->
                    group.strata().stream()
                        .filter(stratum -> group.addsTo(stratum, source))
                        .max(Comparator.comparingDouble(StratumSums::events))
                        .stream())
            .mapToDouble(this::dispersion)
            .filter(Double::isFinite)
            .sorted()
            .toArray();
    return dispersions.length == 0
        ? 1
        : Math.max(1, dispersions[dispersions.length / 2] / DISPERSION_WITHOUT_RUNS);
  }

  /**
   * The index of dispersion of a stratum's counts; not finite if it cannot be estimated. It
   * compares readers where possible, since a trend over time affects all readers alike.
   */
  private double dispersion(StratumSums stratum) {
    int home = sums.homes().of(stratum);
    double last = worths[stratum.number() * terms];
    double scale = stratum.estimatedEvents() / stratum.events();
    if (home == KeyPartitioningDetector.NONE && partials > 1) {
      double chiSquared = squares[stratum.number()] * offsets / last - last;
      return chiSquared / (partials - 2 + MEDIAN_SQUARE) / scale;
    }
    double share =
        home == KeyPartitioningDetector.NONE
            ? offsets / (double) coverage.covered()
            : (double) coverage.lastLength(home) / (double) coverage.covered(home);
    double deviation = last - share * stratum.estimatedEvents();
    double variance = stratum.estimatedEvents() * share * (1 - share) * scale;
    return deviation * deviation / variance / MEDIAN_SQUARE;
  }
}
