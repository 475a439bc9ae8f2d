package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.SketchBytes;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.signed.SignedSumAnswer;
import dev.weir.core.sketch.Sketch;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Turns the groups' totals for a window into one query's rows, bounds and flags. */
final class ComposedWindowBuilder {

  /** So many rows are objects at a time. */
  private static final int ROWS_AT_ONCE = 16 * GroupBatch.BLOCK_GROUPS;

  private final PaneColumns columns;
  private final ComposedQuery composition;
  private final Query stated;
  private final boolean hasSketches;

  private final StatedMeasures measures;
  private final HavingAndTopNSelector selector;

  ComposedWindowBuilder(PaneColumns columns) {
    this.columns = columns;
    composition = columns.composition;
    stated = composition.stated();
    hasSketches = stated.hasSketches();
    measures = new StatedMeasures(columns);
    selector = new HavingAndTopNSelector(composition);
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
      PaneInputCounts sinceLast,
      InvalidNearby nearby) {
    RecordLimits limits = columns.limitsOfWindow(endMs);
    MissingEvents missing = MissingEvents.of(columns, drawnOn, limits);
    List<Bound> unseen = mostOfAny(totals.others(), missing);
    SignedSumAnswer whole = SignedSumAnswer.of(columns.job, unlistedOf(totals, unseen, drawnOn));
    List<HavingAndTopNSelector.Candidate> candidates = candidates(totals.groups(), missing);
    PostAggregateEvaluator ofUnseen = measures.evaluator(null, unseen);
    var rows =
        new ComposedRows(composition, measures, candidates.size(), drawnOn, totals.hasDropped());
    if (composition.top().isPresent()) {
      selector.select(
          candidates, Optional.of(ofUnseen).filter(row -> unseen.get(0).high() > 0), rows::add);
    } else {
      addAll(totals.groups(), candidates, missing, rows);
    }
    Map<String, Result.Unlisted> most = new LinkedHashMap<>();
    Map<String, Double> least = new LinkedHashMap<>();
    boundUnlisted(whole, most, least);
    boolean hasNoSum = most.isEmpty();
    if (stated.hasSketches()) {
      most.put(Result.Unlisted.EVENTS, whole.answer().unlisted().get(columns.nameOf(0)));
    }
    boolean mayLackARow =
        drawnOn.unlisted[0] > 0
            && (!columns.breakdown
                || columns.others.length > 0
                || ((selector.selects() || hasNoSum || drawnOn.unopened > 0)
                    && selector.mayQualify(ofUnseen, candidates)));
    boolean isOffTarget = rows.hasOneOffTarget() || totals.hasDropped() || mayLackARow;
    var answer = new Result.Answer(stated, rows.rows(), most, rows.reasons(true, isOffTarget));
    return new ComposedWindow(
        composition,
        endMs,
        result(endMs, answer, drawnOn, during),
        rows.uncertain(),
        least,
        Math.round(sinceLast.late),
        Math.round(sinceLast.wild),
        sinceLast.lateError(),
        LateAge.timesOf(sinceLast.lateAges, endMs - composition.windows().slideMs(), endMs),
        bySource(during, sinceLast),
        sinceLast.lateByGroup,
        nearby,
        limits,
        drawnOn.obstacle);
  }

