package dev.weir.lab.sim.study;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.apache.commons.math3.stat.descriptive.rank.Percentile;

/** How much wider the bounds of some groups are than their real errors need. */
final class BoundExcessWidth {

  /** Fewer answers say too little of a group's errors. */
  private static final int FEWEST_ANSWERS = 20;

  private record Answers(DoubleStream.Builder errors, DoubleStream.Builder arms) {}

  private final Map<Object, Answers> byGroup = new HashMap<>();

  void add(Object group, double estimate, double low, double high, double truth) {
    Answers its =
        byGroup.computeIfAbsent(
            group, first -> new Answers(DoubleStream.builder(), DoubleStream.builder()));
    its.errors().add(Math.abs(estimate - truth));
    its.arms().add(Math.max(estimate - low, high - estimate));
  }

  /**
   * For each group, its median longer arm over the 95% quantile of its errors. A group that was
   * read in full has no error to compare with, and is left out. Call it once.
   */
  DoubleStream overNeed() {
    return byGroup.values().stream()
        .flatMapToDouble(
            its -> {
              double[] errors = its.errors().build().toArray();
              double need = quantile(errors, 95);
              return errors.length < FEWEST_ANSWERS || need == 0
                  ? DoubleStream.empty()
                  : DoubleStream.of(quantile(its.arms().build().toArray(), 50) / need);
            });
  }

  /** Of the kind that is unbiased in the median. NaN if there are no values. */
  static double quantile(double[] values, double percent) {
    return new Percentile()
        .withEstimationType(Percentile.EstimationType.R_8)
        .evaluate(values, percent);
  }
}
