package dev.weir.gateway.totals;

import dev.weir.core.compose.ComputedColumns;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.Result;
import dev.weir.core.sketch.Sketch;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.row.WindowResult;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a query's measures are totalled. Sums and counts add up, each in a <em>slot</em> of its own
 * and in the events' own whole units, in which exact terms add exactly. A ratio is the ratio of two
 * totals, so it has a total only if the query also lists its numerator and its denominator. Other
 * arithmetic on sums is likewise done on their totals. Percentiles and distinct counts have {@link
 * SketchSlots}. Nothing has a total where windows overlap, or where groups may be left out on
 * purpose.
 *
 * <p>This class takes rows into slots. Its {@link TotalsFinisher} makes answers of them.
 */
public final class TotalsRules {

  public static final String MISSING_INPUT = "missing_input";
  static final String ACCURACY = "accuracy";
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private final String key;
  private final Job job;
  private final int jobVersion;
  private final long jobStartMs;
  private final long changedMs;
  private final Query query;
  private final RecordLimits limits;
  private final ResultSchedule schedule;
  private final List<ResultColumn> columns;
  private final boolean breakdown;
  private final double z;
  private final int[] measureOfSlot;
  private final double[] scales;

  /** By slot, whether the sum may be negative. A ceiling on such a sum is a floor as well. */
  private final boolean[] signed;

  private final List<SourceSubset> subsets;
  private final List<Measure> totalled;
  private final ComputedColumns computed;
  private final ExtremeColumns extremes;
  private final SketchSlots sketches;
  private final List<String> names;
  private final TotalsFinisher finisher;

  public TotalsRules(Job job, Query query) {
    this(job, query, 1, 0);
  }

  public TotalsRules(Job job, Query query, int jobVersion, long firstWindowMs) {
    this(job, query, jobVersion, firstWindowMs, slot -> false, RecordLimits.of(job, query));
  }

  /** The same, for a total to which other versions may give negative terms in some slots. */
  public TotalsRules signedAlsoIn(IntPredicate slots) {
    return IntStream.range(0, slots()).filter(slots).allMatch(this::isSigned)
        ? this
        : new TotalsRules(job, query, jobVersion, Math.max(jobStartMs, changedMs), slots, limits);
  }

  /** The same, for a total that draws on versions with these limits. */
  public TotalsRules within(RecordLimits others) {
    return others.equals(limits)
        ? this
        : new TotalsRules(
            job, query, jobVersion, Math.max(jobStartMs, changedMs), this::isSigned, others);
  }

  private TotalsRules(
      Job job,
      Query query,
      int jobVersion,
      long firstWindowMs,
      IntPredicate isAlsoSigned,
      RecordLimits limits) {
    this.limits = limits;
    this.job = job;
    this.jobVersion = jobVersion;
    jobStartMs = jobVersion == 1 ? firstWindowMs : 0;
    changedMs = jobVersion == 1 ? 0 : firstWindowMs;
    key = key(query.name(), jobVersion);
    this.query = query;
    schedule = ResultSchedule.of(job, query);
    columns = query.columns();
    breakdown = job.isBreakdown(query);
    z = ConfidenceConstants.stated(query.stated().confidence()).z();
    List<ResultColumn> added = schedule.overlaps() || query.isSelective() ? List.of() : columns;
    extremes = new ExtremeColumns(job, query, added);
    measureOfSlot = IntStream.range(0, added.size()).filter(m -> hasSlot(columns.get(m))).toArray();
    sketches =
        new SketchSlots(
            job,
            query.stated().confidence(),
            IntStream.range(0, slots()).mapToObj(this::measure).toList());
    scales = bySlot(slot -> measure(slot).scale());
    signed = new boolean[measureOfSlot.length];
    for (int slot = 0; slot < signed.length; slot++) {
      signed[slot] =
          !sketches.has(slot) && (job.isSigned(measure(slot)) || isAlsoSigned.test(slot));
    }
    subsets = SourceSubset.allOf(job, query);
    totalled =
        columns.stream()
            .flatMap(column -> column.measure().stream())
            .filter(m -> slotOf(m.numerator()) >= 0)
            .filter(m -> m.denominator().map(d -> slotOf(d) >= 0).orElse(true))
            .toList();
    computed = new ComputedColumns(job, query, aggregate -> slotOf(aggregate) >= 0);
    names = Stream.concat(totalled.stream().map(Measure::name), computed.names().stream()).toList();
    finisher = new TotalsFinisher(this, computed);
  }

