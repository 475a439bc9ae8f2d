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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.math3.fraction.BigFraction;

/**
 * For one group, four exact numbers for each of a query's measures: its numerator, its denominator,
 * how many values went into the numerator, and for a MIN or MAX the value itself. The last number
 * counts its events. A percentile or a distinct count also has all of its {@link ExactValues}.
 */
public final class ExactGroupTotals {

  private static final int SLOTS = 4;

  /** A MIN's values are complemented here, so that the greatest is always the one to keep. */
  private static final int EXTREME = 3;

  private final long[] sums;

  /** What each sum had no room for in 64 bits. Null until there is any. */
  private BigInteger[] carried;

  /** By the first measure that reads them. */
  private Map<Integer, ExactValues> values = Map.of();

  /** As a census holds them. */
  record Stored(List<BigInteger> slots, Map<Integer, ExactValues> values) {}

  private ExactGroupTotals(long[] sums) {
    this.sums = sums;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ExactGroupTotals of(Stored stored) {
    BigInteger[] slots = stored.slots.toArray(BigInteger[]::new);
    ExactGroupTotals totals = new ExactGroupTotals(new long[slots.length]);
    for (int i = 0; i < slots.length; i++) {
      totals.sums[i] = slots[i].longValue();
      totals.carry(i, slots[i].subtract(BigInteger.valueOf(totals.sums[i])));
    }
    totals.absorbValues(stored.values);
    return totals;
  }

  @JsonValue
  Stored stored() {
    return new Stored(IntStream.range(0, sums.length).mapToObj(this::slot).toList(), values);
  }

  private ExactValues valuesAt(int index) {
    values = values.isEmpty() ? new HashMap<>() : values;
    return values.computeIfAbsent(index, first -> ExactValues.none());
  }

  private void absorbValues(Map<Integer, ExactValues> more) {
    more.forEach((index, its) -> valuesAt(index).absorb(its));
  }

  private static int firstReader(Query query, int index) {
    Aggregate state = query.measures().get(index).numerator().state();
    int first = 0;
    while (!query.measures().get(first).numerator().state().equals(state)) {
      first++;
    }
    return first;
  }

  private BigInteger slot(int index) {
    return BigInteger.valueOf(sums[index]).add(carried == null ? BigInteger.ZERO : carried[index]);
  }

  /** The totals of a group with no events. */
  public static ExactGroupTotals zero(Query query) {
    long[] sums = new long[SLOTS * query.measures().size() + 1];
    Arrays.setAll(sums, slot -> slot % SLOTS == EXTREME ? Long.MIN_VALUE : 0);
    return new ExactGroupTotals(sums);
  }

  /** The value of one of the query's measures, or NaN if it is undefined. */
  public double value(Query query, int index) {
    Measure measure = query.measures().get(index);
    if (isUndefined(measure, index)) {
      return Double.NaN;
    }
    return measure.factor().equals(RationalFactor.ONE) && !measure.numerator().isSketch()
        ? numerator(measure, index).doubleValue() / denominator(measure, index).doubleValue()
        : decimal(query, index).orElseThrow().doubleValue();
  }

  /** The same to 34 digits, or empty. */
  public Optional<BigDecimal> decimal(Query query, int index) {
    return fraction(query, index).map(ExactGroupTotals::decimalOf);
  }

  static BigDecimal decimalOf(BigFraction value) {
    return new BigDecimal(value.getNumerator())
        .divide(new BigDecimal(value.getDenominator()), MathContext.DECIMAL128);
  }

  /** The same with no rounding at all. */
  Optional<BigFraction> fraction(Query query, int index) {
    Measure measure = query.measures().get(index);
    if (isUndefined(measure, index)) {
      return Optional.empty();
    }
    if (measure.numerator().isSketch()) {
      return Optional.of(
          ofValues(query, index)
              .multiply(measure.factor().numerator())
              .divide(measure.factor().denominator()));
    }
    BigInteger above = measure.factor().numerator().multiply(numerator(measure, index));
    BigInteger below = measure.factor().denominator().multiply(denominator(measure, index));
    return Optional.of(new BigFraction(above, below));
  }

  private BigFraction ofValues(Query query, int index) {
    Aggregate aggregate = query.measures().get(index).numerator();
    ExactValues all = values.getOrDefault(firstReader(query, index), ExactValues.none());
    return new BigFraction(
        aggregate.kind() == Aggregate.Kind.DISTINCT
            ? (double) all.distinct()
            : all.percentile(aggregate.fraction()));
  }

  long events() {
    return sums[sums.length - 1];
  }

  private boolean isUndefined(Measure measure, int index) {
    boolean isNull = measure.numerator().field() != Aggregate.COUNT && sums[SLOTS * index + 2] == 0;
    return (isNull && measure.numerator().kind() != Aggregate.Kind.DISTINCT)
        || denominator(measure, index).signum() == 0;
  }

  private BigInteger numerator(Measure measure, int index) {
    return switch (measure.numerator().kind()) {
      case SUM -> slot(SLOTS * index);
      case PERCENTILE, DISTINCT ->
          throw new IllegalArgumentException(measure.name() + " has values, and no slot");
      case MIN, MAX -> BigInteger.valueOf(flipped(measure, sums[SLOTS * index + EXTREME]));
    };
  }

  private static long flipped(Measure measure, long value) {
    return measure.numerator().kind() == Aggregate.Kind.MIN ? ~value : value;
  }

  private BigInteger denominator(Measure measure, int index) {
    return measure.denominator().isPresent() ? slot(SLOTS * index + 1) : BigInteger.ONE;
  }

  void add(Job job, Query query, List<Object> fields, long times) {
    add(sums.length - 1, times);
    for (int i = 0; i < query.measures().size(); i++) {
      Measure measure = query.measures().get(i);
      long value = SqlEvaluator.contribution(measure.numerator(), fields);
      boolean hasValue = SqlEvaluator.hasValue(job, measure.numerator(), fields);
      add(SLOTS * i + 2, hasValue ? times : 0);
      if (measure.isOfSums()) {
        add(SLOTS * i, times * value);
      } else if (measure.numerator().isSketch()) {
        if (hasValue && firstReader(query, i) == i) {
          valuesAt(i).add(fields.get(measure.numerator().field()), times);
        }
      } else if (hasValue) {
        add(SLOTS * i + EXTREME, flipped(measure, value));
      }
      if (measure.denominator().isPresent()) {
        add(SLOTS * i + 1, times * SqlEvaluator.contribution(measure.denominator().get(), fields));
      }
    }
  }

  /** Adds another's to these, and gives these. */
  public ExactGroupTotals absorb(ExactGroupTotals other) {
    for (int i = 0; i < sums.length; i++) {
      add(i, other.sums[i]);
      carry(i, other.carried == null ? BigInteger.ZERO : other.carried[i]);
    }
    absorbValues(other.values);
    return this;
  }

  private void add(int index, long amount) {
    try {
      sums[index] =
          index % SLOTS == EXTREME
              ? Math.max(sums[index], amount)
              : Math.addExact(sums[index], amount);
    } catch (ArithmeticException overflow) {
      carry(index, BigInteger.valueOf(amount));
    }
  }

  private void carry(int index, BigInteger amount) {
    if (amount.signum() != 0) {
      if (carried == null) {
        carried = new BigInteger[sums.length];
        Arrays.fill(carried, BigInteger.ZERO);
      }
      carried[index] = carried[index].add(amount);
    }
  }
}
