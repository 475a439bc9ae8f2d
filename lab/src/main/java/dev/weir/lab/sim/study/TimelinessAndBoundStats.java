package dev.weir.lab.sim.study;

import dev.weir.tools.verify.audit.AuditReport;
import java.util.List;
import java.util.Objects;

/** Some windows of the pacing query, as the studies of timeliness count them. */
record TimelinessAndBoundStats(List<AuditReport.Window> all) {

  /** The median over a window's groups of the longer arm of spend. Infinite if that is open. */
  static double spendArm(AuditReport.Window window) {
    return Objects.requireNonNullElse(window.medianArms().get("spend"), Double.POSITIVE_INFINITY);
  }

  /** Such a window has room for the worst case, so no goal of width applies to it. */
  static boolean hasUnreadInput(AuditReport.Window window) {
    return window.reasons().contains("missing_input") && Double.isFinite(spendArm(window));
  }

  int count() {
    return all.size();
  }

  long late() {
    return all.stream().filter(window -> window.timing() != AuditReport.Timing.ON_TIME).count();
  }

  long missingInput() {
    return all.stream().filter(window -> window.reasons().contains("missing_input")).count();
  }

  long open() {
    return all.stream().filter(window -> Double.isInfinite(spendArm(window))).count();
  }

  /** Of those without unread input. */
  long widerThan(double arm) {
    return all.stream().filter(window -> !hasUnreadInput(window) && spendArm(window) > arm).count();
  }

  double medianArm() {
    return all.stream()
        .mapToDouble(TimelinessAndBoundStats::spendArm)
        .sorted()
        .toArray()[all.size() / 2];
  }

  double widestArm() {
    return all.stream().mapToDouble(TimelinessAndBoundStats::spendArm).max().orElseThrow();
  }

  /** Of those that have a result. */
  long longestDelayMs() {
    return AuditReport.Summary.of("pacing", all).longestDelayMs();
  }
}
