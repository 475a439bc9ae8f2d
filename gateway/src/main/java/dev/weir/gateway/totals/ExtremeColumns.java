package dev.weir.gateway.totals;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning.Terms;
import dev.weir.core.job.ResultColumn;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How exact rollups keep a query's {@code MIN} and {@code MAX}, for bills. Each is a <em>mark</em>
 * that only grows as windows are added: 0 for null, a positive whole number for a value, and
 * infinity once some window's is not known exactly.
 */
public final class ExtremeColumns {

  /** Undoing a scale leaves whole numbers below this exact. */
  private static final long MOST_UNITS = 1L << 50;

  private final Job job;
  private final Query query;
  private final int[] columns;
  private final List<Measure> measures;

  ExtremeColumns(Job job, Query query, List<ResultColumn> all) {
    this.query = query;
    this.job = job;
    columns =
        IntStream.range(0, all.size())
            .filter(
                column ->
                    all.get(column)
                        .measure()
                        .filter(its -> !its.isOfSums() && !its.numerator().isSketch())
                        .isPresent())
            .toArray();
    measures = IntStream.of(columns).mapToObj(at -> all.get(at).measure().orElseThrow()).toList();
  }

  public int size() {
    return columns.length;
  }

  /** Where it has an extreme of some version of the job, or -1. */
  public int indexOf(Job theirs, Query asking, Aggregate extreme) {
    return IntStream.range(0, size())
        .filter(index -> measures.get(index).numerator().kind() == extreme.kind())
        .filter(
            index ->
                Terms.of(job, query, measures.get(index).numerator())
                    .equals(Terms.of(theirs, asking, extreme)))
        .findFirst()
        .orElse(-1);
  }

  /** Those of groups without a row too. */
  boolean areExactIn(ShardResult result) {
    return columns.length == 0
        || (result.summary().listsEveryGroup()
            && IntStream.of(columns).allMatch(column -> result.rows().widest(column) == 0));
  }

  double markOf(ShardRows rows, int row, int index) {
    ServedBound bound = rows.bound(row, columns[index]);
    double units = Math.rint(bound.estimate() / measures.get(index).scale());
    if (bound.isNull()) {
      return 0;
    }
    return bound.isExact() && Math.abs(units) < MOST_UNITS
        ? (double) (measures.get(index).numerator().oriented((long) units) + 2 * MOST_UNITS)
        : Double.POSITIVE_INFINITY;
  }

  /** NaN for null, and infinite if it is not known. */
  public double unitsOf(double mark, int index) {
    if (mark == 0 || Double.isInfinite(mark)) {
      return mark == 0 ? Double.NaN : mark;
    }
    return (double) measures.get(index).numerator().oriented((long) mark - 2 * MOST_UNITS);
  }
}