  private static boolean hasSlot(ResultColumn column) {
    return column.isAdditive()
        || column.measure().filter(m -> m.numerator().isSketch()).isPresent();
  }

  /** The measures that have totals. */
  public List<Measure> measures() {
    return totalled;
  }

  /** Of those measures, and then of the columns that are computed from their totals. */
  public List<String> names() {
    return names;
  }

  /** Why {@link #measures} is empty, for whoever asked for a total. */
  public String whyNone() {
    if (schedule.overlaps()) {
      return "This query's windows overlap, so a total would count events more than once. Add a"
          + " query with TUMBLE, and total that.";
    }
    return query.isSelective()
        ? "HAVING or a top-N leaves groups out of this query's windows, so a total would be too"
            + " low. Add a query without it, and total that."
        : "Only sums, counts, percentiles and distinct counts have totals. Select a ratio's"
            + " numerator and denominator too.";
  }

  /** The start of the job's pane that holds a time. */
  public long paneOf(long timeMs) {
    return job.windowOf(timeMs);
  }

  /** Widens a total to allow for the time before a change of the job, which it lacks. */
  public GroupTotal beyondChange(GroupTotal sinceChange) {
    return finisher().ofLongerRange(sinceChange, GroupTotal.CLIPPED_BY_CHANGE);
  }

  public Job job() {
    return job;
  }

  public Query query() {
    return query;
  }

  /** What the query is called in saved sums. */
  public String key() {
    return key;
  }

  /** What a query of a version is called in saved sums. */
  public static String key(String query, int jobVersion) {
    return jobVersion == 1 ? query : query + "@" + jobVersion;
  }

  public WindowResult windowOf(List<ShardResult> shards) {
    return WindowResult.of(query, schedule, breakdown, shards);
  }

  List<String> slotNames() {
    return IntStream.range(0, slots()).mapToObj(slot -> measure(slot).name()).toList();
  }

  public RecordLimits limits() {
    return limits;
  }

  /** The most that one record can add to a slot. */
  public double cap(int slot) {
    return sketches.has(slot)
        ? limits.mostItems()
        : limits.mostPerRecord(measure(slot).numerator());
  }

  /** The windows that start before this time take events from before the version began. */
  public long predatesChangeUntilMs() {
    return changedMs == 0
        ? 0
        : query
            .composition()
            .map(its -> changedMs + its.eventTime().map(EventTime::earlinessMs).orElse(0L))
            .orElse(0L);
  }

  /** A job's first composed windows lack what came before it, as a range that is clipped does. */
  public WindowEvents eventsOf(ShardResult result) {
    WindowEvents events =
        finisher.shortfalls().withOwnEvents(WindowEvents.of(result.summary()), result.rows());
    return query
            .composition()
            .filter(its -> its.openMs(result.summary().endMs()) < jobStartMs)
            .isPresent()
        ? events.withNoneMissing()
        : events;
  }

  public boolean isSigned(int slot) {
    return signed[slot];
  }

  public ResultSchedule schedule() {
    return schedule;
  }

  public Certainty certainty(ShardResult result) {
    if (result.summary().reasons().contains(MISSING_INPUT)) {
      return Certainty.OPEN;
    }
    ShardRows rows = result.rows();
    boolean exact = unlisted(result.summary()).isNone() && (slots() > 0 || !rows.anyInexact());
    for (int measure : measureOfSlot) {
      if (!Double.isFinite(rows.widest(measure))) {
        return Certainty.OPEN;
      }
      exact &= rows.widest(measure) == 0;
    }
    return exact && extremes.areExactIn(result) ? Certainty.EXACT : Certainty.ESTIMATED;
  }

  /** A total that was chosen by its estimate, with bounds that allow for the luck in that. */
  public GroupTotal chosenAmong(double candidates, GroupTotal total) {
    double confidence = query.stated().confidence();
    return finisher.widened(total, ConfidenceConstants.widthToChooseAmong(candidates, confidence));
  }

  TotalsFinisher finisher() {
    return finisher;
  }

  public ExtremeColumns extremes() {
    return extremes;
  }

  public SketchSlots sketches() {
    return sketches;
  }

  /** A row that has lost its sketch says nothing of a longer time. */
  Sketch sketchOf(ShardRows rows, int row, int slot) {
    return rows.sketch(row, measureOfSlot[slot]).orElseGet(() -> sketches.unknown(slot));
  }

  public boolean hasRollups() {
    return slots() > 0 || extremes.size() > 0;
  }

  public double[] zero() {
    return BoundAccumulator.zero(measureOfSlot.length);
  }

