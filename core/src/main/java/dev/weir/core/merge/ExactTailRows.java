package dev.weir.core.merge;

import dev.weir.core.aggregate.ExtremeColumn;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import java.util.List;
import java.util.Set;

/**
 * The fast path for a row of the tail that has all its events. It only accepts: a row with a value
 * that a double may have rounded is left to the {@link ResultBuilder}.
 */
final class ExactTailRows {
  private static final double EXACT_BELOW = 0x1p53;

  /**
   * A measure by its sources.
   *
   * @param values counts the values in the top; negative if that cannot be null
   * @param bottom negative if it is no ratio
   */
  private record Quotient(int top, int values, int bottom, double times, double over) {}

  private final Job job;
  private final List<Measure> measures;
  private final TailGroups tail;
  private final ExtremeColumn[] states;
  private final ResultRows rows;
  private final ResultRows.Flags flags;
  private final Quotient[] quotients;
  private final double[] row;
  private int flagCode = -1;

  /** {@code states} has a column for each MIN or MAX. */
  ExactTailRows(
      CompiledJob compiled,
      CompiledJob.Output output,
      TailGroups tail,
      ExtremeColumn[] states,
      ResultRows rows,
      Set<Result.Reason> reasons) {
    job = compiled.job();
    measures = output.query().measures();
    this.tail = tail;
    this.states = states;
    this.rows = rows;
    flags = new ResultRows.Flags(Result.Basis.EXACT, reasons);
    quotients = measures.stream().map(m -> quotient(compiled, output, m)).toArray(Quotient[]::new);
    row = new double[quotients.length];
  }

  private static Quotient quotient(CompiledJob compiled, CompiledJob.Output output, Measure of) {
    return new Quotient(
        output.sourceOf().get(of.numerator()),
        compiled.valuesIn(of.numerator()).map(output.sourceOf()::get).orElse(-1),
        of.denominator().map(output.sourceOf()::get).orElse(-1),
        of.factor().numerator().doubleValue(),
        of.factor().denominator().doubleValue());
  }

  /** Appends a group's row, and says whether it could. */
  boolean append(int group) {
    for (int measure = 0; measure < row.length; measure++) {
      if (!(states[measure] == null ? divide(group, measure) : takeState(group, measure))) {
        return false;
      }
    }
    flagCode = flagCode < 0 ? rows.codeOf(flags) : flagCode;
    GroupNames names = tail.names();
    int number = rows.append(names.buffer(), names.start(group), names.length(group), flagCode);
    for (int measure = 0; measure < row.length; measure++) {
      rows.setExact(number, measure, row[measure]);
    }
    return true;
  }

  private boolean divide(int group, int measure) {
    Quotient of = quotients[measure];
    double above = of.times() * tail.value(group, of.top());
    double below = of.over() * (of.bottom() < 0 ? 1 : tail.value(group, of.bottom()));
    boolean isNull = below == 0 || (of.values() >= 0 && tail.value(group, of.values()) == 0);
    row[measure] = isNull ? Double.NaN : above / below;
    return above < EXACT_BELOW && below < EXACT_BELOW;
  }

  private boolean takeState(int group, int measure) {
    Bound bound = states[measure].bound(group, job, measures.get(measure), 0);
    row[measure] = bound.estimate();
    return bound.isExact();
  }
}
