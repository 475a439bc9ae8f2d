package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.CompiledJob;
import java.util.List;

/**
 * Widens one query's bounds for the offsets that a window left unread.
 *
 * <p>Those were cut off by time and not by a draw, so no probability covers them. They are imputed,
 * as a survey imputes non-response. An estimate gains what they are expected to be worth. The lower
 * end of a bound gains nothing. The upper end gains several times the highest of the plausible
 * expectations, and a few phantom events besides. {@code docs/bounds.md} has the formulas.
 */
public final class UnreadInputBounds {

  /** What unread offsets add to one sum of one group: as expected, and at the most. */
  private record Allowance(double expected, double most) {}

  /** How many times their expected worth unread offsets are allowed to have. */
  private static final double MULTIPLE = 3;

  /** A group with fewer events may not have shown how large its events can be. */
  private static final int FEW_EVENTS = 30;

  /** Keeps a bound outside the target in spite of rounding. */
  private static final double JUST_OVER = 1.01;

  private final CompiledJob.Output output;
  private final WindowSums sums;
  private final OffsetCoverage coverage;
  private final UnreadOffsetsProjection last;
  private final double phantoms;

  private final double leastArm;

  /** Unread offsets for each one that was read: in all partitions, and in the worst one. */
  private final double exposure;

  private final double worstExposure;

  // By source.
  private final double[] worstCases;
  private final double[] typicalLargest;
  private final double[] typicalEvent;
  private final double[] runs;
  private final int[] mostStrata;
  private final LargeEventAllowance[] tails;

  /** By source and group. */
  private final Allowance[][] allowances;

  UnreadInputBounds(
      CompiledJob compiled, CompiledJob.Output output, WindowSums sums, GroupHistory history) {
    this.output = output;
    this.sums = sums;
    coverage = sums.coverage();
    last = sums.lastPartials();
    phantoms = ConfidenceConstants.stated(output.query().confidence()).phantoms();
    leastArm = leastArm(output.query().target());
    double pastRead = sums.past().offsetsRead().stream().mapToDouble(read -> read).sum();
    exposure = (double) coverage.unread() / ((double) coverage.read() + pastRead + 1);
    double worst = 0;
    for (int partition = 0; partition < coverage.partitions(); partition++) {
      worst = Math.max(worst, exposure(partition));
    }
    worstExposure = sums.homes().areKeysHashed() || sums.past().areKeysHashed() ? worst : exposure;
    int sources = output.sources().size();
    worstCases = new double[sources];
    typicalLargest = new double[sources];
    typicalEvent = new double[sources];
    runs = new double[sources];
    mostStrata = new int[sources];
    tails = new LargeEventAllowance[sources];
    List<GroupSums> groups = sums.groups(output);
    allowances = new Allowance[sources][groups.size()];
    for (int source = 0; source < sources; source++) {
      double cap = compiled.cap(output.sources().get(source).channel());
      worstCases[source] = (double) coverage.unread() * cap;
      tails[source] = new LargeEventAllowance(history, source, output.query().confidence());
      survey(groups, source, cap);
      runs[source] = last.runLength(groups, source);
      for (GroupSums group : groups) {
        allowances[source][group.number()] = allowance(group, source);
      }
    }
  }

  /**
   * The smallest upper arm, relative to the estimate, that puts the lower arm of a ratio outside
   * the target.
   */
  public static double leastArm(double target) {
    return JUST_OVER * target / Math.max(1 - target, 1 / MULTIPLE);
  }

  private double exposure(int partition) {
    long read = coverage.read(partition) + sums.past().offsetsRead(partition);
    return (double) coverage.unread(partition) / (double) (read + 1);
  }

  /** Finds what the events of all groups are like. If none was seen, each may be at the cap. */
  private void survey(List<GroupSums> groups, int source, double cap) {
    double largest = 0;
    int seen = 0;
    double value = 0;
    double events = 0;
    for (GroupSums group : groups) {
      double own = largest(group, source);
      largest += own;
      seen += own > 0 ? 1 : 0;
      value += group.estimator(source).scannedEstimate();
      events += group.events(source);
      mostStrata[source] = Math.max(mostStrata[source], group.strataIn(source));
    }
    typicalLargest[source] = seen == 0 ? cap : largest / seen;
    typicalEvent[source] = value == 0 ? typicalLargest[source] : value / events;
  }

  private double largest(GroupSums group, int source) {
    double largest = group.estimator(source).largest();
    for (StratumSums stratum : group.strata()) {
      PastStratumRates.Rate past = sums.pastRate(stratum);
      if (past != null && group.addsTo(stratum, source)) {
        largest = Math.max(largest, past.largest().get(termOf(source)));
      }
    }
    return largest;
  }

  private int termOf(int source) {
    return output.sources().get(source).term();
  }

