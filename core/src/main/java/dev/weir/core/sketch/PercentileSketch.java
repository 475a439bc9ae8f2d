package dev.weir.core.sketch;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.math.BigDecimal;
import java.util.function.IntToDoubleFunction;

/**
 * A weighted histogram of whole numbers, which answers any percentile.
 *
 * <p>As in Flink, the percentile p of n values lies at the position p·(n − 1) among them, counted
 * from 0, and is interpolated if that is between two. With every event read, only the width of a
 * {@linkplain LogBuckets bucket} is unknown, and the bound never misses. Otherwise the position
 * gets a bound, and both ends are read off the histogram (Woodruff's interval).
 */
public final class PercentileSketch extends Sketch {
  private static final double EXACT_BELOW = 0x1p53;
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private SortedWeights buckets = new SortedWeights();

  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  /** Null until an event of a sampled range is added. */
  private ReplicateHistograms replicates;

  @Override
  public void add(long item) {
    buckets.add(note(item), UNIT);
  }

  @Override
  void addSampled(long item, long weight, long range) {
    int bucket = note(item);
    buckets.add(bucket, UNIT + weight);
    replicates().add(bucket, (double) weight / UNIT, range);
  }

  /** Notes an item among the extremes, and gives its bucket. */
  private int note(long item) {
    least = Math.min(least, item);
    greatest = Math.max(greatest, item);
    return LogBuckets.of(item);
  }

  private ReplicateHistograms replicates() {
    if (replicates == null) {
      replicates = new ReplicateHistograms();
    }
    return replicates;
  }

  /**
   * The bound on a percentile, in the values' units.
   *
   * @param fraction from 0 to 1
   * @param min the least legal value, or {@code Long.MIN_VALUE} if there is no limit
   * @param max the greatest, or {@code Long.MAX_VALUE}
   */
  public Bound bound(double fraction, double confidence, long min, long max) {
    if (isComplete()) {
      return boundOfComplete(fraction, RationalFactor.ONE);
    }
    double floor = min == Long.MIN_VALUE ? Bound.NO_LOW : roundedDown(Math.min(min, least));
    double ceiling =
        max == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : roundedUp(Math.max(max, greatest));
    if (isEmpty()) {
      return inexact(Double.NaN, floor, ceiling);
    }
    double last = (double) buckets.total() / UNIT - 1;
    double position = fraction * last;
    double estimate = (valueAt(position, this::lowest) + valueAt(position, this::highest)) / 2;
    if (Double.isInfinite(missingEvents() + hiddenEvents())) {
      return inexact(estimate, floor, ceiling);
    }
    double chance = chanceArm(fraction, last + 1, ConfidenceConstants.stated(confidence));
    double from = position - arm(chance, 1 - fraction);
    double to = position + arm(chance, fraction);
    return inexact(
        estimate,
        from >= 0 ? valueAt(from, this::lowest) : floor,
        to <= last ? valueAt(to, this::highest) : ceiling);
  }

  /**
   * The bound of a sketch that {@linkplain #isComplete is complete}, times a constant. The truth
   * may lie on either end, so each is computed exactly and rounded once.
   */
  public Bound boundOfComplete(double fraction, RationalFactor factor) {
    if (isEmpty()) {
      return Bound.UNDEFINED;
    }
    BigDecimal position =
        BigDecimal.valueOf(fraction).multiply(BigDecimal.valueOf(buckets.total() / UNIT - 1));
    long whole = position.longValue();
    BigDecimal part = position.subtract(BigDecimal.valueOf(whole));
    int before = bucketAt((double) whole);
    int after = bucketAt((double) (whole + 1));
    BigDecimal low = between(lowest(before), lowest(after), part);
    BigDecimal high = between(highest(before), highest(after), part);
    return new Bound(
        factor.apply(low.add(high).multiply(HALF)), factor.apply(low), factor.apply(high));
  }

  private static BigDecimal between(double before, double after, BigDecimal part) {
    BigDecimal start = new BigDecimal(before);
    return start.add(part.multiply(new BigDecimal(after).subtract(start)));
  }

