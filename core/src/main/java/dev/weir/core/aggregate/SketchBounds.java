package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.SketchBytes;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.sketch.DistinctSketch;
import dev.weir.core.sketch.PercentileSketch;
import dev.weir.core.sketch.Sketch;

/** Leads from an event to a {@link Sketch}, and from a sketch to its measure's bound. */
public final class SketchBounds {

  private SketchBounds() {}

  public static Sketch newSketch(Aggregate.Kind kind) {
    return switch (kind) {
      case PERCENTILE -> new PercentileSketch();
      case DISTINCT -> new DistinctSketch();
      case SUM, MIN, MAX -> throw new IllegalArgumentException(kind + " has no sketch");
    };
  }

  /** What an aggregate takes of an event that has its field: the units, or else their hash. */
  public static long item(Aggregate aggregate, Event event) {
    int field = aggregate.field();
    if (aggregate.kind() != Aggregate.Kind.DISTINCT) {
      return event.number(field);
    }
    return event.isNumber(field)
        ? DistinctSketch.hash(event.number(field))
        : DistinctSketch.hash(
            event.textBuffer(field), event.textStart(field), event.textLength(field));
  }

  /** In the units of the measure's results. It carries the sketch, which stays in whole units. */
  public static Bound of(Sketch sketch, Job job, Measure measure, double confidence) {
    return bare(sketch, job, measure, confidence).withSketch(new SketchBytes(sketch.toBytes()));
  }

  /** The same without the sketch. */
  public static Bound bare(Sketch sketch, Job job, Measure measure, double confidence) {
    if (sketch instanceof PercentileSketch values && values.isComplete()) {
      return values.boundOfComplete(measure.numerator().fraction(), measure.factor());
    }
    Field field = job.fields().get(measure.numerator().field());
    Bound units =
        sketch instanceof PercentileSketch values
            ? values.bound(measure.numerator().fraction(), confidence, field.min(), field.max())
            : ((DistinctSketch) sketch).bound(confidence);
    return measure.factor().isOne() ? units : scaled(units, measure.factor());
  }

  private static Bound scaled(Bound units, RationalFactor factor) {
    double estimate = scaled(units.estimate(), factor);
    double low = units.low() == Bound.NO_LOW ? Bound.NO_LOW : scaled(units.low(), factor);
    double high = scaled(units.high(), factor);
    return units.isExact() || low < high
        ? new Bound(estimate, low, high)
        : new Bound(estimate, Math.nextDown(low), Math.nextUp(high));
  }

  private static double scaled(double units, RationalFactor factor) {
    return units < 0 ? -factor.apply(-units, 1) : factor.apply(units, 1);
  }

  /** Whether reading the events again could not narrow a bound. */
  public static boolean isSettled(Bound bound) {
    return bound.sketch() == null ? bound.isExact() : Sketch.isComplete(bound.sketch().bytes());
  }
}
