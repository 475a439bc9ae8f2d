package dev.weir.core.compose;

import dev.weir.core.edge.WindowEdges;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Turns the groups' totals for a window into one query's rows, bounds and flags. */
final class ComposedWindowBuilder {

  /**
   * The indexes, among a pane's measures, of a stated measure's numerator, its denominator and
   * their ratio. They apply once the two parts of each signed sum have been put together.
   *
   * @param bottom -1 if the measure is not a ratio, and then so is {@code ratio}
   * @param isNullable whether a group can have events and yet no value for it
   */
  private record Source(
      int top, int bottom, int ratio, boolean isNullable, RationalFactor factor) {}

  private final PaneColumns columns;
  private final ComposedQuery composition;
  private final Query stated;
  private final List<Source> sources;
  private final HavingAndTopNSelector selector;

  ComposedWindowBuilder(PaneColumns columns) {
    this.columns = columns;
    composition = columns.composition;
    stated = composition.stated();
    sources = stated.measures().stream().map(this::sourceOf).toList();
    selector = new HavingAndTopNSelector(composition);
  }

  private Source sourceOf(Measure measure) {
    Aggregate top = measure.numerator();

    return new Source(
        composition.paneMeasureOf(top, Optional.empty()),
        measure.denominator().map(d -> composition.paneMeasureOf(d, Optional.empty())).orElse(-1),
        measure.denominator().isEmpty()
            ? -1
            : composition.paneMeasureOf(top, measure.denominator()),
        columns.compiled.valuesIn(top).isPresent(),
        measure.factor());
  }

  /**
   * Builds a window.
   *
   * @param drawnOn the panes that can hold its events
   * @param during the panes from its start to its end
   * @param sinceLast the panes since the previous window closed; for a query's first window, the
   *     same as {@code drawnOn}
   */
  ComposedWindow build(
      long endMs,
      SliceTotals totals,
      PaneInputCounts drawnOn,
      PaneInputCounts during,
      PaneInputCounts sinceLast) {
    List<Bound> unseen = mostOfAny(totals.others(), drawnOn.missing);
    SignedSumAnswer whole = SignedSumAnswer.of(columns.job, paneAnswer(totals, unseen, drawnOn));
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    for (Result.Row row : whole.answer().rows()) {
      candidates.add(
          new HavingAndTopNSelector.Candidate(evaluator(row), row.measures().get(0).low() > 0));
    }
    PostAggregateEvaluator ofUnseen = candidates.remove(candidates.size() - 1).row();
    List<HavingAndTopNSelector.Selected> selected =
        selector.select(candidates, Optional.of(ofUnseen).filter(row -> unseen.get(0).high() > 0));

    Set<Reason> offTarget = EnumSet.of(Reason.ACCURACY);
    offTarget.addAll(drawnOn.reasons);
    BitSet uncertain = new BitSet();
    List<Result.Row> rows = new ArrayList<>();
    for (HavingAndTopNSelector.Selected each : selected) {
      uncertain.set(rows.size(), each.uncertain());
      rows.add(row(each, drawnOn, offTarget));
    }
    Map<String, Result.Unlisted> most = new LinkedHashMap<>();
    Map<String, Double> least = new LinkedHashMap<>();
    boundUnlisted(whole, most, least);
    boolean mayLackARow =
        drawnOn.unlisted[0] > 0
            && (!columns.breakdown
                || columns.others.length > 0
                || ((selector.selects() || most.isEmpty() || drawnOn.unopened > 0)
                    && selector.mayQualify(ofUnseen, candidates)));
    boolean isOffTarget =
        rows.stream().anyMatch(row -> row.reasons().contains(Reason.ACCURACY))
            || totals.hasDropped()
            || mayLackARow;
    var answer = new Result.Answer(stated, rows, most, isOffTarget ? offTarget : drawnOn.reasons);
    return new ComposedWindow(
        composition,
        endMs,
        result(endMs, answer, drawnOn, during),
        uncertain,
        least,
        Math.round(sinceLast.late),
        Math.round(sinceLast.wild),
        sinceLast.lateError(),
        LateAge.timesOf(sinceLast.lateAges, endMs - composition.windows().slideMs(), endMs),
        drawnOn.obstacle);
  }

  private Result result(
      long endMs, Result.Answer answer, PaneInputCounts drawnOn, PaneInputCounts during) {
    WindowEdges edges = drawnOn.edges.orElse(WindowEdges.SOUND);
    return new Result(
            composition.windows().startOf(endMs),
            0,
            during.events,
            during.decoded,
            during.unopened,
            Double.isFinite(drawnOn.missing)
                ? OptionalLong.of((long) drawnOn.missing)
                : OptionalLong.empty(),
            drawnOn.unread,
            0,
            List.of(answer))
        .withInvalid(during.invalid)
        .withEdges(composition.eventTime().isPresent() ? edges.inEventTime() : edges);
  }

