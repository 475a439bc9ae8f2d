package dev.weir.gateway.store;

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
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SourceSubset;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sketch.Sketch;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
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
 */
public final class TotalsRules {

  static final String MISSING_INPUT = "missing_input";
  private static final String ACCURACY = "accuracy";
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private final String key;
  private final Job job;
  private final long jobStartMs;
  private final long changedMs;
  private final Query query;
  private final ResultSchedule schedule;
  private final List<ResultColumn> columns;
  private final boolean breakdown;
  private final double z;
  private final int[] measureOfSlot;
  private final double[] scales;

  /** By slot, whether the sum may be negative. A ceiling on such a sum is a floor as well. */
  private final boolean[] signed;

  /** By slot. Empty for a sum to which all of the query's sources can add. */
  private final List<Optional<SourceSubset>> subsetOfSlot;

  private final List<SourceSubset> subsets;
  private final List<Measure> totalled;
  private final ComputedColumns computed;
  private final ExtremeColumns extremes;
  private final SketchSlots sketches;
  private final List<String> names;

  public TotalsRules(Job job, Query query) {
    this(job, query, 1, 0);
  }

  TotalsRules(Job job, Query query, int jobVersion, long firstWindowMs) {
    this.job = job;
    jobStartMs = jobVersion == 1 ? firstWindowMs : 0;
    changedMs = jobVersion == 1 ? 0 : firstWindowMs;
    key = QueryHistoryCatalog.key(query.name(), jobVersion);
    this.query = query;
    schedule = ResultSchedule.of(job, query);
    columns = query.columns();
    breakdown = job.isBreakdown(query);
    z = ConfidenceConstants.stated(query.stated().confidence()).z();
    List<ResultColumn> added = schedule.overlaps() || query.isSelective() ? List.of() : columns;
    extremes = new ExtremeColumns(job, added);
    measureOfSlot = IntStream.range(0, added.size()).filter(m -> hasSlot(columns.get(m))).toArray();
    sketches =
        new SketchSlots(
            job,
            query.stated().confidence(),
            IntStream.range(0, slots()).mapToObj(this::measure).toList());
    scales = bySlot(slot -> measure(slot).scale());
    signed = new boolean[measureOfSlot.length];
    for (int slot = 0; slot < signed.length; slot++) {
      signed[slot] = !sketches.has(slot) && job.isSigned(measure(slot));
    }
    subsetOfSlot =
        IntStream.range(0, signed.length)
            .mapToObj(slot -> SourceSubset.of(job, query, measure(slot).numerator()))
            .toList();
    subsets = SourceSubset.allOf(job, query);
    totalled =
        columns.stream()
            .flatMap(column -> column.measure().stream())
            .filter(m -> slotOf(m.numerator()) >= 0)
            .filter(m -> m.denominator().map(d -> slotOf(d) >= 0).orElse(true))
            .toList();
    computed = new ComputedColumns(job, query, aggregate -> slotOf(aggregate) >= 0);
    names = Stream.concat(totalled.stream().map(Measure::name), computed.names().stream()).toList();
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
  long paneOf(long timeMs) {
    return job.windowOf(timeMs);
  }

  Job job() {
    return job;
  }

  Query query() {
    return query;
  }

  /** What the query is called in saved sums. */
  String key() {
    return key;
  }

  List<String> slotNames() {
    return IntStream.range(0, slots()).mapToObj(slot -> measure(slot).name()).toList();
  }

  double cap(int slot) {
    return sketches.has(slot) ? 1 : job.mostPerEvent(measure(slot).numerator());
  }

  /** The windows that start before this time take events from before the version began. */
  long predatesChangeUntilMs() {
    return changedMs == 0
        ? 0
        : query
            .composition()
            .map(its -> changedMs + its.eventTime().map(EventTime::earlinessMs).orElse(0L))
            .orElse(0L);
  }

  /** A job's first composed windows lack what came before it, as a range that is clipped does. */
  WindowEvents eventsOf(ShardWindowRecord window) {
    return query.composition().filter(its -> its.openMs(window.endMs()) < jobStartMs).isPresent()
        ? WindowEvents.of(window).withNoneMissing()
        : WindowEvents.of(window);
  }

  boolean isSigned(int slot) {
    return signed[slot];
  }

  ResultSchedule schedule() {
    return schedule;
  }

  Certainty certainty(ShardResult result) {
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
    return exact && extremes.areExactIn(rows) ? Certainty.EXACT : Certainty.ESTIMATED;
  }

  ExtremeColumns extremes() {
    return extremes;
  }

  SketchSlots sketches() {
    return sketches;
  }

  /** A row that has lost its sketch says nothing of a longer time. */
  Sketch sketchOf(ShardRows rows, int row, int slot) {
    return rows.sketch(row, measureOfSlot[slot]).orElseGet(() -> sketches.unknown(slot));
  }

  boolean hasRollups() {
    return slots() > 0 || extremes.size() > 0;
  }

  double[] zero() {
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

  int groupFields() {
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

  double[] noCeilings() {
    return new double[measureOfSlot.length];
  }

  int slots() {
    return measureOfSlot.length;
  }

  UnlistedAllowance noneUnlisted() {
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
  private boolean limitsParts(int slot) {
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

  /**
   * If unused events are past the job's tolerance, this widens a total's sums by each at its worst,
   * and gives their causes.
   */
  List<ShortfallCause> allowFor(UnusedEvents unused, GroupFilter reader, double[] sums) {
    List<ShortfallCause> causes = unused.causes(job.tolerance());
    if (!causes.isEmpty()) {
      UnusedEvents shown = reader.hidesUnlisted() ? unused.roundedUp() : unused;
      addCeilings(sums, bySlot(slot -> (double) mostLacked(shown, slot) * cap(slot)));
    }
    return causes;
  }

  private long mostLacked(UnusedEvents unused, int slot) {
    return subsetOfSlot
        .get(slot)
        .map(subset -> unused.mostOf(subset.name()).unused())
        .orElse(unused.count() + unused.lateError());
  }

  List<SourceSubset> subsets() {
    return subsets;
  }

  /**
   * A total inherits its windows' reasons, but its accuracy is judged by its own bounds, and late
   * or invalid input by its share of the whole range.
   */
  GroupTotal finish(
      GroupKeyValues key,
      double[] sums,
      SketchSlots.Merged merged,
      Set<String> windowReasons,
      List<ShortfallCause> shortfalls,
      boolean hasUnseen,
      int missingWindows) {
    Set<String> reasons = new HashSet<>(windowReasons);
    boolean sawInvalid =
        reasons.remove(GroupTotal.INVALID_INPUT)
            || shortfalls.contains(ShortfallCause.INVALID_INPUT);
    reasons.remove(ShortfallCause.LATE_INPUT.code());
    shortfalls.forEach(cause -> reasons.add(cause.code()));
    if (missingWindows > 0) {
      addCeilings(sums, bySlot(slot -> NO_LIMIT));
      reasons.add(MISSING_INPUT);
    }
    List<ServedBound> bounds =
        totalled.stream().map(measure -> bound(sums, merged, measure)).toList();
    Basis inexact = hasUnseen || missingWindows > 0 ? Basis.EXTRAPOLATED : Basis.SAMPLED;
    boolean isSketched =
        sketches.size() > 0
            && merged.areComplete()
            && IntStream.range(0, slots()).allMatch(slot -> sum(sums, slot).isExact());
    return judged(
        key, bounds, isSketched ? Basis.SKETCHED : inexact, reasons, sawInvalid, Map.of());
  }

  /** A total of the same events by a query that has all of this one's measures. */
  GroupTotal restate(GroupTotal total, TotalsRules its) {
    List<ServedBound> bounds =
        totalled.stream().map(its.totalled::indexOf).map(total.bounds()::get).toList();
    Map<String, Double> pace = new LinkedHashMap<>(total.pace());
    pace.keySet().retainAll(slotNames());
    return judged(
        total.group(), bounds, total.basis(), total.reasons(), total.sawInvalidInput(), pace);
  }

  /** A total whose sums and counts are no more than those of a total that has all of its events. */
  GroupTotal within(GroupTotal part, GroupTotal whole) {
    List<ServedBound> bounds = new ArrayList<>(part.bounds());
    Map<String, Double> pace = new LinkedHashMap<>(part.pace());
    for (int slot = 0; slot < slots(); slot++) {
      int index = totalled.indexOf(measure(slot));
      ServedBound own = bounds.get(index);
      double most = whole.bounds().get(index).high();
      // A limit that the part's own figures contradict is the one that missed.
      if (limitsParts(slot) && own.estimate() < most && most < own.high()) {
        bounds.set(index, new ServedBound(own.estimate(), own.low(), most));
        pace.merge(measure(slot).name(), most, Math::min);
      }
    }
    return judged(part.group(), bounds, part.basis(), part.reasons(), part.sawInvalidInput(), pace);
  }

  /** It works out the computed columns afresh, from the bounds of the {@link #measures}. */
  GroupTotal judged(
      GroupKeyValues key,
      List<ServedBound> given,
      Basis inexact,
      Collection<String> inherited,
      boolean sawInvalid,
      Map<String, Double> pace) {
    List<ServedBound> bounds = new ArrayList<>(given.subList(0, totalled.size()));
    computed
        .of(
            sum ->
                unscaled(given.get(totalled.indexOf(measure(slotOf(sum)))), slotOf(sum)).inCore())
        .forEach(bound -> bounds.add(ServedBound.of(bound)));
    Set<String> reasons = new TreeSet<>(inherited);
    reasons.remove(ACCURACY);
    if (bounds.stream().anyMatch(this::offTarget)) {
      reasons.add(ACCURACY);
    }
    boolean isExact = sketches.size() == 0 && bounds.stream().allMatch(ServedBound::isExact);
    Basis basis = isExact ? Basis.EXACT : inexact;
    return new GroupTotal(key, bounds, basis, List.copyOf(reasons), sawInvalid, pace);
  }

  /** Adds the upper ends of some sums as the pace, which is never more than the upper bound. */
  GroupTotal withPace(GroupTotal total, double[] assumed) {
    Map<String, Double> pace = new LinkedHashMap<>();
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      if (!limitsParts(slot)) {
        continue; // Nobody paces on a sum that can fall.
      }
      double most = measure(slot).factor().apply(sum(assumed, slot).orZero().high(), 1);
      double high = total.bounds().get(totalled.indexOf(measure(slot))).orZero().high();
      pace.put(measure(slot).name(), Math.min(high, most));
    }
    return new GroupTotal(
        total.group(),
        total.bounds(),
        total.basis(),
        total.reasons(),
        total.sawInvalidInput(),
        pace);
  }

  private boolean offTarget(ServedBound bound) {
    if (Double.isNaN(bound.estimate())) {
      return !bound.isNull();
    }
    return !bound.inCore().isWithin(query.target());
  }

  /** Scales and divides as a merger does, so that a total of one window is that window. */
  private ServedBound bound(double[] sums, SketchSlots.Merged merged, Measure measure) {
    ServedBound top = sum(sums, slotOf(measure.numerator()));
    if (measure.numerator().isSketch()) {
      return merged.bound(slotOf(measure.numerator()), measure, top.orZero().high());
    }
    Optional<ServedBound> bottom = measure.denominator().map(d -> sum(sums, slotOf(d)));
    if (top.isNull() || bottom.filter(ServedBound::isNull).isPresent()) {
      return ServedBound.UNDEFINED;
    }
    if (signed[slotOf(measure.numerator())]) {
      return ServedBound.signedRatio(
          top, bottom.orElse(new ServedBound(1, 1, 1)), measure.factor());
    }
    return ServedBound.of(
        bottom.isEmpty()
            ? top.inCore().times(measure.factor())
            : top.inCore().over(bottom.get().inCore(), measure.factor()));
  }

  /** Doubles hold whole numbers up to 2^53. Undoing a scale can cost three of those bits. */
  ServedBound sum(double[] sums, int slot) {
    double exactBelow = measure(slot).scale() == 1 ? 0x1p53 : 0x1p50;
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

  private ServedBound unscaled(ServedBound bound, int slot) {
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

  private double[] bySlot(IntToDoubleFunction value) {
    double[] values = noCeilings();
    Arrays.setAll(values, value);
    return values;
  }

  Measure measure(int slot) {
    return columns.get(measureOfSlot[slot]).measure().orElseThrow();
  }

  /** Negative if it has none. */
  int slotOf(Aggregate aggregate) {
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      if (measure(slot).numerator().equals(aggregate)) {
        return slot;
      }
    }
    return -1;
  }
}
