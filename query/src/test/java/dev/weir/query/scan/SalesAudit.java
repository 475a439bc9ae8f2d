package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Holds results to the truth of {@link Sales}. */
final class SalesAudit {
  private SalesAudit() {}

  /** Checks the bounds that must hold, the flags, and that no group without a row is too big. */
  static void assertHonest(List<Result> results, List<Sale> sales, Predicate<Bound> mustHold) {
    for (int q = 0; q < results.get(0).answers().size(); q++) {
      Query query = results.get(0).answers().get(q).query();
      Map<List<String>, List<Double>> truths = new HashMap<>(Sales.truth(query.name(), sales));
      Map<String, Double> unlisted = new HashMap<>();
      for (Result result : results) {
        Result.Answer answer = result.answers().get(q);
        answer
            .unlisted()
            .forEach((name, most) -> unlisted.merge(name, most.together(), Double::sum));
        answer
            .rows()
            .forEach(row -> assertHonest(query, row, truths.remove(row.group()), mustHold));
      }
      for (int m = 0; m < query.measures().size(); m++) {
        int measure = m;
        Double most = unlisted.get(query.measures().get(m).name());
        if (most != null) {
          assertThat(
                  truths.values().stream()
                      .mapToDouble(values -> values.get(measure))
                      .filter(value -> !Double.isNaN(value))
                      .sum())
              .as("unlisted %s of %s", query.measures().get(m).name(), query.name())
              .isLessThanOrEqualTo(most);
        }
      }
    }
  }

  /** The truth is null for a group that was listed because it might have had events. */
  private static void assertHonest(
      Query query, Result.Row row, List<Double> truth, Predicate<Bound> mustHold) {
    for (int m = 0; m < row.measures().size(); m++) {
      Bound bound = row.measures().get(m);
      boolean isRatio = query.measures().get(m).denominator().isPresent();
      double actual = truth != null ? truth.get(m) : isRatio ? Double.NaN : 0;
      if (mustHold.test(bound) && !Double.isNaN(actual)) {
        assertThat(actual).as("%s", row).isBetween(bound.low(), bound.high());
      }
      if (bound.equals(Bound.UNDEFINED)) {
        assertThat(truth == null || Double.isNaN(actual)).as("%s is null", row).isTrue();
      } else if (!isRatio) {
        assertThat(bound.estimate()).as("%s", row).isBetween(bound.low(), bound.high());
      }
      if (!bound.isWithin(query.target())) {
        assertThat(row.reasons()).contains(Result.Reason.ACCURACY);
      }
    }
  }
}