  private static Map<String, SubsetCounts> bySource(
      PaneInputCounts during, PaneInputCounts sinceLast) {
    Map<String, SubsetCounts> all = new TreeMap<>();
    during.bySource.forEach(
        (name, its) -> all.put(name, new SubsetCounts(its.events(), its.invalid(), 0, 0)));
    sinceLast.bySource.forEach(
        (name, its) ->
            all.merge(name, new SubsetCounts(0, 0, its.late(), its.wild()), SubsetCounts::plus));
    return all;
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
  private List<Bound> mostOfAny(List<GroupTotalOverPanes> others, MissingEvents missing) {
    double[] most = new double[columns.measures()];
    for (GroupTotalOverPanes other : others) {
      List<Bound> bounds = other.bounds(missing);
      for (int measure : columns.sums) {
        most[measure] = Math.max(most[measure], bounds.get(measure).high());
      }
    }
    GroupTotalOverPanes any = new GroupTotalOverPanes(columns, 0);
    any.allowFor(new AbsentGroupAllowance(columns, measure -> most[measure], false));
    return any.bounds(missing);
  }

  /** The window as a merger would give it if it were one pane, but without its rows. */
  private Result.Answer unlistedOf(
      SliceTotals totals, List<Bound> unseen, PaneInputCounts drawnOn) {
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (int measure : columns.sums) {
      double together = drawnOn.unlisted[measure] + totals.dropped(measure);
      boolean isLearned = !columns.breakdown && !totals.hasDropped();
      double likely = isLearned ? Math.min(together, unseen.get(measure).high()) : together;
      unlisted.put(columns.nameOf(measure), new Result.Unlisted(together, together, likely));
    }
    return new Result.Answer(columns.query, List.of(), unlisted, Set.of());
  }

  /** Each is made when it is asked for, since all of them together would be too large. */
  private List<HavingAndTopNSelector.Candidate> candidates(
      PaneTotals groups, MissingEvents missing) {
    int rivals = groups.size();
    double factor = ConfidenceConstants.widthToChooseAmong(rivals, columns.query.confidence());
    return new AbstractList<>() {
      @Override
      public HavingAndTopNSelector.Candidate get(int number) {
        List<Bound> bounds = groups.get(number).bounds(missing);
        List<String> key = groups.key(number);
        PostAggregateEvaluator own = measures.evaluator(key, bounds);
        PostAggregateEvaluator joint =
            isChosenByBounds(groups.get(number), missing)
                ? measures.evaluator(key, toChooseAmong(rivals, factor, bounds))
                : own;
        return new HavingAndTopNSelector.Candidate(joint, own, bounds.get(0).low() > 0);
      }

      @Override
      public int size() {
        return groups.size();
      }
    };
  }

  private boolean isChosenByBounds(GroupTotalOverPanes group, MissingEvents missing) {
    return selector.selects() && (missing.all() > 0 || hasSketches || !group.isPlain());
  }

  /** By how many the certain rows of a window with no top-N outnumber the others, if it matters. */
  private long leadOfCertain(
      PaneTotals groups, List<HavingAndTopNSelector.Candidate> candidates, MissingEvents missing) {
    if (!selector.selects()
        || IntStream.range(0, groups.size())
            .noneMatch(n -> isChosenByBounds(groups.get(n), missing))) {
      return 0;
    }
    int[] each = new int[groups.size()];
    GroupBatch.forEachNumber(
        each.length, columns.lanes, n -> each[n] = selector.certaintyOf(candidates.get(n)));
    return IntStream.of(each).sum();
  }

  /** A group's bounds, such that those of all its rivals hold with them. Extremes never miss. */
  private List<Bound> toChooseAmong(int rivals, double factor, List<Bound> own) {
    double confidence = ConfidenceConstants.toChooseAmong(rivals, columns.query.confidence());
    List<Bound> wide = new ArrayList<>(own);
    for (int m = 0; m < wide.size(); m++) {
      Measure measure = columns.query.measures().get(m);
      SketchBytes bytes = own.get(m).sketch();
      if (measure.isOfSums()) {
        wide.set(m, own.get(m).widened(factor, 0));
      } else if (bytes != null && !own.get(m).isExact()) {
        Sketch sketch = Sketch.fromBytes(bytes.bytes());
        wide.set(m, SketchBounds.bare(sketch, columns.job, measure, confidence).withSketch(bytes));
      }
    }
    return wide;
  }

  /** For a window with no top-N, where each row depends only on its own group. */
  private void addAll(
      PaneTotals groups,
      List<HavingAndTopNSelector.Candidate> candidates,
      MissingEvents missing,
      ComposedRows rows) {
    boolean isSimple = measures.hasOnlyMeasures() && !selector.selects();
    long lead = leadOfCertain(groups, candidates, missing);
    IntFunction<ComposedRows.Finished> rowOrNull =
        isSimple
            ? n -> rows.finish(measures.columnsOf(groups.get(n), missing), false)
            : n ->
                selector
                    .passing(candidates.get(n))
                    .map(row -> rows.finish(row.shownAmong(lead)))
                    .orElse(null);
    GroupNames names = groups.names();
    rows.rows().names().reserve(names.size(), isSimple ? names.start(names.size()) : 0);
    for (int from = 0; from < groups.size(); from += ROWS_AT_ONCE) {
      int first = from;
      var finished = new ComposedRows.Finished[Math.min(ROWS_AT_ONCE, groups.size() - first)];
      GroupBatch.forEachNumber(
          finished.length, columns.lanes, i -> finished[i] = rowOrNull.apply(first + i));
      for (int i = 0; i < finished.length; i++) {
        if (finished[i] != null) {
          rows.add(names.buffer(), names.start(first + i), names.length(first + i), finished[i]);
        }
      }
    }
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
            whole.answer().query().measures().get(measures.numeratorOf(value.index())).name();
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
