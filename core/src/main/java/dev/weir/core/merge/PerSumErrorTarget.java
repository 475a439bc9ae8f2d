package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PositiveOrNegativePart;

/**
 * The widest arm that a measure allows one of its sums, relative to that sum. It is the query's
 * target unless the measure is a sum with an absolute target.
 *
 * @param absolute the measure's absolute target in the source's units, or 0
 * @param opposite for one sign of a signed sum, the source of the other; otherwise negative
 */
record PerSumErrorTarget(double relative, double absolute, int source, int opposite) {

  /** For the source of a measure's numerator. */
  static PerSumErrorTarget of(CompiledJob.Output output, Measure measure) {
    int opposite =
        output.query().measures().stream()
            .filter(other -> PositiveOrNegativePart.areOpposite(measure, other))
            .mapToInt(other -> output.sourceOf().get(other.numerator()))
            .findFirst()
            .orElse(-1);
    return new PerSumErrorTarget(
        output.query().target(),
        measure.isAdditive() ? measure.absoluteTarget() / measure.scale() : 0,
        output.sourceOf().get(measure.numerator()),
        opposite);
  }

  /** The two signs of a sum share the arm that their difference is allowed. */
  double in(GroupSums group) {
    if (absolute == 0) {
      return relative;
    }
    double own = group.estimate(source);
    double other = opposite < 0 ? 0 : group.estimate(opposite);
    double arm = Math.max(absolute, relative * Math.abs(own - other));
    return (opposite < 0 ? arm : arm / 2) / Math.max(1, own);
  }
}
