package dev.weir.core.merge;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.GroupMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The share of its group that each part of a breakdown had in earlier windows.
 *
 * <p>A part that happens to draw too many rows gets an estimate that is too high, and also a
 * relatively tighter bound. So among parts that are just too small for the target, those that meet
 * it are the ones that are wrong. Earlier windows were sampled independently, so their shares can
 * judge a part's size without that bias.
 */
final class SmallBreakdownPartDetector {

  private static final double WEIGHT_OF_NEW = 0.25;

  private final CompiledJob.Output output;
  private final ConfidenceConstants confidence;

  /** By source. Holds the last window's parts only. */
  private Map<List<String>, double[]> shares = Map.of();

  SmallBreakdownPartDetector(CompiledJob.Output output) {
    this.output = output;
    confidence = ConfidenceConstants.stated(output.query().confidence());
  }

  /** The parts that could meet the target only by luck. */
  BitSet tooSmall(BreakdownEstimator breakdown) {
    BitSet flagged = new BitSet();
    double target = output.query().target();
    int[] sources = output.measuredSources();
    for (int i = 0; i < breakdown.parts().size(); i++) {
      BreakdownEstimator.Part part = breakdown.parts().get(i);
      double[] past = shares.get(part.key());
      for (int source : sources) {
        // Chance cannot move a part from outside the target to well inside it, so such a part has
        // really grown.
        boolean wellInside =
            part.canExpect(LatestSamplePlans.AIM * target, part.share(source), source, confidence);
        if (!wellInside
            && (past == null || !part.canExpect(target, past[source], source, confidence))) {
          flagged.set(i);
        }
      }
    }
    return flagged;
  }

  void learn(BreakdownEstimator breakdown) {
    Map<List<String>, double[]> learned = new GroupMap<>();
    for (BreakdownEstimator.Part part : breakdown.parts()) {
      double[] past = shares.get(part.key());
      double[] blend = new double[output.sources().size()];
      for (int source = 0; source < blend.length; source++) {
        double seen = part.share(source);
        blend[source] = past == null ? seen : past[source] + WEIGHT_OF_NEW * (seen - past[source]);
      }
      learned.put(part.key(), blend);
    }
    shares = learned;
  }
}