  /** Bounds that hold for any one of the groups that have no row. */
  private List<Bound> mostOfAny(List<GroupTotalOverPanes> others, double eventsMissing) {
    double[] most = new double[columns.measures()];
    for (GroupTotalOverPanes other : others) {
      List<Bound> bounds = other.bounds(eventsMissing);
      for (int measure : columns.sums) {
        most[measure] = Math.max(most[measure], bounds.get(measure).high());
      }
    }
    GroupTotalOverPanes any = new GroupTotalOverPanes(columns, 0);
    any.allowFor(new AbsentGroupAllowance(columns, measure -> most[measure], false));
    return any.bounds(eventsMissing);
  }

  /**
   * The window as a merger would give it if it were one pane. An extra last row bounds any group
   * that was never seen.
   */
  private Result.Answer paneAnswer(
      SliceTotals totals, List<Bound> unseen, PaneInputCounts drawnOn) {
    List<Result.Row> rows = new ArrayList<>();
    totals
        .groups()
        .forEach((group, total) -> rows.add(unjudged(group, total.bounds(drawnOn.missing))));
    rows.add(unjudged(null, unseen));
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (int measure : columns.sums) {
      double together = drawnOn.unlisted[measure] + totals.dropped(measure);
      boolean isLearned = !columns.breakdown && !totals.hasDropped();
      double likely = isLearned ? Math.min(together, unseen.get(measure).high()) : together;
      unlisted.put(columns.nameOf(measure), new Result.Unlisted(together, together, likely));
    }
    return new Result.Answer(columns.query, rows, unlisted, Set.of());
  }

  private static Result.Row unjudged(List<String> group, List<Bound> bounds) {
    return new Result.Row(group, bounds, Result.Basis.SAMPLED, Set.of());
  }

  private PostAggregateEvaluator evaluator(Result.Row row) {
    List<ExactOrIntervalNumber> values = new ArrayList<>(sources.size());
    sources.forEach(source -> values.add(value(source, row.measures())));
    return new PostAggregateEvaluator(columns.job, stated.groupBy(), row.group(), values);
  }

  private static ExactOrIntervalNumber value(Source source, List<Bound> bounds) {
    Bound top = bounds.get(source.top());
    boolean mayBeNull =
        Double.isNaN(top.estimate()) || (source.isNullable() && top.low() <= 0 && top.high() >= 0);
    ExactOrIntervalNumber value = ExactOrIntervalNumber.of(top, mayBeNull);
    if (source.bottom() >= 0) {
      Bound bottom = bounds.get(source.bottom());
      Bound ratio = bounds.get(source.ratio());
      value =
          top.isExact() || bottom.isExact() || ratio.isExact()
              ? value.times(ExactOrIntervalNumber.of(bottom, false).reciprocal())
              : ExactOrIntervalNumber.of(ratio, mayBeNull || bottom.low() == 0);
    }
    return value.times(source.factor());
  }

  private Result.Row row(
      HavingAndTopNSelector.Selected selected, PaneInputCounts drawnOn, Set<Reason> offTarget) {
    List<Bound> bounds = new ArrayList<>();
    boolean onTarget = true;
    for (ComposedQuery.Column column : composition.columns()) {
      Bound bound = selected.value(column).toBound();
      bounds.add(bound);
      onTarget &=
          column.value() instanceof PostAggregateExpression.Rank || isOnTarget(bound, column);
    }
    Result.Basis basis = Result.Basis.SAMPLED;
    if (drawnOn.unopened > 0 || drawnOn.missing > 0) {
      basis = Result.Basis.EXTRAPOLATED;
    } else if (!selected.uncertain() && bounds.stream().allMatch(Bound::isExact)) {
      basis = Result.Basis.EXACT;
    }
    return new Result.Row(
        selected.row().group(), bounds, basis, onTarget ? drawnOn.reasons : offTarget);
  }

  private boolean isOnTarget(Bound bound, ComposedQuery.Column column) {
    return bound.isWithin(stated.target()) || bound.arm() <= column.absoluteTarget();
  }

  /**
   * Fills in the bounds on unlisted groups. Only plain sums and counts get them, since no other
   * column adds up over groups.
   */
  private void boundUnlisted(
      SignedSumAnswer whole, Map<String, Result.Unlisted> most, Map<String, Double> least) {
    for (ComposedQuery.Column column : composition.columns()) {
      if (column.value() instanceof PostAggregateExpression.MeasureValue value
          && stated.measures().get(value.index()).isAdditive()) {
        String name =
            whole.answer().query().measures().get(sources.get(value.index()).top()).name();
        Result.Unlisted units = whole.answer().unlisted().get(name);
        RationalFactor factor = stated.measures().get(value.index()).factor();
        double together = factor.apply(units.together(), 1);
        most.put(
            column.name(),
            new Result.Unlisted(together, together, factor.apply(units.likely(), 1)));
        double below = -whole.leastUnlisted().getOrDefault(name, 0.0);
        if (below > 0) {
          boolean isOpen = below == -Bound.NO_LOW;
          least.put(column.name(), isOpen ? Bound.NO_LOW : -factor.apply(below, 1));
        }
      }
    }
  }
}
