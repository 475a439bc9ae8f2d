package dev.weir.core.merge;

import dev.weir.core.aggregate.ExtremeColumn;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.RowBounds.Sampled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/** Turns a window's sums into one query's rows, bounds and flags. */
public final class ResultBuilder {

  private final CompiledJob compiled;
  private final CompiledJob.Output output;
  private final Query query;
  private final WindowSums sums;
  private final GroupHistory history;
  private final SkippedEvents skippedEvents;
  private final ConfidenceConstants alone;

  private final Set<Reason> ofWindow;
  private final Set<Reason> ofRowOffTarget;
  private final Set<Reason> ofRowCrowded;
  private final RowBounds rowBounds;

  /** Null if the query has no sketch. */
  private final RowSketches sketches;

  /** Null if no offset is unread. */
  private UnreadInputEstimator unread;

  // By source.
  private final double[] caps;
  private final double[] worstCases;

  private final Optional<EvictedAmounts> evicted;

  /** By source: the worst case, with the groups that were evicted. */
  private final double[] unlistedWorstCases;

  private ResultRows rows;
  private boolean anyRowOffTarget;
  private boolean anyRowCrowded;

  private ResultBuilder(
      CompiledJob compiled,
      CompiledJob.Output output,
      WindowSums sums,
      GroupHistory history,
      Set<Reason> ofWindow) {
    this.history = history;
    this.compiled = compiled;
    this.output = output;
    this.sums = sums;
    this.ofWindow = ofWindow;
    query = output.query();
    skippedEvents = sums.input(output.fedBy()).skipped();
    alone = ConfidenceConstants.stated(query.confidence());

    ofRowOffTarget = EnumSet.of(Reason.ACCURACY);
    ofRowOffTarget.addAll(ofWindow);

    caps = output.sources().stream().mapToDouble(s -> compiled.cap(s.channel())).toArray();
    worstCases = output.sources().stream().mapToDouble(sums::worstCase).toArray();
    rowBounds = new RowBounds(compiled, output, sums, worstCases);
    sketches = query.hasSketches() ? new RowSketches(compiled, output, sums, history) : null;
    evicted = sums.evicted(output);
    unlistedWorstCases = worstCases.clone();
    evicted.ifPresent(
        lost -> Arrays.setAll(unlistedWorstCases, s -> worstCases[s] + lost.unlisted(s)));
    ofRowCrowded = EnumSet.copyOf(ofRowOffTarget);
    ofRowCrowded.add(Reason.TOO_MANY_GROUPS);
  }

  public static Result result(
      CompiledJob compiled,
      long windowMs,
      int shard,
      WindowSums sums,
      PriorWindowEvidence priorEvidence) {
    return result(compiled, windowMs, shard, sums, priorEvidence, sums.counts().isUnconfirmed());
  }

  /** A recount is made only once the registry has confirmed its schemas, or that wait is over. */
  public static Result recount(CompiledJob compiled, long windowMs, int shard, WindowSums sums) {
    return result(compiled, windowMs, shard, sums, PriorWindowEvidence.none(compiled), false);
  }

  private static Result result(
      CompiledJob compiled,
      long windowMs,
      int shard,
      WindowSums sums,
      PriorWindowEvidence priorEvidence,
      boolean isUnconfirmed) {
    List<Result.Answer> answers = new ArrayList<>();
    for (CompiledJob.Output output : compiled.outputs()) {
      Set<Reason> reasons = EnumSet.noneOf(Reason.class);
      InputCounts input = sums.input(output.fedBy());
      boolean sampled = input.decoded() < input.events() - sums.gaps(output.fedBy());
      if (input.missesAny()) {
        reasons.add(Reason.MISSING_INPUT);
      }
      if (sums.counts().invalid().of(output.query()).seen() > 0
          || (sampled && priorEvidence.sawInvalid(compiled.validity().ruleOf(output.query())))) {
        reasons.add(Reason.INVALID_INPUT);
      }
      if (isUnconfirmed && compiled.job().hasRegistryAmong(output.fedBy())) {
        reasons.add(Reason.UNCONFIRMED_SCHEMA);
      }
      if (sums.table().overflow().events() > 0) {
        reasons.add(Reason.TOO_MANY_GROUPS);
      }
      GroupHistory history =
          sums.skipsAny() ? priorEvidence.histories().get(answers.size()) : GroupHistory.none();
      answers.add(
          new ResultBuilder(compiled, output, sums, history, reasons)
              .answer(priorEvidence, answers.size()));
    }
    return new Result(
            windowMs,
            shard,
            sums.events(),
            sums.counts().decoded(),
            sums.unopened().events(),
            sums.missing(),
            sums.coverage().unread(),
            0,
            answers)
        .withInvalid(sums.invalidHere())
        .withSources(sums.inputBySource());
  }