  private double lowest(int bucket) {
    return roundedDown(Math.max(least, LogBuckets.lowest(bucket)));
  }

  private double highest(int bucket) {
    return roundedUp(Math.min(greatest, LogBuckets.highest(bucket)));
  }

  /** By how many events the draw may have moved the position, as far as the sample shows. */
  private double chanceArm(double fraction, double events, ConfidenceConstants constants) {
    if (replicates == null) {
      return 0;
    }
    double effect = replicates.designEffect(bucketAt(fraction * (events - 1)), constants.z());
    double variance = effect * replicates.independentVariance();
    return constants.arm(variance * fraction * (1 - fraction), variance / events);
  }

  /** An unseen event on one side of the position moves it by {@code pull} toward that side. */
  private double arm(double chance, double pull) {
    return StrictMath.hypot(chance, pull * hiddenEvents()) + pull * missingEvents();
  }

  private double valueAt(double position, IntToDoubleFunction valueOfBucket) {
    double whole = Math.floor(position);
    double before = valueOfBucket.applyAsDouble(bucketAt(whole));
    double after = valueOfBucket.applyAsDouble(bucketAt(Math.ceil(position)));
    return before + (position - whole) * (after - before);
  }

  private int bucketAt(double position) {
    int index = 0;
    long passed = buckets.weight(0);
    while (index + 1 < buckets.size() && (double) passed <= position * UNIT) {
      passed += buckets.weight(++index);
    }
    return buckets.key(index);
  }

  /** An end that rests on chance may be wrong, so the bound must not look exact. */
  private static Bound inexact(double estimate, double low, double high) {
    return low < high
        ? new Bound(estimate, low, high)
        : new Bound(estimate, low, Math.max(high + 0.5, Math.nextUp(high)));
  }

  private static double roundedDown(long value) {
    double near = (double) value;
    return Math.abs(near) < EXACT_BELOW ? near : Math.nextDown(near);
  }

  private static double roundedUp(long value) {
    double near = (double) value;
    return Math.abs(near) < EXACT_BELOW ? near : Math.nextUp(near);
  }

  @Override
  double largestRun() {
    return replicates == null ? 0 : replicates.largestRun();
  }

  @Override
  void reweigh(long weight) {
    buckets.reweigh(2 * UNIT, UNIT + weight);
    replicates.reweigh((double) weight / UNIT);
  }

  @Override
  void mergeItems(Sketch other) {
    PercentileSketch its = (PercentileSketch) other;
    buckets.addAll(its.buckets);
    least = Math.min(least, its.least);
    greatest = Math.max(greatest, its.greatest);
    if (its.replicates != null) {
      replicates().merge(its.replicates);
    }
  }

  @Override
  public PercentileSketch copy() {
    PercentileSketch copy = new PercentileSketch();
    copy.merge(this);
    return copy;
  }

  @Override
  public boolean isEmpty() {
    return buckets.size() == 0;
  }

  @Override
  public long heapBytes() {
    return 64 + buckets.heapBytes() + (replicates == null ? 0 : 64 + replicates.heapBytes());
  }

  @Override
  void writeItems(WireWriter out) {
    buckets.write(out, isSampled() ? 1 : UNIT);
    if (!isEmpty()) {
      out.number(least - LogBuckets.lowest(buckets.key(0)));
      out.number(LogBuckets.highest(buckets.key(buckets.size() - 1)) - greatest);
    }
    if (isSampled()) {
      replicates.write(out);
    }
  }

  @Override
  void readItems(WireReader in) {
    buckets = SortedWeights.read(in, isSampled() ? 1 : UNIT);
    if (!isEmpty()) {
      least = LogBuckets.lowest(buckets.key(0)) + in.number();
      greatest = LogBuckets.highest(buckets.key(buckets.size() - 1)) - in.number();
    }
    replicates = isSampled() ? ReplicateHistograms.read(in) : null;
  }
}
