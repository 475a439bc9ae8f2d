package dev.weir.tools.verify;

import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Writes a report for a person to read, with the verdict last. */
public final class ReportText {

  private static final String WINDOW = "%-8s  %-8s  %-20s  %11s  %7s  %8s  %8s  %8s  %7s  %s";
  private static final String SLICE = "%-48s  %9s  %7s";
  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);

  private ReportText() {}

  /** A line for each window of each query. */
  public static void windows(AuditReport report, PrintWriter out) {
    row(
        out,
        WINDOW,
        "start",
        "end",
        "query",
        "events",
        "decoded",
        "good",
        "by spend",
        "widest",
        "delay",
        "");
    for (AuditReport.Window window : report.windows()) {
      row(
          out,
          WINDOW,
          CLOCK.format(Instant.ofEpochMilli(window.windowStart())),
          CLOCK.format(Instant.ofEpochMilli(window.windowEnd())),
          window.query(),
          grouped(window.events()),
          window.events() == 0 ? "-" : percent((double) window.eventsDecoded() / window.events()),
          percent(window.goodByGroup()),
          percent(window.goodBySpend()),
          width(window.widestArm()),
          window.delayMs() == null ? "-" : window.delayMs() + " ms",
          remarks(window));
    }
    out.println();
  }

  /** Coverage, totals, violations and the verdict. */
  public static void summary(AuditReport report, PrintWriter out) {
    if (!report.coverage().isEmpty()) {
      row(out, SLICE, "bounds that are not exact", "answers", "hold");
      for (AuditReport.Slice slice : report.coverage()) {
        row(out, SLICE, slice.name(), grouped(slice.count()), percent(slice.covered()));
      }
      out.println();
    }
    report.queries().forEach(query -> out.println(sentence(query)));
    if (report.windowsExpired() > 0) {
      out.println(
          "Skipped the values of %d windows, whose input the log has lost or retention may have deleted."
              .formatted(report.windowsExpired()));
    }
    if (report.windowsUnplaced() > 0) {
      out.println(
          ("%d windows may hold records that were stamped by their producer. Each must be flagged"
                  + " missing_input, or count none of them.")
              .formatted(report.windowsUnplaced()));
    }
    if (!report.recounts().equals(AuditReport.Recounts.NONE)) {
      out.println("Recounts: " + report.recounts().toText() + ".");
    }
    report.bills().forEach(bill -> out.println(bill.toText()));
    totals(report.totals(), out);
    AckOutcomeCounts acks = report.acks();
    if (!acks.equals(AckOutcomeCounts.NONE)) {
      out.println(
          "Acknowledged events: %s saved, %s lost, %s deleted by retention."
              .formatted(grouped(acks.saved()), grouped(acks.lost()), grouped(acks.expired())));
    }
    for (AuditReport.Violation violation : report.violations()) {
      out.println();
      out.println(violation.breach().meaning() + " (" + grouped(violation.count()) + ")");
      violation.examples().forEach(example -> out.println("  " + example));
    }
    out.println(report.passed() ? "PASS: every promise holds." : "FAIL: " + report.breaches());
  }

  private static void totals(AuditReport.Totals totals, PrintWriter out) {
    long bounded = totals.coverage().stream().mapToLong(AuditReport.Slice::count).sum();
    double held = totals.coverage().stream().mapToDouble(s -> s.count() * s.covered()).sum();
    if (totals.exact() + bounded > 0) {
      out.println(
          "Totals: %s exact%s."
              .formatted(
                  grouped(totals.exact()),
                  bounded == 0
                      ? ""
                      : ", and %s others, of which %s hold"
                          .formatted(grouped(bounded), percent(held / bounded))));
    }
  }

  private static String sentence(AuditReport.Summary query) {
    return ("%s: %d windows, %s events; %s of answers good, %s by spend; %d degraded, %d marked"
            + " late, %d late without a mark; longest delay %d ms.")
        .formatted(
            query.query(),
            query.windows(),
            grouped(query.events()),
            percent(query.goodByGroup()),
            percent(query.goodBySpend()),
            query.degraded(),
            query.late(),
            query.lateUnmarked(),
            query.longestDelayMs());
  }

  private static String remarks(AuditReport.Window window) {
    String timing = window.timing() == AuditReport.Timing.ON_TIME ? "" : window.timing() + " ";
    return timing + String.join(", ", window.reasons());
  }

  private static String width(Double arm) {
    if (arm == null) {
      return "open";
    }
    if (arm > 10) {
      return ">1000%";
    }
    return arm == 0 ? "exact" : String.format(Locale.ROOT, "%.2f%%", 100 * arm);
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  private static String grouped(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  private static void row(PrintWriter out, String format, String... cells) {
    out.println(format.formatted((Object[]) cells).stripTrailing());
  }
}
