package dev.weir.tools.verify.audit;

import static java.util.stream.Collectors.joining;

import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.QueryTruth;
import dev.weir.tools.verify.truth.WindowRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Checks totals against the exact sums: by each subset of a query's group fields, over stretches of
 * several lengths. Rows that all hold can still add up to a total that does not, since some groups
 * have no row. Stretches of one length do not overlap, so each is one trial. Use an instance once.
 */
final class TotalsAudit {

  private static final List<Integer> LENGTHS = List.of(1, 3, 12, 100);

  /** Subsets double with each field. Of more fields than this, the rest are never kept apart. */
  private static final int MOST_FIELDS = 4;

  /** The chance that an audit of honest totals fails, over all slices together. */
  private static final double FALSE_ALARM = 1e-4;

  private static final double RATIO_TOLERANCE = 5e-6;

  private record Slice(String query, String measure, String totals) {}

  private final Job job;
  private final InputCensus census;
  private final BreachTally breaches;
  private final Map<Slice, MissRateCheck> slices = new HashMap<>();
  private long exact;

  TotalsAudit(Job job, InputCensus census, BreachTally breaches) {
    this.job = job;
    this.census = census;
    this.breaches = breaches;
  }

  /** Judges one source over some consecutive windows, whose truth is known. */
  void check(String name, TotalsSource source, WindowRange span) {
    for (Query query : job.queries()) {
      ResultSchedule schedule = ResultSchedule.of(job, query);
      if (schedule.overlaps() || query.isSelective()) {
        continue; // It has no totals.
      }
      WindowRange whole = wholeWindows(query, schedule, span);
      for (int length : LENGTHS) {
        long stepMs = length * schedule.slideMs();
        for (long fromMs = whole.fromMs(); fromMs + stepMs <= whole.toMs(); fromMs += stepMs) {
          check(name + " over " + length, source, query, new WindowRange(fromMs, fromMs + stepMs));
        }
      }
    }
  }

  /** The stretch of a query's windows whose events all arrive in some panes. */
  private WindowRange wholeWindows(Query query, ResultSchedule schedule, WindowRange panes) {
    QueryTruth truth = new QueryTruth(job, query, census);
    long endMs = schedule.firstEndMs(panes.fromMs());
    while (truth.arrivals(endMs).fromMs() < panes.fromMs()) {
      endMs += schedule.slideMs();
    }
    return new WindowRange(endMs - schedule.slideMs(), panes.toMs() - schedule.latenessMs());
  }

  private void check(String name, TotalsSource source, Query query, WindowRange span) {
    Function<List<Integer>, TotalsSource.Served> totals = source.over(query, span);
    Query stated = query.stated();
    var groups = new QueryTruth(job, query, census).total(span);
    List<ResultColumn> columns = query.columns();
    int[] indexes =
        columns.stream()
            .mapToInt(column -> column.measure().map(its -> indexOf(its, stated)).orElse(-1))
            .toArray();
    for (List<Integer> by : subsets(stated)) {
      TotalsSource.Served served = totals.apply(by);
      Map<List<String>, ExactGroupTotals> truths = truths(stated, groups, by);
      served
          .listed()
          .keySet()
          .forEach(key -> truths.putIfAbsent(key, ExactGroupTotals.zero(stated)));
      String kind = name + " by " + names(stated, by);
      truths.forEach(
          (key, truth) -> {
            Map<String, PublishedBound> bounds =
                served.listed().getOrDefault(key, served.withoutRows());
            for (int at = 0; at < indexes.length; at++) {
              ResultColumn column = columns.get(at);
              if (bounds.containsKey(column.name())) {
                Measure measure = column.measure().orElseThrow();
                var total = new Total(stated, measure, kind, span, key);
                judge(total, bounds.get(column.name()), truth.value(stated, indexes[at]));
              }
            }
          });
    }
  }

  /** A column has its own name for a measure. */
  private static int indexOf(Measure measure, Query stated) {
    return stated.measures().stream()
        .map(each -> each.named(measure.name()))
        .toList()
        .indexOf(measure);
  }

  private record Total(
      Query query, Measure measure, String kind, WindowRange span, List<String> key) {}

  private void judge(Total total, PublishedBound bound, double value) {
    boolean isRatio = !total.measure().isAdditive(); // So are sketches judged.
    double truth = Double.isNaN(value) && !isRatio ? 0 : value; // No values add up to nothing.
    boolean held = bound.covers(truth, isRatio ? RATIO_TOLERANCE : 0);
    if (bound.isExact()) {
      exact++;
      boolean isNull = Double.isNaN(bound.estimate());
      if (isNull ? !Double.isNaN(value) : !held || Double.isNaN(truth)) {
        breaches.add(
            ContractBreachKind.WRONG_TOTAL,
            "%s from %d, %s: %s of %s is %s, given as %s"
                .formatted(
                    total.query().name(),
                    total.span().fromMs(),
                    total.kind(),
                    total.measure().name(),
                    total.key(),
                    value,
                    bound));
      }
    } else if (!Double.isNaN(truth) && !(held && bound.isOpen())) { // Those would hide misses.
      slices
          .computeIfAbsent(
              new Slice(total.query().name(), total.measure().name(), total.kind()),
              slice -> new MissRateCheck(total.query().confidence()))
          .add(total.span().fromMs(), !held, false);
    }
  }

  private Map<List<String>, ExactGroupTotals> truths(
      Query query, Map<List<String>, ExactGroupTotals> groups, List<Integer> by) {
    Map<List<String>, ExactGroupTotals> truths = new GroupMap<>();
    groups.forEach(
        (group, totals) ->
            truths
                .computeIfAbsent(
                    by.stream().map(group::get).toList(), k -> ExactGroupTotals.zero(query))
                .absorb(totals));
    return truths;
  }

  private static List<List<Integer>> subsets(Query query) {
    int fields = Math.min(MOST_FIELDS, query.groupBy().size());
    return IntStream.range(0, 1 << fields)
        .mapToObj(bits -> IntStream.range(0, fields).filter(f -> (bits >> f & 1) == 1))
        .map(positions -> positions.boxed().toList())
        .toList();
  }

  private String names(Query query, List<Integer> by) {
    return by.isEmpty()
        ? "nothing"
        : by.stream()
            .map(at -> job.fields().get(query.groupBy().get(at)).name())
            .collect(joining("+"));
  }

  AuditReport.Totals report() {
    List<AuditReport.Slice> all = new ArrayList<>();
    slices.forEach(
        (slice, rate) -> all.add(rate.report(slice.query(), slice.measure(), slice.totals())));
    all.sort(Comparator.comparing(AuditReport.Slice::name));
    all.stream()
        .filter(slice -> slice.pValue() < FALSE_ALARM / all.size())
        .forEach(slice -> breaches.add(ContractBreachKind.TOTALS_COVERAGE, slice.shortfall()));
    return new AuditReport.Totals(exact, all);
  }
}
