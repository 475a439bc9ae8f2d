package dev.weir.core.arrival.edge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.SourceReach;
import dev.weir.core.job.Sources;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Turns bounds on the events between two cuts into bounds on those that arrived between the two
 * boundaries. Each offset in doubt gets its worst case.
 *
 * @param columns the measure that each bound of a row is of; empty for one that is computed
 * @param spared the measures to which no source that is in doubt can add
 */
public record EdgeAllowance(
    Job job,
    RecordLimits limits,
    List<Optional<Measure>> columns,
    WindowEdges edges,
    Set<Measure> spared) {
  public EdgeAllowance(
      Job job, RecordLimits limits, List<Optional<Measure>> columns, WindowEdges edges) {
    this(job, limits, columns, edges, sparedAmong(job, columns, edges));
  }

  private static Set<Measure> sparedAmong(
      Job job, List<Optional<Measure>> columns, WindowEdges edges) {
    if (edges.sources() == Sources.ALL) {
      return Set.of();
    }
    SourceReach reach = new SourceReach(job.sources(), job.fields());
    return columns.stream()
        .flatMap(Optional::stream)
        .filter(
            m ->
                m.aggregates()
                    .allMatch(a -> (reach.of(Condition.ALWAYS, a) & edges.sources()) == 0))
        .collect(Collectors.toSet());
  }

  /** The most by which the truth of a sum or a count can exceed what the cuts hold. */
  public double above(Measure sum) {
    return worth(sum, edges.mayLack() + (job.isSigned(sum) ? edges.mayHoldExtra() : 0));
  }

  /** The most by which it can fall short of that. */
  public double below(Measure sum) {
    return job.isSigned(sum) ? above(sum) : worth(sum, edges.mayHoldExtra());
  }

  private double worth(Measure sum, double events) {
    return spared.contains(sum)
        ? 0
        : sum.factor().apply(events * limits.mostPerRecord(sum.numerator()), 1);
  }

  /** Widens one row's bounds, and leaves its estimates. */
  public List<Bound> widen(List<Bound> row) {
    return IntStream.range(0, row.size()).mapToObj(column -> widen(row, column)).toList();
  }

  private Bound widen(List<Bound> row, int column) {
    Bound bound = row.get(column);
    if (columns.get(column).filter(spared::contains).isPresent()) {
      return bound;
    }
    Optional<Measure> given = columns.get(column).filter(Measure::isOfSums);
    double floor = given.filter(measure -> !job.isSigned(measure)).isPresent() ? 0 : Bound.NO_LOW;
    if (given.filter(Measure::isAdditive).isPresent()) {
      Bound sum = Double.isNaN(bound.low()) ? Bound.exact(0) : bound;
      return new Bound(
          bound.estimate(),
          Math.max(floor, sum.low() - below(given.get())),
          sum.high() + above(given.get()));
    }
    return given
        .filter(ratio -> !job.isSigned(ratio))
        .flatMap(ratio -> fromParts(row, ratio))
        .filter(ratio -> ratio.low() <= bound.estimate() && bound.estimate() <= ratio.high())
        .map(ratio -> new Bound(bound.estimate(), ratio.low(), ratio.high()))
        .orElse(new Bound(bound.estimate(), floor, Double.POSITIVE_INFINITY));
  }

  /** Empty unless the row also has the ratio's numerator and denominator. */
  private Optional<Bound> fromParts(List<Bound> row, Measure ratio) {
    return units(row, ratio.numerator())
        .flatMap(
            top ->
                ratio
                    .denominator()
                    .flatMap(bottom -> units(row, bottom))
                    .map(bottom -> top.over(bottom, ratio.factor())));
  }

  private Optional<Bound> units(List<Bound> row, Aggregate sum) {
    for (int column = 0; column < row.size(); column++) {
      Measure measure = columns.get(column).orElse(null);
      if (measure != null && measure.isAdditive() && measure.numerator().equals(sum)) {
        Bound wide = widen(row, column);
        double scale = measure.scale();
        return Optional.of(
            new Bound(wide.estimate() / scale, wide.low() / scale, wide.high() / scale));
      }
    }
    return Optional.empty();
  }
}
