package dev.weir.core.merge;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.estimate.SkippedSumEstimate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The variance of value over size in each of one query's groups, remembered from earlier windows.
 * The higher it is, the worse peeked sizes predict values, and the larger a sample the group needs.
 */
final class GroupSampleSizeEstimator {

  /** Is told the capacity, over all partitions, that a group needs for one of its sources. */
  interface Needs {
    void atLeast(GroupSums group, int source, double capacity);
  }

  /** The weight of a new window in the remembered variance, when its own is lower. */
  private static final double FORGETTING = 0.2;

  /**
   * A threshold rises through a window, so the variance is about half of what its final value would
   * give.
   */
  private static final double VARIANCE_SHARE = 0.6;

  /**
   * Each sum of a ratio may use this share of the target. It is more than half, since the two
   * errors seldom add in full.
   */
  private static final double AIM_IN_RATIO = 0.7;

  /** If decoding's arm is this share of skipping's, it widens the combined arm by only about 5%. */
  private static final double SHARE_OF_SKIPPING = 1 / 3.0;

  /**
   * A source that some measure reads, and the relative arm that its sample should aim for.
   *
   * @param share what that aim is multiplied by, which is less than 1 in a ratio
   */
  private record Demand(
      int source, ConfidenceConstants confidence, PerSumErrorTarget target, double share) {}

  private final ConfidenceConstants confidence;
  private final Demand[] demands;

  /** By source. Holds the last window's groups only. */
  private Map<List<String>, double[]> byGroup = Map.of();

  /** The mean variance of all groups, which is used for a new group. */
  private double[] typical;

  GroupSampleSizeEstimator(CompiledJob.Output output) {
    confidence = ConfidenceConstants.stated(output.query().confidence());
    demands = demands(output).toArray(Demand[]::new);
    typical = new double[output.sources().size()];
  }

  private static List<Demand> demands(CompiledJob.Output output) {
    Query query = output.query();
    List<Demand> demands = new ArrayList<>();
    for (Measure measure : query.measures()) {
      int top = output.sourceOf().get(measure.numerator());
      PerSumErrorTarget target = PerSumErrorTarget.of(output, measure);
      if (measure.denominator().isEmpty()) {
        demands.add(new Demand(top, ConfidenceConstants.stated(query.confidence()), target, 1));
      } else {
        ConfidenceConstants each = ConfidenceConstants.statedForPair(query.confidence());
        int bottom = output.sourceOf().get(measure.denominator().get());
        demands.add(new Demand(top, each, target, AIM_IN_RATIO));
        demands.add(new Demand(bottom, each, target, AIM_IN_RATIO));
      }
    }
    return demands;
  }

  /** The groups whose samples could meet the target only by luck. */
  BitSet tooSmall(List<GroupSums> groups) {
    BitSet flagged = new BitSet();
    IntStream.range(0, groups.size()).filter(i -> isTooSmall(groups.get(i))).forEach(flagged::set);
    return flagged;
  }

  /** The groups that had no row in the last window. */
  BitSet newGroups(List<GroupSums> groups) {
    BitSet fresh = new BitSet();
    groups.forEach(group -> fresh.set(group.number(), !byGroup.containsKey(group.key())));
    return fresh;
  }

  private boolean isTooSmall(GroupSums group) {
    for (Demand demand : demands) {
      RatioEstimator estimator = group.estimator(demand.source());
      if (!estimator.isWhole()) {
        double rough = byGroup.getOrDefault(group.key(), typical)[demand.source()];
        if (estimator.plannedArm(confidence, rough)
            > demand.target().in(group) * estimator.scannedEstimate()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Remembers a window's groups, and says what they need in the next.
   *
   * @param invalidShare among the events decoded in all groups
   * @param mostLeeway how far an aim may be loosened if the window skipped offsets
   */
  void learn(List<GroupSums> groups, double invalidShare, double mostLeeway, Needs needs) {
    Map<List<String>, double[]> before = byGroup;
    byGroup = new HashMap<>(2 * groups.size());
    typical = new double[typical.length];
    groups.forEach(
        group -> {
          double[] rough = blend(before.get(group.key()), group, invalidShare);
          byGroup.put(group.key(), rough);
          for (int source = 0; source < rough.length; source++) {
            typical[source] += rough[source] / groups.size();
          }
          for (Demand demand : demands) {
            int source = demand.source();
            double target = demand.target().in(group);
            double aim =
                LatestSamplePlans.AIM
                    * target
                    * demand.share()
                    * Math.min(mostLeeway, leeway(group, source, target));
            needs.atLeast(
                group,
                source,
                need(group.estimator(source), rough[source], demand.confidence(), aim));
          }
        });
  }

  /**
   * The factor by which to scale the aim, given the error from skipping alone. If that error is
   * within the target, decoding must fit in the rest. If it is far outside, precise decoding would
   * be wasted.
   */
  private double leeway(GroupSums group, int source, double target) {
    if (!group.isExtrapolated()) {
      return 1;
    }
    SkippedSumEstimate skipped = group.extrapolation(source);
    double arm = skipped.arms(confidence, skipped.reach()).above();
    double ofTarget = arm / (target * Math.max(1, group.estimate(source)));
    double left = Math.sqrt(Math.max(0, 1 - ofTarget * ofTarget));
    return Math.max(left, SHARE_OF_SKIPPING * ofTarget / LatestSamplePlans.AIM);
  }

  /**
   * Blends a window's variance into the remembered one. A rise is taken at once, and a fall
   * gradually.
   */
  private double[] blend(double[] before, GroupSums group, double invalidShare) {
    double[] rough = new double[typical.length];
    for (int source = 0; source < rough.length; source++) {
      RatioEstimator estimator = group.estimator(source);
      double seen =
          Math.max(estimator.ratioVariance(), invalidShare * estimator.ratio() * estimator.ratio());
      double old = before == null ? seen : before[source];
      rough[source] = Math.max(seen, old + FORGETTING * (seen - old));
    }
    return rough;
  }

  /**
   * The capacity n, over all partitions, at which the arm meets the aim. Relative to the total
   * size, the arm's square is z²·ratio variance/n from variance, plus (phantoms/n)² from phantoms.
   */
  private static double need(
      RatioEstimator estimator, double ratioVariance, ConfidenceConstants confidence, double aim) {
    double ratio = estimator.size() == 0 ? 1 : estimator.scannedEstimate() / estimator.size();
    double allowed = aim * ratio;
    double z = confidence.z();
    double linear = z * z * VARIANCE_SHARE * ratioVariance;
    double phantoms = confidence.phantoms() * Math.max(ratio, 1 - ratio);
    double root = Math.sqrt(linear * linear + 4 * allowed * allowed * phantoms * phantoms);
    return allowed == 0 ? Double.POSITIVE_INFINITY : (linear + root) / (2 * allowed * allowed);
  }
}
