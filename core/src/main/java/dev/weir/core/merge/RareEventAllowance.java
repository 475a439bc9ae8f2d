package dev.weir.core.merge;

import static dev.weir.core.job.PositiveOrNegativePart.areOpposite;

import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the bounds on one source allow for events of which a window's sample may show none: strays,
 * and the values of a sum that is nearly always 0.
 *
 * <p>If the shard has seen such events, they are priced as those were. If it has not, they are
 * priced at the cap, but only until it has read so much that a row is unlikely to have one.
 */
final class RareEventAllowance {

  private final WindowSums sums;
  private final int source;
  private final ConfidenceConstants confidence;
  private final double cap;
  private final StrayAllowance strays;
  private final StratumRanks ranks;

  /** How many events of a kind never seen a group may have; 0 if that is too unlikely to matter. */
  private final double neverSeen;

  /** Whether nothing, in this window or before it, shows how large the sum's values are. */
  private final boolean hasNoValue;

  RareEventAllowance(
      CompiledJob compiled,
      CompiledJob.Output output,
      int source,
      WindowSums sums,
      GroupHistory history) {
    this.sums = sums;
    this.source = source;
    confidence = ConfidenceConstants.stated(output.query().confidence());
    cap = compiled.cap(output.sources().get(source).channel());
    strays = history.strays();
    ranks = StratumRanks.of(sums);
    List<GroupSums> groups = sums.groups(output);
    double each = history.reading().newToTheJob(sums) / groups.size();
    neverSeen = each > 1 - output.query().confidence() ? each : 0;
    hasNoValue =
        neverSeen > 0 && !history.tails().containsKey(source) && !hasValue(output, source, groups);
  }

  /** The two signs of a signed sum count as one, since most never have a value of the second. */
  private static boolean hasValue(CompiledJob.Output output, int source, List<GroupSums> groups) {
    List<Measure> measures = output.query().measures();
    IntStream opposites =
        measures.stream()
            .filter(measure -> output.sourceOf().get(measure.numerator()) == source)
            .flatMap(one -> measures.stream().filter(other -> areOpposite(one, other)))
            .mapToInt(other -> output.sourceOf().get(other.numerator()));
    return IntStream.concat(IntStream.of(source), opposites)
        .anyMatch(its -> groups.stream().anyMatch(g -> g.estimator(its).scannedEstimate() > 0));
  }

  /** The most that such events are allowed to add to a group. */
  double of(GroupSums group) {
    double exposure = group.extrapolation(source).exposure();
    double ofStrays = strays.of(group, source, sums.homes(), ranks);
    return Math.max(ofFirstValues(exposure), Math.max(ofStrays, ofFirstStrays(exposure)));
  }

  /** The allowance for a sum's first values, in partitions with the given exposure. */
  double ofFirstValues(double exposure) {
    return hasNoValue && exposure > 0 ? atTheCap() : 0;
  }

  /** A group whose partition was read far more than others has no other room for a dear event. */
  private double ofFirstStrays(double exposure) {
    return sums.samples().isFarAbove(exposure) ? atTheCap() : 0;
  }

  private double atTheCap() {
    return cap * confidence.escaping(neverSeen, sums.samples().exposure());
  }
}
