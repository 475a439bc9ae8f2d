package dev.weir.lab.verify.truth;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import java.util.List;

/** The exact numerator and denominator of each of a query's measures, for one group. */
public final class Totals {

  @JsonValue private final long[] sums;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private Totals(long[] sums) {
    this.sums = sums;
  }

  /** The totals of a group with no events. */
  public static Totals zero(Query query) {
    return new Totals(new long[2 * query.measures().size()]);
  }

  /** The value of one of the query's measures, or NaN if it is undefined. */
  public double value(Query query, int index) {
    Measure measure = query.measures().get(index);
    long denominator = measure.denominator().isPresent() ? sums[2 * index + 1] : 1;
    return denominator == 0 ? Double.NaN : measure.scale() * sums[2 * index] / denominator;
  }

  void add(Query query, List<Object> fields, long times) {
    for (int i = 0; i < query.measures().size(); i++) {
      Measure measure = query.measures().get(i);
      add(2 * i, times * Sql.contribution(measure.numerator(), fields));
      if (measure.denominator().isPresent()) {
        add(2 * i + 1, times * Sql.contribution(measure.denominator().get(), fields));
      }
    }
  }

  Totals absorb(Totals other) {
    for (int i = 0; i < sums.length; i++) {
      add(i, other.sums[i]);
    }
    return this;
  }

  private void add(int index, long amount) {
    sums[index] = Math.addExact(sums[index], amount);
  }
}