  private Allowance allowance(GroupSums group, int source) {
    double expected = 0;
    double most = 0;
    // A stratum that was never seen could be in any partition.
    double exposed = group.strataIn(source) < Math.max(1, mostStrata[source]) ? worstExposure : 0;
    for (StratumSums stratum : group.strata()) {
      if (group.addsTo(stratum, source)) {
        PastStratumRates.Rate past = sums.pastRate(stratum);
        int home = past != null ? past.home() : sums.homes().of(stratum);
        Allowance its = ofStratum(stratum, termOf(source), home, past);
        expected += its.expected();
        most += its.most();
        boolean staysHome = home != KeyPartitioningDetector.NONE && sums.homes().areKeysHashed();
        exposed = Math.max(exposed, home == KeyPartitioningDetector.NONE ? 0 : exposure(home));
        exposed = Math.max(exposed, staysHome ? 0 : exposure);
      }
    }
    double events = group.events(source);
    double largest = largest(group, source);
    double mean = events == 0 ? 0 : group.estimator(source).scannedEstimate() / events;
    if (events < FEW_EVENTS || largest == 0) {
      largest = Math.max(largest, typicalLargest[source]);
      mean = Math.max(mean, typicalEvent[source]);
    }
    double phantom =
        exposed == 0 ? 0 : Math.max(1, exposed) * Math.max(largest, runs[source] * mean);
    // Source 0 counts the group's events, and is worked out first.
    double ofTail =
        exposed == 0 || source == 0
            ? 0
            : tails[source].of(
                group, group.estimate(0), allowances[0][group.number()].expected() + exposed);
    return new Allowance(expected, most + Math.max(phantoms * phantom, ofTail));
  }

  private Allowance ofStratum(StratumSums stratum, int term, int home, PastStratumRates.Rate past) {
    double worth = stratum.estimatedWorth(term);
    double ifSpread = worth * (double) coverage.unread() / (double) Math.max(1, coverage.covered());
    double unread =
        (double) (home == KeyPartitioningDetector.NONE ? coverage.unread() : coverage.unread(home));
    double covered =
        (double)
            (home == KeyPartitioningDetector.NONE ? coverage.covered() : coverage.covered(home));
    double strayShare =
        home == KeyPartitioningDetector.NONE || worth == 0
            ? 0
            : sums.homes().strays(stratum) / stratum.estimatedEvents();
    double atHome = covered == 0 ? 0 : (1 - strayShare) * worth;
    double expected = atHome * unread / Math.max(1, covered) + strayShare * ifSpread;
    double highest = Math.max(expected, last.projected(stratum, term));
    if (past != null) {
      // Past rates are blended in until the evidence covers as many offsets as are unread.
      double rate = past.perOffset().get(term);
      expected = atHome + rate * (unread - covered) + strayShare * ifSpread;
      highest = Math.max(highest, Math.max(expected, rate * unread));
    }
    if (home != KeyPartitioningDetector.NONE && sums.homes().areKeysHashed()) {
      return new Allowance(expected, MULTIPLE * highest);
    }
    double surge = home == KeyPartitioningDetector.NONE ? last.surge(stratum, term) : 0;
    return new Allowance(expected, MULTIPLE * Math.max(highest, ifSpread) + surge);
  }

  /** A group's bound on a source, given the one for the covered offsets. */
  Bound ofGroup(Bound covered, GroupSums group, int source) {
    return widen(covered, allowances[source][group.number()], source);
  }

  /** The same for one part of a breakdown, which has its share of its group's allowance. */
  Bound ofPart(Bound covered, GroupSums group, int source) {
    Allowance whole = allowances[source][group.number()];
    double all = Math.max(1, group.estimate(source));
    double largest = Math.max(largest(group, source), typicalLargest[source]);
    double exposed = whole.expected() / Math.max(1, group.estimator(source).scannedEstimate());
    double phantom =
        phantoms * Math.max(1, exposed) * Math.max(largest, runs[source] * typicalEvent[source]);
    return widen(
        covered,
        new Allowance(
            whole.expected() * Math.min(1, covered.estimate() / all),
            Math.min(whole.most(), whole.most() * covered.high() / all + phantom)),
        source);
  }

  private Bound widen(Bound covered, Allowance allowance, int source) {
    double estimate = covered.estimate() + Math.min(allowance.expected(), worstCases[source]);
    double high =
        Math.max(covered.high() + Math.max(1, allowance.most()), estimate * (1 + leastArm));
    return new Bound(estimate, covered.low(), Math.min(high, covered.high() + worstCases[source]));
  }

  /**
   * A ratio's bound, given the one for the covered offsets and those of its two sums. Each end lets
   * one of the sums have all of its allowance, and the other none.
   */
  Bound ofRatio(Bound covered, GroupSums group, int top, Bound ofTop, int bottom, Bound ofBottom) {
    Bound allTop = ofGroup(ofTop, group, top);
    Bound allBottom = ofGroup(ofBottom, group, bottom);
    Bound widest = allTop.over(allBottom);
    double least = ofBottom.low();
    double low = covered.low() * least / (least + allBottom.high() - ofBottom.high());
    double high = covered.high() + (allTop.high() - ofTop.high()) / least;
    Bound narrow =
        new Bound(
            widest.estimate(),
            Math.max(widest.low(), Math.min(low, widest.estimate())),
            Math.min(widest.high(), Math.max(high, widest.estimate())));
    return narrow.isWithin(output.query().target()) ? widest : narrow;
  }

  /** For all groups without a row together. Every unread event may be theirs. */
  double unlisted(int source) {
    double allowed = MULTIPLE * typicalEvent[source] * (double) coverage.unread();
    return Math.min(worstCases[source], allowed + phantoms * typicalLargest[source]);
  }
}
