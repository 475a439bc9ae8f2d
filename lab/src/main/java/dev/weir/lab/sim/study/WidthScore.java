package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.DoubleList;

/** How often some bounds held, and how much wider they were than their errors needed. */
final class WidthScore {

  static final String LEGEND = "A width is what all arms could be divided by, and still hold 95%.";

  final CoverageCount held = new CoverageCount();

  // The first two are shares of the truth.
  private final DoubleList arms = new DoubleList();
  private final DoubleList errors = new DoubleList();
  private final DoubleList errorsOverArms = new DoubleList();

  void add(Bound bound, double truth) {
    double error = truth - bound.estimate();
    held.add(bound.low() <= truth && truth <= bound.high(), 1);
    arms.add(bound.arm() / Math.max(1, truth));
    errors.add(Math.abs(error) / Math.max(1, truth));
    double arm = error > 0 ? bound.high() - bound.estimate() : bound.estimate() - bound.low();
    errorsOverArms.add(error == 0 ? 0 : Math.abs(error) / arm);
  }

  /** Of the longer arms. */
  double medianArm() {
    return BoundExcessWidth.quantile(arms.sorted(), 50);
  }

  /** The share of the truth that 95% of the errors are within. */
  double neededArm() {
    return BoundExcessWidth.quantile(errors.sorted(), 95);
  }

  /** See {@link #LEGEND}. */
  double width() {
    return 1 / BoundExcessWidth.quantile(errorsOverArms.sorted(), 95);
  }
}
