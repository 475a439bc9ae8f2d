package dev.weir.core.compose;

import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.recount.ExactGroup;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.sketch.Sketch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * A job's only query, asked once of a past range. It says what must be added up, and makes rows of
 * those sums, whether they are exact or bounds. Its windows are those that start in the range, as
 * in a bill. If it names no window, the range is its window. For any thread.
 */
public final class AdHocQuery {

  /** A window, and the classes of the events in it. */
  public record Period(long fromMs, long toMs, LongPredicate classes) {}

  /** Each is null if it is SQL's null. An end is also null if it is open. */
  public record Value(BigDecimal estimate, BigDecimal low, BigDecimal high) {}

  /** It is uncertain if bounds cannot tell whether it passes {@code HAVING} or is in the top N. */
  public record Row(List<String> group, List<Value> values, boolean uncertain) {}

  /** Of each aggregate, in whole units. */
  public record GroupBounds(Map<List<String>, List<Bound>> byGroup, List<Bound> ofUnseenGroup) {}

  private static final long END_OF_TIME_MS = Long.MAX_VALUE / 4;

  private final CompiledJob compiled;
  private final QueryVersion version;
  private final ComposedQuery composition;
  private final BilledColumns columns;
  private final Query sums;
  private final Period range;

  /** Empty if the range is the window. */
  private final Optional<BilledWindows> windows;

  private final boolean isOfRest;
  private final LongUnaryOperator rowsMs;

  public AdHocQuery(Job job, long fromMs, long toMs) {
    this(job, fromMs, toMs, false, any -> fromMs);
  }

  private AdHocQuery(Job job, long fromMs, long toMs, boolean isOfRest, LongUnaryOperator rowsMs) {
    this.rowsMs = rowsMs;
    this.isOfRest = isOfRest;
    compiled = new CompiledJob(job);
    version = new QueryVersion(job, job.queries().get(0));
    composition = version.composition();
    columns = new BilledColumns(version, List.of());
    sums = columns.sumsIn(version).orElseThrow();
    range = new Period(fromMs, toMs, any -> true);
    windows =
        version.windows().equals(WindowSpec.WHOLE_RANGE)
            ? Optional.empty()
            : Optional.of(windowsIn(fromMs, toMs));
  }

  private BilledWindows windowsIn(long fromMs, long toMs) {
    var series = WindowSeries.of(JobVersions.of(compiled, 0), version.query().name()).get(0);
    var found = new BilledWindows(series, fromMs, toMs, false);
    if (found.isEmpty()) {
      throw new SetupException("No window starts between --from and --to. Give a longer range.");
    }
    return found;
  }

  /** In event time, the same over all later records, among which it can find only late events. */
  public Optional<AdHocQuery> ofRestOfLog() {
    return composition
        .eventTime()
        .map(any -> new AdHocQuery(job(), range.fromMs(), range.toMs(), true, rowsMs));
  }

  /** The same, where a function of a record's timestamp gives the time whose rows it joins. */
  public AdHocQuery joiningAt(LongUnaryOperator otherRowsMs) {
    return new AdHocQuery(job(), range.fromMs(), range.toMs(), isOfRest, otherRowsMs);
  }

  public LongUnaryOperator rowsMs() {
    return rowsMs;
  }

  /** Whether it matters in which pane of the range an event is. */
  public boolean tellsPanesApart() {
    return windows.isPresent() && !isOfRest;
  }

  public CompiledJob compiled() {
    return compiled;
  }

  public Job job() {
    return version.job();
  }

  /** The earliest timestamp of a record that can count. */
  public long openMs() {
    return isOfRest ? lastCloseMs() : windows.map(BilledWindows::openMs).orElse(range.fromMs());
  }

  /** No record that is stamped at or after this can count. */
  public long closeMs() {
    return isOfRest ? END_OF_TIME_MS : lastCloseMs();
  }

  private long lastCloseMs() {
    return windows.map(BilledWindows::closeMs).orElse(range.toMs());
  }

  /** A query with one measure for each of the {@link #aggregates}. */
  public Query sums() {
    return sums;
  }

  public List<Aggregate> aggregates() {
    return columns.aggregates();
  }

