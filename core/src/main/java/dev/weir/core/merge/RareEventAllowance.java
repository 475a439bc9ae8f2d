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

  /** Runs of strays may be this many times as dense among skipped offsets as among all. */
  private static final double UNEVENNESS = 3;

  private final WindowSums sums;
  private final int source;
  private final ConfidenceConstants confidence;
  private final double cap;
  private final boolean areKeysHashed;
  private final double strayWorth;
  private final double strayShare;
  private final double strayRun;
  private final double batchShare;
  private final double skippedShare;
  private final double meanEvents;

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
    areKeysHashed = sums.homes().areKeysHashed() || history.runsHideHashing();
    strayWorth = history.rare().strayWorths().getOrDefault(source, 0f);
    strayShare = history.rare().strayShare();
    // A run that is longer than a skipped range cannot escape.
    strayRun = Math.min(history.rare().strayRun(), sums.unopened().reach());
    batchShare = history.rare().missedBatch(sums) / (double) sums.counts().events();
    skippedShare = sums.unopened().events() / (double) sums.counts().events();
    List<GroupSums> groups = sums.groups(output);
    meanEvents = groups.stream().mapToDouble(RareEventAllowance::events).average().orElse(0);
    double each = history.rare().neverSeenAmong(sums.unopened().events()) / groups.size();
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

  private static double events(GroupSums group) {
    return group.events(0) + group.skippedEvents(0);
  }

  /** The most that such events are allowed to add to a group. */
  double of(GroupSums group) {
    double exposure = group.extrapolation(source).exposure();
    return Math.max(ofFirstValues(exposure), Math.max(ofStrays(group), ofFirstStrays(exposure)));
  }

  /** The allowance for a sum's first values, in partitions with the given exposure. */
  double ofFirstValues(double exposure) {
    return hasNoValue && exposure > 0 ? cap * escaping(neverSeen) : 0;
  }

  /**
   * Strays come from another producer, and may be far dearer than a group's other events. Nor need
   * they follow the sizes of groups, so a small one is allowed as many as the mean.
   */
  private double ofStrays(GroupSums group) {
    if (strayShare == 0 || !areKeysHashed) {
      return 0;
    }
    double expected = strayShare * Math.max(events(group), meanEvents);
    double strays = Math.max(expected, sums.homes().strays(group, source));
    double runs = strayRun < 2 ? 0 : Math.min(1, UNEVENNESS * skippedShare) * strays / strayRun;
    // The limit has one to spare, which is too dear if that is a whole run.
    double inRuns = strayRun * (escaping(runs) - 1);
    double inBatch = confidence.poissonLimit(batchShare * Math.max(events(group), meanEvents));
    return Math.max(strayWorth, group.estimator(source).largest())
        * Math.max(escaping(skippedShare * strays), Math.max(inRuns, inBatch));
  }

  /** A group whose partition was read far more than others has no other room for a dear event. */
  private double ofFirstStrays(double exposure) {
    return 2 * exposure < sums.samples().exposure() ? cap * escaping(neverSeen) : 0;
  }

  /** How many events, of so many expected, could all escape. More would show in the variance. */
  private double escaping(double expected) {
    return Math.min(
        confidence.poissonLimit(expected),
        confidence.phantoms() * Math.max(1, sums.samples().exposure()));
  }
}
