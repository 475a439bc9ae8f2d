package dev.weir.lab.firehose;

import static dev.weir.lab.firehose.WindowReport.percent;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * What some windows' reports add up to.
 *
 * @param spendMedian the median, over the windows, of each one's median bound on spend
 * @param worstSpendMedian the widest of those
 * @param goodGroups the mean over the windows, as is {@code goodSpend}
 * @param breaches broken promises. A late or wide result that says so breaks none.
 */
public record WindowReportSummary(
    int windows,
    int late,
    int missing,
    int open,
    int unsure,
    long worstDelayMs,
    double spendMedian,
    double worstSpendMedian,
    double goodGroups,
    double goodSpend,
    double coverage,
    List<String> breaches) {

  private static final double CONFIDENCE = 0.95;
  private static final double STANDARD_ERRORS = 3;

  /**
   * Adds reports up.
   *
   * @param strays see {@link ResultJudge#strays}
   */
  public static WindowReportSummary of(List<WindowReport> reports, List<String> strays) {
    List<String> breaches = new ArrayList<>(strays);
    for (WindowReport report : reports) {
      String where = "%s at %tT: ".formatted(report.job(), report.endMs());
      report.breaches().forEach(breach -> breaches.add(where + breach));
      if (!report.whole()) {
        breaches.add(where + "no whole result in " + ResultJudge.PATIENCE_MS / 1000 + " s");
      }
    }
    if (reports.stream().allMatch(WindowReport::unsure)) {
      breaches.add("no window could be compared with the truth");
    }
    double bounds = sum(reports, report -> (double) report.accuracy().bounds());
    double coverage = sum(reports, report -> (double) report.accuracy().covered()) / bounds;
    if (coverage + STANDARD_ERRORS * standardError(reports, coverage) / bounds < CONFIDENCE) {
      breaches.add("only " + percent(coverage) + " of the bounds held the true value");
    }
    List<WindowReport> busy = reports.stream().filter(report -> report.events() > 0).toList();
    List<Double> medians = busy.stream().map(report -> report.accuracy().spendMedian()).toList();
    return new WindowReportSummary(
        reports.size(),
        count(reports, report -> !report.onTime()),
        count(reports, WindowReport::missesInput),
        count(reports, WindowReport::open),
        count(reports, WindowReport::unsure),
        reports.stream().mapToLong(report -> report.timing().lastMs()).max().orElse(0),
        WindowReport.quantile(medians, 0.5),
        WindowReport.quantile(medians, 1),
        sum(busy, report -> report.accuracy().goodGroups()) / busy.size(),
        sum(busy, report -> report.accuracy().goodSpend()) / busy.size(),
        coverage,
        breaches);
  }

  /**
   * That of the count of bounds that held. A window's groups share one draw and miss together, so
   * each window is one observation.
   */
  private static double standardError(List<WindowReport> reports, double coverage) {
    return Math.sqrt(
        sum(reports, r -> Math.pow(r.accuracy().covered() - coverage * r.accuracy().bounds(), 2)));
  }

  private static double sum(List<WindowReport> reports, ToDoubleFunction<WindowReport> figure) {
    return reports.stream().mapToDouble(figure).sum();
  }

  private static int count(List<WindowReport> reports, Predicate<WindowReport> test) {
    return (int) reports.stream().filter(test).count();
  }

  /** Everything but the breaches, in a line. */
  public String toText() {
    return ("%d windows: %d late, %d with missing input, %d open, %d unsure; worst delay %d ms;"
            + " median spend bound ±%s (worst ±%s); good answers %s by group and %s by spend;"
            + " coverage %s")
        .formatted(
            windows,
            late,
            missing,
            open,
            unsure,
            worstDelayMs,
            percent(spendMedian),
            percent(worstSpendMedian),
            percent(goodGroups),
            percent(goodSpend),
            percent(coverage));
  }
}
