package dev.weir.core.aggregate;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;

/**
 * What one kind of aggregate keeps for each group. It has two forms: a {@link StateColumn} takes
 * events, and a {@link TotalColumn} takes the bounds of finished windows.
 *
 * <p>A column owns its layout, so a new kind may keep a histogram or a sketch of any size. Adding
 * an {@link Aggregate.Kind} fails to compile until it has a function here.
 */
public sealed interface AggregateFunction {
  static AggregateFunction of(Aggregate aggregate) {
    return switch (aggregate.kind()) {
      case SUM -> new Sum();
      case MIN, MAX -> new Extreme(aggregate.kind());
      case PERCENTILE, DISTINCT -> new Sketched(aggregate);
    };
  }

  StateColumn newState();

  /** For a measure of this function, in the units of its results. */
  TotalColumn newTotals(Job job, Measure measure, double confidence);

  /** A sum, or a count, which is a sum of ones. */
  record Sum() implements AggregateFunction {
    @Override
    public SumColumn newState() {
      return new SumColumn();
    }

    @Override
    public SumTotals newTotals(Job job, Measure measure, double confidence) {
      return new SumTotals();
    }
  }

  /** A percentile or a distinct count. */
  record Sketched(Aggregate aggregate) implements AggregateFunction {
    @Override
    public SketchColumn newState() {
      return new SketchColumn(aggregate);
    }

    @Override
    public SketchTotals newTotals(Job job, Measure measure, double confidence) {
      return new SketchTotals(job, measure, confidence);
    }
  }

  /** A MIN or a MAX. */
  record Extreme(Aggregate.Kind kind) implements AggregateFunction {
    @Override
    public ExtremeColumn newState() {
      return new ExtremeColumn(kind);
    }

    @Override
    public ExtremeTotals newTotals(Job job, Measure measure, double confidence) {
      return new ExtremeTotals(job, measure);
    }
  }
}
