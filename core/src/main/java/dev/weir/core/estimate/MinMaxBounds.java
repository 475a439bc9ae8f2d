package dev.weir.core.estimate;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import java.math.BigDecimal;
import java.util.OptionalLong;

/**
 * Bounds on a MIN or a MAX. The largest value seen is certainly no more than the true MAX, but a
 * sample says nothing certain of the events that it left out. So the estimate is at one end of the
 * bound, and the other end is the most that those events could be. Neither end ever misses.
 *
 * <p>Whole numbers here are {@linkplain Aggregate#oriented oriented}, so a MIN is treated as a MAX.
 */
public final class MinMaxBounds {

  /** Doubles hold every whole number below this. */
  private static final double EXACT_BELOW = 0x1p53;

  private MinMaxBounds() {}

  /**
   * The bound for one group.
   *
   * @param seen the greatest value that is known to be the group's
   * @param perhaps the most that any other value of the group can be; empty if it has no others
   */
  public static Bound of(Job job, Measure measure, OptionalLong seen, OptionalLong perhaps) {
    if (seen.isEmpty() && perhaps.isEmpty()) {
      return Bound.UNDEFINED;
    }
    long near = seen.orElseGet(() -> limit(job, measure, false));
    long far = Math.max(near, perhaps.orElse(near));
    long one = measure.numerator().oriented(near);
    long other = measure.numerator().oriented(far);
    double estimate = seen.isEmpty() ? Double.NaN : scaled(one, measure);
    double low = lowEnd(Math.min(one, other), measure, seen.isEmpty() || other < one);
    double high = highEnd(Math.max(one, other), measure, seen.isEmpty() || other > one);
    boolean exact = seen.isPresent() && near == far;
    return exact || low < high
        ? new Bound(estimate, low, high)
        : new Bound(estimate, Math.nextDown(low), Math.nextUp(high));
  }

  /** The most that an event which was never decoded can be. */
  public static long mostPossible(Job job, Measure measure) {
    return limit(job, measure, true);
  }

  /** The bound for events of which none was seen. They may have any legal value, or none. */
  public static Bound unseen(Job job, Measure measure) {
    return of(job, measure, OptionalLong.empty(), OptionalLong.of(mostPossible(job, measure)));
  }

  /** The bound for two sets of events together, from the bounds for each. */
  public static Bound combine(Aggregate.Kind kind, Bound one, Bound other) {
    if (Double.isNaN(one.low()) || Double.isNaN(other.low())) {
      return Double.isNaN(one.low()) ? other : one;
    }
    double low = Math.min(one.low(), other.low());
    double high = Math.max(one.high(), other.high());
    if (Double.isNaN(one.estimate()) && Double.isNaN(other.estimate())) {
      return new Bound(Double.NaN, low, high);
    }
    Bound first = Double.isNaN(one.estimate()) ? other : one;
    Bound second = Double.isNaN(other.estimate()) ? one : other;
    return kind == Aggregate.Kind.MAX
        ? new Bound(
            Math.max(first.estimate(), second.estimate()),
            Math.max(first.low(), second.low()),
            high)
        : new Bound(
            Math.min(first.estimate(), second.estimate()),
            low,
            Math.min(first.high(), second.high()));
  }

  private static long limit(Job job, Measure measure, boolean greatest) {
    Aggregate extreme = measure.numerator();
    Field field = job.fields().get(extreme.field());
    boolean upper = greatest == (extreme.kind() == Aggregate.Kind.MAX);
    return extreme.oriented(upper ? field.max() : field.min());
  }

  private static double lowEnd(long units, Measure measure, boolean mayBeOpen) {
    double value = scaled(units, measure);
    if (mayBeOpen && units == Long.MIN_VALUE) {
      return Bound.NO_LOW;
    }
    return isRounded(units, value) ? Math.nextDown(value) : value;
  }

  private static double highEnd(long units, Measure measure, boolean mayBeOpen) {
    double value = scaled(units, measure);
    if (mayBeOpen && units == Long.MAX_VALUE) {
      return Double.POSITIVE_INFINITY;
    }
    return isRounded(units, value) ? Math.nextUp(value) : value;
  }

  /** Whether a double may not tell a value from the next one. */
  private static boolean isRounded(long units, double value) {
    return Math.max(Math.abs((double) units), Math.abs(value)) >= EXACT_BELOW;
  }

  private static double scaled(long units, Measure measure) {
    double size = Math.abs((double) units);
    return size < EXACT_BELOW
        ? Math.copySign(measure.factor().apply(size, 1), (double) units)
        : measure.factor().apply(BigDecimal.valueOf(units), BigDecimal.ONE).doubleValue();
  }
}
