package dev.weir.core.merge;

import dev.weir.core.estimate.Arms;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.Extrapolation;
import dev.weir.core.estimate.Peers;
import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The bounds of one query's groups in a window that skipped some offsets.
 *
 * <p>They differ from other bounds in their phantom: the skipped block that is far dearer than the
 * estimate takes it to be. A learned phantom is the largest that the group's own blocks, its past
 * or its {@link Peers} suggest. A worst-case one is a whole block of the group's events at the cap.
 */
final class SkippedBounds {

  private static final double NEARLY_ALL = 0.99;
  private static final double LONE_QUANTILE = 0.9;

  private final boolean learned;

  // By source.
  private final double[] mostSkipped;
  private final double[] unlistedReaches;

  /** By source and group. */
  private final double[][] reaches;

  SkippedBounds(Layout layout, Layout.Output output, WindowSums sums, History history) {
    learned = layout.job().bounds() == Job.Bounds.LEARNED;
    List<Group> groups = sums.groups(output);
    mostSkipped = new double[output.sources().size()];
    unlistedReaches = new double[mostSkipped.length];
    reaches = new double[mostSkipped.length][groups.size()];
    for (int source = 0; source < mostSkipped.length; source++) {
      double cap = layout.cap(output.sources().get(source).channel());
      mostSkipped[source] = sums.unopened().events() * cap;
      if (learned) {
        learnReaches(groups, source, history, new Peers(output.query().confidence()));
        unlistedReaches[source] = unlistedReach(groups, source, sums.samples().exposure());
      } else {
        unlistedReaches[source] = sums.unopened().reach() * cap;
        Arrays.fill(reaches[source], sums.unopened().reach() * cap);
      }
    }
  }

  private void learnReaches(List<Group> groups, int source, History history, Peers peers) {
    for (Group group : groups) {
      boolean isNew = history.newGroups().get(group.number());
      double remembered = history.outlier(group.number(), source);
      peers.add(group.extrapolation(source), group.estimate(source), isNew, remembered);
    }
    for (Group group : groups) {
      Extrapolation skipped = group.extrapolation(source);
      boolean isNew = history.newGroups().get(group.number());
      double ofPast = skipped.exposure() * history.outlier(group.number(), source);
      double ofPeers = peers.reach(skipped, group.estimate(source), isNew);
      reaches[source][group.number()] = Math.max(skipped.reach(), Math.max(ofPast, ofPeers));
    }
  }

  /**
   * A group without a row may be in the partition that was read least. Its blocks are taken to be
   * like a run of an average group's events, or like the larger of the groups that nearly had no
   * row, whose worth was in a single block. With no group at all, nothing is known.
   */
  private static double unlistedReach(List<Group> groups, int source, double meanExposure) {
    if (groups.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    double exposure = meanExposure;
    double eventWorth = 0;
    double[] lone = new double[groups.size()];
    int loners = 0;
    for (Group group : groups) {
      Extrapolation skipped = group.extrapolation(source);
      exposure = Math.max(exposure, skipped.exposure());
      eventWorth += skipped.eventWorth() / groups.size();
      if (skipped.highestWorth() > NEARLY_ALL * group.tally(source).scannedEstimate()) {
        lone[loners++] = skipped.highestWorth();
      }
    }
    Arrays.sort(lone, 0, loners);
    double run = eventWorth * Extrapolator.runLength(groups, source);
    return exposure * Math.max(run, lone[(int) (LONE_QUANTILE * loners)]);
  }

  /** What a total must allow for the groups that were skipped altogether. */
  double unlisted(int source, Confidence confidence) {
    return confidence.arm(0, unlistedReaches[source]);
  }

  /** What one phantom block is worth to a group. */
  double reach(Group group, int source) {
    return reaches[source][group.number()];
  }

  /** The error of the extrapolation, together with that of decoding only some events. */
  Arms arms(Group group, int source, Confidence confidence) {
    Extrapolation skipped = group.extrapolation(source);
    Arms ofBlocks = skipped.arms(confidence, reach(group, source));
    if (!learned) {
      ofBlocks =
          new Arms(skipped.amount(), ofBlocks.below() + skipped.thinAmount(), ofBlocks.above());
    }
    return group.tally(source).arms(confidence, group.scale(source)).plus(ofBlocks);
  }

  Bound bound(Group group, int source, Confidence confidence) {
    return possible(arms(group, source, confidence), group, source);
  }

  private Bound possible(Arms arms, Group group, int source) {
    Tally tally = group.tally(source);
    return arms.within(tally.decodedValue(), tally.most() + mostSkipped[source]);
  }

  /**
   * The ratio of two sources, from their arms before those are cut: cut arms cover tiny groups far
   * too seldom. Empty for a worst case, or if the denominator may be 0.
   */
  Optional<Bound> ratio(Group group, int measure, int top, int bottom, Confidence confidence) {
    Arms ofTop = arms(group, top, confidence);
    Arms ofBottom = arms(group, bottom, confidence);
    Bound numerator = possible(ofTop, group, top);
    Bound denominator = possible(ofBottom, group, bottom);
    if (!learned || denominator.low() == 0) {
      return Optional.empty();
    }
    double covariance = confidence.z() * confidence.z() * group.covariance(measure);
    Bound widest = numerator.over(denominator);
    return Optional.of(
        ofTop.over(ofBottom, covariance, denominator.low()).within(widest.low(), widest.high()));
  }
}
