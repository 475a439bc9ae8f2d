package dev.weir.engine.merge;

import dev.weir.core.arrival.edge.EdgeAllowance;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** What a query's answer promises about a window that lies beside an unsound cut. */
final class UncertainCutAnswer {
  private final List<ResultColumn> columns;
  private final double target;
  private final EdgeAllowance allowance;
  private final Reason cause;

  /** Rows share their sets of reasons. */
  private final Map<Set<Reason>, Set<Reason>> shared = new HashMap<>();

  UncertainCutAnswer(Job job, Query query, RecordLimits limits, WindowEdges edges, Reason cause) {
    this.cause = cause;
    columns = query.columns();
    target = query.stated().target();
    allowance =
        new EdgeAllowance(job, limits, columns.stream().map(ResultColumn::measure).toList(), edges);
  }

  Result.Row widen(Result.Row row) {
    List<Bound> bounds = allowance.widen(row.measures());
    boolean onTarget =
        IntStream.range(0, bounds.size())
            .allMatch(
                i ->
                    bounds.get(i).isWithin(target)
                        || bounds.get(i).arm() <= columns.get(i).absoluteTarget());
    return new Result.Row(
        row.group(), bounds, Result.Basis.EXTRAPOLATED, flagged(row.reasons(), onTarget));
  }

  /** Widens what a {@code window} record says. The rows stay as they are. */
  SignedSumAnswer widen(SignedSumAnswer signed) {
    Result.Answer answer = signed.answer();
    Map<String, Result.Unlisted> most = new LinkedHashMap<>(answer.unlisted());
    Map<String, Double> least = new HashMap<>(signed.leastUnlisted());
    for (ResultColumn column : columns) {
      if (column.isAdditive() && most.containsKey(column.name())) {
        Measure sum = column.measure().orElseThrow();
        most.put(column.name(), most.get(column.name()).plus(allowance.above(sum)));
        if (allowance.job().isSigned(sum)) {
          double low = least.getOrDefault(column.name(), 0.0) - allowance.below(sum);
          least.put(column.name(), Math.max(Bound.NO_LOW, low));
        }
      }
    }
    most.computeIfPresent(
        Result.Unlisted.EVENTS,
        (name, was) -> was.plus(allowance.edges().mayLack() * allowance.limits().mostItems()));
    boolean onTarget =
        answer.rows().stream().noneMatch(row -> widen(row).reasons().contains(Reason.ACCURACY));
    return new SignedSumAnswer(
        new Result.Answer(answer.query(), answer.rows(), most, flagged(answer.reasons(), onTarget)),
        least);
  }

  private Set<Reason> flagged(Set<Reason> reasons, boolean onTarget) {
    Set<Reason> more = EnumSet.of(cause);
    more.addAll(reasons);
    if (!onTarget) {
      more.add(Reason.ACCURACY);
    }
    return shared.computeIfAbsent(more, same -> same);
  }
}