  /**
   * What each aggregate's bound must have, for every column's to have the stated confidence, even
   * if the query chose its row among so many groups.
   */
  public double confidenceOfSums(int groups) {
    return ConfidenceConstants.toChooseAmong(
        isSelective() ? groups : 1, composition.paneQuery().confidence());
  }

  public ExactTotals.Classifier classifier() {
    return windows
        .map(all -> all.classifier(version, Set.of()))
        .orElse(ExactTotals.Classifier.ALL_ALIKE);
  }

  /** The periods in which events of some classes count, perhaps with repeats. */
  public Stream<Period> periodsOf(Collection<Long> classes) {
    if (windows.isEmpty()) {
      return Stream.of(range);
    }
    return classes.stream()
        .flatMap(windows.get()::holding)
        .map(window -> new Period(window.fromMs(), window.toMs(), window.classes()));
  }

  /** Whether it has one row even if it finds no event, as in SQL. */
  public boolean isGrandTotal() {
    return windows.isEmpty() && composition.stated().groupBy().isEmpty();
  }

  public List<Field> groupFields() {
    return job().groupFields(composition.stated());
  }

  public List<String> columns() {
    return columns.names();
  }

  /** Whether a group may be left without a row. */
  public boolean isSelective() {
    return version.query().isSelective();
  }

  /** Whether its rows come in an order that it has asked for. */
  public boolean isOrdered() {
    return composition.top().isPresent();
  }

  /** In whole units. */
  public Bound boundOf(Aggregate aggregate, Sketch sketch, double confidence) {
    return SketchBounds.bare(sketch, job(), Measure.of("", aggregate), confidence);
  }

  /** One period's rows, from all of each group's events. Only sketches then have bounds. */
  public List<Row> exactRows(Map<List<String>, ExactGroup> sums) {
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    boolean isChosenByBounds = isSelective() && this.sums.hasSketches();
    sums.forEach(
        (group, its) -> {
          var own = columns.bounded(group, List.of(its), confidenceOfSums(1));
          var joint =
              isChosenByBounds
                  ? columns.bounded(group, List.of(its), confidenceOfSums(sums.size()))
                  : own;
          candidates.add(new HavingAndTopNSelector.Candidate(joint, own, true));
        });
    return select(candidates, Optional.empty());
  }

  /**
   * The same from bounds. A row is left out only if they show that it does not qualify.
   *
   * @param joint bounds that hold for all groups together
   */
  public List<Row> boundedRows(GroupBounds own, GroupBounds joint) {
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    own.byGroup()
        .forEach(
            (group, bounds) -> {
              var alone = evaluator(group, bounds);
              var row = isSelective() ? evaluator(group, joint.byGroup().get(group)) : alone;
              candidates.add(new HavingAndTopNSelector.Candidate(row, alone, true));
            });
    return select(
        candidates,
        Optional.of(evaluator(null, joint.ofUnseenGroup()))
            .filter(any -> !groupFields().isEmpty()));
  }

  private List<Row> select(
      List<HavingAndTopNSelector.Candidate> candidates, Optional<PostAggregateEvaluator> unseen) {
    List<Row> rows = new ArrayList<>();
    new HavingAndTopNSelector(composition)
        .select(candidates, unseen, selected -> rows.add(rowOf(selected)));
    return rows;
  }

  private PostAggregateEvaluator evaluator(List<String> group, List<Bound> bounds) {
    Query stated = composition.stated();
    var measures =
        stated.measures().stream()
            .map(each -> ComputedColumns.value(each, sum -> bounds.get(aggregates().indexOf(sum))))
            .toList();
    return new PostAggregateEvaluator(job(), stated.groupBy(), group, measures);
  }

  private Row rowOf(HavingAndTopNSelector.Selected selected) {
    List<Value> values =
        composition.columns().stream().map(column -> shown(selected.value(column))).toList();
    return new Row(selected.row().group(), values, selected.uncertain());
  }

  private static Value shown(ExactOrIntervalNumber number) {
    if (number.exact() != null) {
      BigDecimal exact = ExactOrIntervalNumber.decimal(number.exact());
      return new Value(exact, exact, exact);
    }
    Bound bound = number.toBound();
    return new Value(decimal(bound.estimate()), decimal(bound.low()), decimal(bound.high()));
  }

  private static BigDecimal decimal(double value) {
    return Double.isFinite(value) && value != Bound.NO_LOW ? BigDecimal.valueOf(value) : null;
  }
}