  private Result.Answer answer(PriorWindowEvidence priorEvidence, int number) {
    BitSet tooSmall = priorEvidence.plannedTooSmall().get(number);
    if (sums.coverage().unread() > 0) {
      unread = new UnreadInputEstimator(compiled, output, sums);
    }
    Optional<SkippedRangeBounds> skipped = Optional.empty();
    if (skippedEvents.events() > 0) {
      skipped = Optional.of(new SkippedRangeBounds(compiled, output, sums, history));
    }
    int headRows =
        output.breakdown() ? sums.breakdown(output).parts().size() : sums.groups(output).size();
    rows =
        new ResultRows(
            query.measures().size(), headRows + sums.tail(output).map(TailGroups::rows).orElse(0));
    if (output.breakdown()) {
      for (BreakdownEstimator.Part part : sums.breakdown(output).parts()) {
        addRow(part.group(), part.key(), ofPart(part, skipped), tooSmall);
      }
    } else if (skipped.isPresent()) {
      for (GroupSums group : sums.groups(output)) {
        addRow(group, rowBounds.extrapolated(group, skipped.get()), tooSmall);
      }
    } else {
      for (GroupSums group : sums.groups(output)) {
        addRow(group, (source, sure) -> group.estimator(source).bound(sure), tooSmall);
      }
    }
    if (sums.tail(output).isPresent()) {
      addRows(sums.tail(output).get(), skipped);
    }
    if (skipped.isPresent() && query.composition().isEmpty()) {
      anyRowOffTarget |= new LuckyRows(query, rows, headRows).flag(ofRowOffTarget);
    }
    boolean offTarget = anyRowOffTarget || mustFlagUnlisted();
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (Measure measure : query.measures()) {
      if (measure.isAdditive()) {
        int source = output.sourceOf().get(measure.numerator());
        unlisted.put(measure.name(), unlisted(source, measure.factor(), skipped));
      }
    }
    if (sketches != null && query.composition().isEmpty()) {
      unlisted.put(Result.Unlisted.EVENTS, unlisted(0, RationalFactor.ONE, skipped));
    }
    boolean isCrowded = anyRowCrowded || evicted.filter(lost -> lost.unlisted(0) > 0).isPresent();
    Set<Reason> reasons = reasons(isCrowded, !offTarget);
    return new Result.Answer(query, rows, unlisted, reasons, absentParts(skipped));
  }

  /**
   * What a composer must allow for a part in a pane in which it has no row. That depends on how its
   * own group was sampled, and is far less than {@code unlisted}.
   */
  private List<Result.Row> absentParts(Optional<SkippedRangeBounds> skipped) {
    if (!output.breakdown()) {
      return List.of();
    }
    List<Result.Row> absent = new ArrayList<>();
    for (BreakdownEstimator.Part part : sums.breakdown(output).absentParts()) {
      Sampled sampled = RowBounds.withLack(ofPart(part, skipped), lackOf(part.group()));
      List<Bound> bounds = rowBounds.ofAdditive(sampled);
      absent.add(new Result.Row(part.key(), bounds, Result.Basis.SAMPLED, ofWindow));
    }
    return absent;
  }

  private Sampled ofPart(BreakdownEstimator.Part part, Optional<SkippedRangeBounds> skipped) {
    Sampled covered =
        skipped.isEmpty() ? part::bound : (source, sure) -> part.bound(source, sure, skipped.get());
    return unread == null
        ? covered
        : (source, sure) -> unread.ofPart(covered.bound(source, sure), part.group(), source);
  }

  /**
   * Whether the window is degraded because a group may have no row. A breakdown leaves that to its
   * {@code unlisted} bounds, unless skipped ranges make those a worst case. An extreme has none,
   * and nor has a query of ratios alone.
   */
  private boolean mustFlagUnlisted() {
    if (!output.breakdown() || skippedEvents.events() > 0) {
      return unseen(0) > 0;
    }
    List<Measure> stated = compiled.job().query(query.name()).measures();
    return (!stated.stream().allMatch(Measure::isOfSums)
            || stated.stream().noneMatch(Measure::isAdditive))
        && unseen(0) + sums.breakdown(output).unassigned(0) > 0;
  }

