package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;

/**
 * Adds to one query's estimates what the offsets that a window left unread are expected to be
 * worth, as a survey imputes non-response.
 *
 * <p>It moves neither end of a bound. Those offsets were cut off by time and not by a draw, so no
 * probability covers them: {@link WindowSums#worstCase} has them, like any other missing input.
 */
final class UnreadInputEstimator {

  private final WindowSums sums;
  private final OffsetCoverage coverage;

  /** By source and group. */
  private final double[][] expected;

  UnreadInputEstimator(CompiledJob compiled, CompiledJob.Output output, WindowSums sums) {
    this.sums = sums;
    coverage = sums.coverage();
    expected = new double[output.sources().size()][sums.groups(output).size()];
    for (int source = 0; source < expected.length; source++) {
      CompiledJob.Source of = output.sources().get(source);
      double most = (double) sums.input(of).unread() * compiled.cap(of.channel());
      for (GroupSums group : sums.groups(output)) {
        expected[source][group.number()] = Math.min(most, expectedOf(group, source, of.term()));
      }
    }
  }

  private double expectedOf(GroupSums group, int source, int term) {
    double worth = 0;
    for (StratumSums stratum : group.strata()) {
      worth += group.addsTo(stratum, source) ? expectedOf(stratum, term) : 0;
    }
    return worth;
  }

  private double expectedOf(StratumSums stratum, int term) {
    PastStratumRates.Rate past = sums.pastRate(stratum);
    int home = past != null ? past.home() : sums.homes().of(stratum);
    boolean isSpread = home == KeyPartitioningDetector.NONE;
    InputCounts input = sums.input(stratum.stratum());
    double unread = (double) (isSpread ? input.unread() : coverage.unread(home));
    double covered = (double) (isSpread ? input.covered() : coverage.covered(home));
    double worth = stratum.estimatedWorth(term);
    double strayShare =
        isSpread || worth == 0 ? 0 : sums.homes().strays(stratum) / stratum.estimatedEvents();
    double ofStrays =
        strayShare * worth * (double) input.unread() / (double) Math.max(1, input.covered());
    double atHome = covered == 0 ? 0 : (1 - strayShare) * worth;
    // Past rates are blended in until the evidence covers as many offsets as are unread.
    return past == null
        ? atHome * unread / Math.max(1, covered) + ofStrays
        : atHome + past.perOffset().get(term) * (unread - covered) + ofStrays;
  }

  /** A group's bound on a source, given the one for the covered offsets. */
  Bound ofGroup(Bound covered, GroupSums group, int source) {
    return plus(covered, expected[source][group.number()]);
  }

  /** The same for one part of a breakdown, which has its share of what its group expects. */
  Bound ofPart(Bound covered, GroupSums group, int source) {
    double share = Math.min(1, covered.estimate() / Math.max(1, group.estimate(source)));
    return plus(covered, share * expected[source][group.number()]);
  }

  /** The estimate may pass the upper end, until the worst case is added to that. */
  static Bound plus(Bound covered, double worth) {
    return new Bound(covered.estimate() + worth, covered.low(), covered.high());
  }
}
