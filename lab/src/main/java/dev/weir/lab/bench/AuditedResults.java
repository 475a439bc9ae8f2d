package dev.weir.lab.bench;

import dev.weir.lab.firehose.WindowReport;
import dev.weir.lab.firehose.WindowReportSummary;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.audit.ContractBreachKind;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * One contender's results as compared with the truth, by the verifier or by the firehose's judge.
 *
 * @param violations the promises that were broken in any window
 */
record AuditedResults(List<Window> windows, List<String> violations) {

  /**
   * One window. Only the ratios of {@code goodGroups} to {@code groups}, and of {@code goodSpend}
   * to {@code spend}, have a meaning.
   *
   * @param medianArm the typical row's widest relative arm
   */
  record Window(
      long startMs,
      boolean published,
      double groups,
      double goodGroups,
      double spend,
      double goodSpend,
      double events,
      double eventsDecoded,
      double medianArm,
      ContenderMeasurement.Bounds bounds) {}

  static AuditedResults of(AuditReport report, Set<ContractBreachKind> excused) {
    return new AuditedResults(
        report.windows().stream().map(AuditedResults::window).toList(),
        report.violations().stream()
            .filter(v -> !excused.contains(v.breach()))
            .map(v -> "%s x%d, such as %s".formatted(v.breach(), v.count(), v.examples().get(0)))
            .toList());
  }

  static AuditedResults of(List<WindowReport> reports, List<String> strays) {
    return new AuditedResults(
        reports.stream().map(AuditedResults::window).toList(),
        WindowReportSummary.of(reports, strays).breaches());
  }

  private static Window window(AuditReport.Window window) {
    return new Window(
        window.windowStart(),
        window.delayMs() != null,
        window.groups(),
        window.goodGroups(),
        window.spend(),
        window.goodSpend(),
        window.events(),
        window.eventsDecoded(),
        orOpen(window.medianArm()),
        new ContenderMeasurement.Bounds(
            orOpen(window.medianArms().getOrDefault("spend", window.medianArm())),
            orOpen(window.medianArms().getOrDefault("ctr", Double.NaN)),
            window.spendWithinTarget(),
            window.reasons().contains("missing_input")));
  }

  /** A pool's windows all have the same groups, and their spend follows their events. */
  private static Window window(WindowReport report) {
    WindowReport.Accuracy accuracy = report.accuracy();
    double events = (double) report.events();
    return new Window(
        report.endMs() - WindowReport.WINDOW_MS,
        report.whole(),
        1,
        accuracy.goodGroups(),
        events,
        events * accuracy.goodSpend(),
        events,
        events * report.decoded(),
        accuracy.widestMedian(),
        new ContenderMeasurement.Bounds(
            accuracy.spendMedian(),
            accuracy.ctrMedian(),
            accuracy.spendWithinTarget(),
            report.missesInput()));
  }

  private static double orOpen(Double arm) {
    return Objects.requireNonNullElse(arm, Double.POSITIVE_INFINITY);
  }
}
