package dev.weir.core.recount;

import dev.weir.core.aggregate.SketchColumn;
import dev.weir.core.aggregate.StateColumn;
import dev.weir.core.sketch.Sketch;
import java.math.BigDecimal;
import java.util.List;

/**
 * One row of some {@link ExactTotals}, with the state behind it. Nobody may change its sketches.
 *
 * @param values of the query's measures, or null. That of a sketch is only its estimate
 * @param columns of each measure's numerator
 * @param number its place in the columns
 */
public record ExactGroup(List<BigDecimal> values, List<StateColumn> columns, int number) {

  public Sketch sketch(int measure) {
    return ((SketchColumn) columns.get(measure)).get(number);
  }

  /** See {@link SketchColumn#drawn}. */
  public Sketch drawn(int measure) {
    return ((SketchColumn) columns.get(measure)).drawn(number);
  }
}