  void addRow(double[] sums, ShardResult result, int row) {
    ShardRows rows = result.rows();
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      Bound term = term(rows, row, slot).inCore();
      if (signed[slot]) {
        BoundAccumulator.addSigned(sums, slot, term);
      } else if (sketches.has(slot)
          || rows.widest(measureOfSlot[slot]) == 0
          || rows.bound(row, measureOfSlot[slot]).isExact()) {
        BoundAccumulator.add(sums, slot, term, BoundAccumulator.Kind.EXACT, Double.NaN);
      } else {
        BoundAccumulator.Kind kind = kind(result, row);
        kind = hasReplicates(kind, rows, row, slot) ? BoundAccumulator.Kind.REPLICATED : kind;
        BoundAccumulator.add(sums, slot, term, kind, armOfVariance(rows, row, slot));
      }
    }
  }

  /** A row's estimate, in the units of a slot. */
  double estimateOf(ShardRows rows, int row, int slot) {
    return sketches.has(slot) ? 0 : unscaled(rows.estimate(row, measureOfSlot[slot]), slot);
  }

  /** The slots from which one of the {@link #names} is worked out. */
  int[] slotsOf(int measure) {
    return measure < totalled.size()
        ? totalled.get(measure).aggregates().mapToInt(this::slotOf).toArray()
        : IntStream.range(0, slots()).toArray();
  }

  /** The estimate that its total has, given those of its {@link #slotsOf}. */
  double estimate(int measure, double[] ofSlots) {
    if (measure >= totalled.size()) {
      return computed
          .of(sum -> Bound.exact(Math.rint(ofSlots[slotOf(sum)])))
          .get(measure - totalled.size())
          .estimate();
    }
    double top = BoundAccumulator.tidy(ofSlots[0]);
    double bottom = ofSlots.length == 1 ? 1 : BoundAccumulator.tidy(ofSlots[1]);
    return bottom == 0 ? Double.NaN : top * totalled.get(measure).scale() / bottom;
  }

  public int groupFields() {
    return query.stated().groupBy().size();
  }

  /** See {@link ShardContribution#addReplicates}. */
  double[] addReplicates(double[] sums, ShardResult result, int row) {
    BoundAccumulator.Kind kind = kind(result, row);
    for (int slot = 0; slot < slots(); slot++) {
      if (hasReplicates(kind, result.rows(), row, slot)) {
        sums = sums == null ? Replicates.zero(slots()) : sums;
        double packed = result.rows().replicates(row, measureOfSlot[slot]);
        Replicates.add(sums, slot, packed, armOfVariance(result.rows(), row, slot));
      }
    }
    return sums;
  }

  private boolean hasReplicates(BoundAccumulator.Kind kind, ShardRows rows, int row, int slot) {
    return kind == BoundAccumulator.Kind.SHARED
        && !signed[slot]
        && !Double.isNaN(rows.replicates(row, measureOfSlot[slot]));
  }

  private double armOfVariance(ShardRows rows, int row, int slot) {
    return z * unscaled(rows.standardError(row, measureOfSlot[slot]), slot);
  }

  void raisePeaks(double[] peaks, ShardRows rows, int row) {
    for (int slot = 0; slot < peaks.length; slot++) {
      double estimate = estimateOf(rows, row, slot);
      peaks[slot] = estimate > peaks[slot] ? estimate : peaks[slot];
    }
  }

  private BoundAccumulator.Kind kind(ShardResult result, int row) {
    if (query.isInEventTime()) {
      // Neighbouring windows draw on the same panes, so their errors may not cancel at all.
      return BoundAccumulator.Kind.WORST_CASE;
    }
    ShardWindowRecord window = result.summary();
    List<String> reasons = result.rows().reasons(row);
    boolean luckAlone = reasons.isEmpty() || reasons.equals(List.of(ACCURACY));
    boolean onTarget = reasons.isEmpty() && window.listsEveryGroup();
    return BoundAccumulator.Kind.ofRow(
        breakdown, window.eventsUnopened() > 0, !luckAlone, onTarget);
  }

  boolean isBreakdown() {
    return breakdown;
  }

  /**
   * In event time panes are divided by time, but a window's row puts those parts together again.
   */
  boolean rowsAreParts() {
    return job.isBreakdown(query.stated());
  }

  // Ceilings are upper limits on something unseen, one for each slot.

  public double[] noCeilings() {
    return new double[measureOfSlot.length];
  }

  public int slots() {
    return measureOfSlot.length;
  }

  public UnlistedAllowance noneUnlisted() {
    return UnlistedAllowance.none(slots());
  }

  /** Takes a window's learned figures where it gives them, and else its worst cases. */
  UnlistedAllowance unlisted(ShardWindowRecord summary) {
    double[] ceilings = noCeilings();
    double[] allowances = noCeilings();
    boolean drawn = !summary.reasons().contains(MISSING_INPUT);
    for (int slot = 0; slot < ceilings.length; slot++) {
      String name = sketches.has(slot) ? Result.Unlisted.EVENTS : measure(slot).name();
      OptionalDouble likely = summary.likelyUnlisted(name);
      double worst = Math.max(summary.unlisted(name), -summary.leastUnlisted(name));
      double amount =
          sketches.has(slot) ? likely.orElse(worst) : unscaled(likely.orElse(worst), slot);
      (drawn && likely.isPresent() ? allowances : ceilings)[slot] = amount;
    }
    return UnlistedAllowance.of(ceilings, allowances);
  }

  /** Whether a slot holds a sum that only grows. */
  boolean limitsParts(int slot) {
    return !signed[slot] && !sketches.has(slot);
  }

  /** The most that a part of a row can be. */
  double[] highs(ShardRows rows, int row) {
    return bySlot(slot -> limitsParts(slot) ? term(rows, row, slot).orZero().high() : NO_LIMIT);
  }

  double[] lows(ShardRows rows, int row) {
    return bySlot(slot -> signed[slot] ? 0 : term(rows, row, slot).orZero().low());
  }

  /** The most that any one group without a row can have in a window. */
  double[] eachUnlisted(WindowResult window) {
    return bySlot(slot -> unscaled(window.unlisted(measure(slot).name()), slot));
  }

  double[] widths(ShardRows rows, int row) {
    return bySlot(slot -> limitsParts(slot) ? term(rows, row, slot).orZero().width() : NO_LIMIT);
  }

  void addCeilings(double[] sums, double[] ceilings) {
    for (int slot = 0; slot < ceilings.length; slot++) {
      BoundAccumulator.addCeiling(sums, slot, ceilings[slot]);
    }
  }

  boolean hasAllOf(TotalsRules other) {
    return other.totalled.stream().allMatch(measure -> slotOf(measure.numerator()) >= 0);
  }

  /** Puts ceilings in the slots of a query that this one {@link #hasAllOf}. */
  double[] rearrange(double[] ceilings, TotalsRules other) {
    return other.bySlot(slot -> ceilings[slotOf(other.measure(slot).numerator())]);
  }

  public List<SourceSubset> subsets() {
    return subsets;
  }

  /** Doubles hold whole numbers up to 2^53. Undoing a scale can cost three of those bits. */
  public double exactBelow(int slot) {
    return measure(slot).scale() == 1 ? 0x1p53 : 0x1p50;
  }

  /** Whether a slot's sums can be added to those of other rules as they are. */
  public boolean addsLike(TotalsRules other, int slot) {
    return signed[slot] == other.signed[slot] && exactBelow(slot) >= other.exactBelow(slot);
  }

  public ServedBound sum(double[] sums, int slot) {
    double exactBelow = exactBelow(slot);
    return ServedBound.of(
        signed[slot]
            ? BoundAccumulator.signedBound(sums, slot, exactBelow)
            : BoundAccumulator.bound(sums, slot, exactBelow));
  }

  private ServedBound term(ShardRows rows, int row, int slot) {
    return sketches.has(slot)
        ? new ServedBound(0, 0, 0)
        : unscaled(rows.bound(row, measureOfSlot[slot]), slot);
  }

  ServedBound unscaled(ServedBound bound, int slot) {
    return new ServedBound(
        unscaled(bound.estimate(), slot),
        Math.max(Bound.NO_LOW, unscaled(bound.low(), slot)),
        unscaled(bound.high(), slot));
  }

  private double unscaled(double value, int slot) {
    double units = value / scales[slot];
    double whole = Math.rint(units);
    return Math.abs(units - whole) <= 4 * Math.ulp(units) ? whole : units;
  }

  double[] bySlot(IntToDoubleFunction value) {
    double[] values = noCeilings();
    Arrays.setAll(values, value);
    return values;
  }

  public Measure measure(int slot) {
    return columns.get(measureOfSlot[slot]).measure().orElseThrow();
  }

  /** Negative if it has none. */
  public int slotOf(Aggregate aggregate) {
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      if (measure(slot).numerator().equals(aggregate)) {
        return slot;
      }
    }
    return -1;
  }
}