  private Result.Unlisted unlisted(
      int source, RationalFactor scale, Optional<SkippedRangeBounds> skipped) {
    double together = unseen(source);
    double each = together;
    // A breakdown's pane bounds the absent parts of its wholes apart, which leaves only the wholes.
    // Their figures go into other groups' rows, and so must not tell what any one really had.
    boolean isPane = query.composition().isPresent();
    if (output.breakdown()) {
      together += sums.breakdown(output).unassigned(source);
      each += isPane ? 0 : sums.breakdown(output).largestUnlisted(source);
    }
    double likely = together;
    boolean isOfWholes = output.breakdown() ? isPane : skipped.isPresent();
    if (isOfWholes && !hasUnflaggedWorstCase(source)) {
      double skippedAltogether = skipped.map(s -> s.unlisted(source, alone)).orElse(0.0);
      likely = Math.min(together, skippedAltogether + unlistedWorstCases[source]);
    }
    return new Result.Unlisted(
        scale.apply(together, 1), scale.apply(each, 1), scale.apply(likely, 1));
  }

  /**
   * Whether a source has a worst case although the window is not flagged as missing input. Totals
   * would then treat {@code likely} as a random error, so it must be kept at the worst case.
   */
  private boolean hasUnflaggedWorstCase(int source) {
    return unlistedWorstCases[source] > 0 && !ofWindow.contains(Reason.MISSING_INPUT);
  }

  /** The most that all unlisted groups can have together, in the worst case. */
  private double unseen(int source) {
    return sums.input(output.sources().get(source)).skipped().events() * caps[source]
        + unlistedWorstCases[source];
  }

  private void addRow(GroupSums group, Sampled covered, BitSet tooSmall) {
    Sampled sampled =
        unread == null
            ? covered
            : (source, sure) -> unread.ofGroup(covered.bound(source, sure), group, source);
    addRow(group, group.key(), sampled, tooSmall);
  }

  private void addRow(GroupSums group, List<String> key, Sampled sampled, BitSet plannedTooSmall) {
    EvictedAmounts.Lack lack = lackOf(group);
    Bound[] bounds = rowBounds.of(sampled, group, key, lack);
    boolean lostValues = false;
    if (sketches != null) {
      byte[] name = GroupNames.spell(key);
      lostValues = sketches.fill(bounds, RowBounds.withLack(sampled, lack), name, 0, name.length);
    }
    Set<Reason> reasons = judge(bounds, plannedTooSmall.get(rows.size()), lack, lostValues);
    rows.append(new Result.Row(key, Arrays.asList(bounds), basis(bounds), reasons));
  }

  /** The tail's rows are made a block at a time, with no objects, unless they have more to say. */
  private void addRows(TailGroups tail, Optional<SkippedRangeBounds> skipped) {
    TailSkips skips = new TailSkips(tail, sums, compiled.job().bounds() == Job.Bounds.LEARNED);
    TailBounds[] bySource = new TailBounds[caps.length];
    Arrays.setAll(
        bySource, source -> new TailBounds(compiled, output, source, sums, skips, skipped));
    List<IntFunction<Bound>> extremes =
        query.measures().stream().map(measure -> extremesOf(tail, measure)).toList();
    TailMeasures measures = new TailMeasures(query, rowBounds, bySource, worstCases);
    GroupNames names = tail.names();
    rows.names().reserve(0, rows.names().start(rows.size()) + names.start(names.size()));
    int[] groups = new int[BoundColumns.MOST_ROWS];
    byte[] flags = new byte[groups.length];
    int[] all = tail.listRows(skips);
    for (int from = 0; from < all.length; from += groups.length) {
      int count = Math.min(groups.length, all.length - from);
      System.arraycopy(all, from, groups, 0, count);
      if (sketches != null || evicted.isPresent()) {
        count = addUnusualRows(names, groups, count, bySource, extremes);
      }
      if (count > 0) {
        measures.fill(groups, count, extremes, flags);
        turnMarksIntoCodes(flags, count);
        int first = rows.append(names, groups, flags, count);
        for (int measure = 0; measure < rows.measures(); measure++) {
          rows.setBounds(first, count, measure, measures.measure(measure));
        }
      }
    }
  }

