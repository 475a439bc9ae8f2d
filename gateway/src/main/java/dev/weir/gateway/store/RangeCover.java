package dev.weir.gateway.store;

import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.ShardContribution;
import dev.weir.gateway.totals.UnboundedContribution;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Covers ranges of one version of a query with the fewest pieces: days, then quarters of an hour,
 * and single windows at the edges. Guarded by the {@link ResultStore}.
 */
record RangeCover(RangeFacts facts, MergedRuns runs) {

  /** The pieces of one range. */
  record Plan(List<WholePeriod> wholes, List<List<WindowIndexEntry>> windows) {}

  private DaySums periods() {
    return facts.periods();
  }

  /**
   * Covers each range between some window boundaries. All that must be read from Kafka is asked for
   * at once, by an {@code UnanswerableException}.
   *
   * @param rows gives the rows of single windows, or throws that
   */
  List<RangeContributions> spans(
      List<Long> boundsMs, Function<List<ResultLocation>, List<ShardResult>> rows) {
    List<RangeContributions> spans = new ArrayList<>();
    List<Plan> plans = new ArrayList<>();
    for (int index = 1; index < boundsMs.size(); index++) {
      spans.add(withoutRows(boundsMs.get(index - 1), boundsMs.get(index)));
      plans.add(plan(boundsMs.get(index - 1), boundsMs.get(index)));
    }
    long toMs = boundsMs.get(boundsMs.size() - 1);
    if (spans.size() == 1) {
      boolean isGrowing = periods().held().ceilingKey(toMs + QuarterHourSums.LENGTH_MS) == null;
      runs.takeFrom(plans.get(0).wholes, facts.rules(), isGrowing).forEach(spans.get(0)::add);
    }
    fill(spans, plans, rows);
    return spans;
  }

  private RangeContributions withoutRows(long fromMs, long toMs) {
    RangeContributions span = new RangeContributions(facts.rules());
    if (fromMs < toMs) {
      periods()
          .held()
          .subMap(QuarterHourSums.startOf(fromMs), toMs)
          .values()
          .forEach(period -> span.drawsOn(period.edition()));
      span.count(facts.counts(fromMs, toMs));
      span.count(facts.events(fromMs, toMs));
      span.extendBy(facts.edges(fromMs, toMs));
      if (!facts.shortIn(fromMs, toMs).isEmpty()) {
        span.add(List.of(new UnboundedContribution(facts.rules())));
      }
    }
    return span;
  }

  Plan plan(long fromMs, long toMs) {
    Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());
    Predicate<QuarterSummary> fits = quarter -> quarter.isWithin(fromMs, toMs);
    for (long dayMs = WindowArithmetic.floor(fromMs, SavedPeriod.DAY_MS);
        dayMs < toMs && fromMs < toMs;
        dayMs += SavedPeriod.DAY_MS) {
      boolean isAtHand =
          !periods().isOld(dayMs)
              && !periods().held().subMap(dayMs, dayMs + SavedPeriod.DAY_MS).isEmpty();
      Optional<WholePeriod> day = !isAtHand ? wholeDay(dayMs, fits) : Optional.empty();
      day.ifPresent(plan.wholes::add);
      long restMs = day.map(WholePeriod::endMs).orElse(Math.max(fromMs, dayMs));
      long endMs = Math.min(toMs, dayMs + SavedPeriod.DAY_MS);
      if (restMs >= endMs) {
        continue;
      }
      for (QuarterSummary quarter : periods().summaries(restMs, endMs)) {
        Optional.of(quarter)
            .filter(fits)
            .flatMap(this::wholeQuarter)
            .or(() -> startOfQuarter(quarter, fromMs, toMs))
            .ifPresentOrElse(
                plan.wholes::add, () -> plan.windows.addAll(facts.windows(quarter, fromMs, toMs)));
      }
    }
    return plan;
  }

  /** As much of a day as was saved in one piece, if all of that fits. */
  Optional<WholePeriod> wholeDay(long dayMs, Predicate<QuarterSummary> fits) {
    List<QuarterSummary> quarters = periods().summaries(dayMs, dayMs + SavedPeriod.DAY_MS);
    return periods()
        .saved()
        .day(dayMs, quarters)
        .filter(
            day -> quarters.stream().filter(each -> each.startMs() < day.dayEndMs()).allMatch(fits))
        .map(
            day ->
                new WholePeriod(
                    new WholePeriod.Id(dayMs, day.dayEndMs() - dayMs, day.progress()),
                    true,
                    null,
                    day));
  }

  private Optional<WholePeriod> startOfQuarter(QuarterSummary quarter, long fromMs, long toMs) {
    return periods()
        .heldBefore(quarter.startMs(), toMs)
        .filter(any -> fromMs <= quarter.firstMs())
        .map(
            held ->
                new WholePeriod(
                    new WholePeriod.Id(
                        quarter.startMs(), QuarterHourSums.LENGTH_MS, held.summary().progress()),
                    false,
                    held.rollups(),
                    null));
  }

  /** Empty if neither the gateway nor Kafka has its rollups. */
  Optional<WholePeriod> wholeQuarter(QuarterSummary quarter) {
    long startMs = quarter.startMs();
    var id = new WholePeriod.Id(startMs, QuarterHourSums.LENGTH_MS, quarter.progress());
    boolean isSettled = periods().isOld(startMs) || isFullAndExact(quarter);
    return periods()
        .usable(startMs)
        .filter(QuarterHourSums::hasSums)
        .map(held -> new WholePeriod(id, isSettled, held.rollups(), null))
        .or(
            () ->
                periods()
                    .saved()
                    .quarter(startMs)
                    .filter(saved -> saved.progress() == quarter.progress())
                    .map(saved -> new WholePeriod(id, isSettled, null, saved)));
  }

  /** The clock does not tell: a backlog's windows come long after their quarter has passed. */
  private boolean isFullAndExact(QuarterSummary quarter) {
    long slideMs = facts.rules().schedule().slideMs();
    long endMs = quarter.lastMs() + slideMs;
    return endMs >= quarter.startMs() + QuarterHourSums.LENGTH_MS
        && quarter.isExactThroughout(slideMs);
  }

  /** Adds the pieces of each plan to its span. */
  void fill(
      List<RangeContributions> spans,
      List<Plan> plans,
      Function<List<ResultLocation>, List<ShardResult>> rows) {
    Iterator<PeriodRollups> wholes =
        facts
            .archive()
            .rollupsOf(plans.stream().flatMap(plan -> plan.wholes.stream()).toList())
            .iterator();
    Iterator<ShardResult> singles =
        rows.apply(
                plans.stream()
                    .flatMap(plan -> plan.windows.stream())
                    .flatMap(List::stream)
                    .map(WindowIndexEntry::best)
                    .toList())
            .iterator();
    for (int index = 0; index < spans.size(); index++) {
      RangeContributions span = spans.get(index);
      for (int left = plans.get(index).wholes.size(); left > 0; left--) {
        Stream.of(Certainty.values()).map(wholes.next()::of).forEach(span::add);
      }
      for (List<WindowIndexEntry> window : plans.get(index).windows) {
        List<ShardContribution> pieces = new ArrayList<>();
        window.forEach(
            entry ->
                pieces.add(
                    new ShardContribution.Single(
                        singles.next(), entry.certainty(), facts.rules())));
        span.add(pieces);
      }
    }
  }
}
