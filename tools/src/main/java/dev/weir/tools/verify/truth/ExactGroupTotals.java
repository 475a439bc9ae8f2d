package dev.weir.tools.verify.truth;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;

/**
 * For one group, three exact numbers for each of a query's measures: its numerator, its
 * denominator, and how many values went into the numerator.
 */
public final class ExactGroupTotals {

  @JsonValue private final long[] sums;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private ExactGroupTotals(long[] sums) {
    this.sums = sums;
  }

  /** The totals of a group with no events. */
  public static ExactGroupTotals zero(Query query) {
    return new ExactGroupTotals(new long[3 * query.measures().size()]);
  }

  /** The value of one of the query's measures, or NaN if it is undefined. */
  public double value(Query query, int index) {
    Measure measure = query.measures().get(index);
    if (isUndefined(measure, index)) {
      return Double.NaN;
    }
    return measure.factor().equals(RationalFactor.ONE)
        ? (double) sums[3 * index] / (double) denominator(measure, index)
        : decimal(query, index).orElseThrow().doubleValue();
  }

  /** The same to 34 digits, or empty. */
  public Optional<BigDecimal> decimal(Query query, int index) {
    Measure measure = query.measures().get(index);
    if (isUndefined(measure, index)) {
      return Optional.empty();
    }
    BigInteger above = measure.factor().numerator().multiply(BigInteger.valueOf(sums[3 * index]));
    BigInteger below =
        measure.factor().denominator().multiply(BigInteger.valueOf(denominator(measure, index)));
    return Optional.of(new BigDecimal(above).divide(new BigDecimal(below), MathContext.DECIMAL128));
  }

  private boolean isUndefined(Measure measure, int index) {
    boolean isNull = measure.numerator().field() != Aggregate.COUNT && sums[3 * index + 2] == 0;
    return isNull || denominator(measure, index) == 0;
  }

  private long denominator(Measure measure, int index) {
    return measure.denominator().isPresent() ? sums[3 * index + 1] : 1;
  }

  void add(Job job, Query query, List<Object> fields, long times) {
    for (int i = 0; i < query.measures().size(); i++) {
      Measure measure = query.measures().get(i);
      add(3 * i, times * SqlEvaluator.contribution(measure.numerator(), fields));
      add(3 * i + 2, SqlEvaluator.hasValue(job, measure.numerator(), fields) ? times : 0);
      if (measure.denominator().isPresent()) {
        add(3 * i + 1, times * SqlEvaluator.contribution(measure.denominator().get(), fields));
      }
    }
  }

  /** Adds another's to these, and gives these. */
  public ExactGroupTotals absorb(ExactGroupTotals other) {
    for (int i = 0; i < sums.length; i++) {
      add(i, other.sums[i]);
    }
    return this;
  }

  private void add(int index, long amount) {
    sums[index] = Math.addExact(sums[index], amount);
  }
}