  /** By group. Null unless the measure is a MIN or a MAX. */
  private IntFunction<Bound> extremesOf(TailGroups tail, Measure measure) {
    if (measure.isOfSums() || measure.numerator().isSketch()) {
      return null;
    }
    ExtremeColumn states = tail.states(measure);
    double unseenEvents = (double) skippedEvents.events() + worstCases[0];
    return group -> states.bound(group, compiled.job(), measure, unseenEvents);
  }

  private void turnMarksIntoCodes(byte[] flags, int count) {
    for (int row = 0, marks = -1, code = 0; row < count; row++) {
      if (flags[row] != marks) {
        marks = flags[row];
        boolean onTarget = (marks & TailMeasures.OFF_TARGET) == 0;
        anyRowOffTarget |= !onTarget;
        Result.Basis basis = basis((marks & TailMeasures.INEXACT) == 0);
        code = rows.codeOf(new ResultRows.Flags(basis, reasons(false, onTarget)));
      }
      flags[row] = (byte) code;
    }
  }

  /** Adds those that have sketches or lack something, and leaves so many others in the list. */
  private int addUnusualRows(
      GroupNames names,
      int[] groups,
      int count,
      TailBounds[] bySource,
      List<IntFunction<Bound>> extremes) {
    int usual = 0;
    for (int i = 0; i < count; i++) {
      int group = groups[i];
      EvictedAmounts.Lack lack =
          evicted.isEmpty()
              ? null
              : evicted.get().lackOf(names.buffer(), names.start(group), names.length(group));
      if (lack == null && sketches == null) {
        groups[usual++] = group;
      } else {
        Sampled sampled = (source, sure) -> bySource[source].bound(group, sure);
        Bound[] bounds = rowBounds.of(sampled, measure -> extremes.get(measure).apply(group), lack);
        addRow(names, group, sampled, bounds, lack);
      }
    }
    return usual;
  }

  private void addRow(
      GroupNames names, int group, Sampled sampled, Bound[] bounds, EvictedAmounts.Lack lack) {
    boolean lostValues =
        sketches != null
            && sketches.fill(
                bounds,
                RowBounds.withLack(sampled, lack),
                names.buffer(),
                names.start(group),
                names.length(group));
    int flags =
        rows.codeOf(new ResultRows.Flags(basis(bounds), judge(bounds, false, lack, lostValues)));
    int row = rows.append(names.buffer(), names.start(group), names.length(group), flags);
    for (int measure = 0; measure < bounds.length; measure++) {
      rows.setBound(row, measure, bounds[measure]);
    }
  }

  /** Null if the group has lost nothing to an eviction. */
  private EvictedAmounts.Lack lackOf(GroupSums group) {
    if (evicted.isEmpty()) {
      return null;
    }
    byte[] name = GroupNames.spell(group.key());
    return evicted.get().lackOf(name, 0, name.length);
  }

  /** A row's reasons, which it also notes for the window. */
  private Set<Reason> judge(
      Bound[] bounds, boolean plannedTooSmall, EvictedAmounts.Lack lack, boolean lostValues) {
    boolean onTarget = !plannedTooSmall;
    boolean isCrowded = lostValues || (lack != null && lack.perhaps()[0] > 0);
    for (int i = 0; i < bounds.length; i++) {
      onTarget = onTarget && bounds[i].meetsTarget(query.measures().get(i), query.target());
      isCrowded |=
          lack != null && !query.measures().get(i).isOfSums() && !SketchBounds.isSettled(bounds[i]);
    }
    anyRowOffTarget |= !onTarget;
    anyRowCrowded |= isCrowded;
    return reasons(isCrowded, onTarget);
  }

  private Set<Reason> reasons(boolean isCrowded, boolean onTarget) {
    if (isCrowded) {
      return ofRowCrowded;
    }
    return onTarget ? ofWindow : ofRowOffTarget;
  }

  private Result.Basis basis(Bound[] bounds) {
    boolean areSettled = true;
    for (Bound bound : bounds) {
      areSettled = areSettled && SketchBounds.isSettled(bound);
    }
    return basis(areSettled);
  }

  private Result.Basis basis(boolean isSettled) {
    if (skippedEvents.events() > 0 || ofWindow.contains(Reason.MISSING_INPUT)) {
      return Result.Basis.EXTRAPOLATED;
    } else if (!isSettled) {
      return Result.Basis.SAMPLED;
    }
    return sketches == null ? Result.Basis.EXACT : Result.Basis.SKETCHED;
  }
}
