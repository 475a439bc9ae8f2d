package dev.weir.cli.watch;

import java.util.List;
import java.util.Locale;

/**
 * One query's window over all of its shards.
 *
 * @param eventsLate in event time, those that came too late for a window
 * @param rowsUncertain those that may or may not pass HAVING, or be in the top N
 * @param medianArm the median over rows of the first measure's wider arm, relative to its estimate;
 *     null if it is open
 * @param widestArm the widest arm of any bound, relative to its estimate; null if one is open
 * @param delayMs from the window's end until the log stamped its last shard
 */
public record WindowSummary(
    String query,
    long windowStart,
    long windowEnd,
    long events,
    long eventsDecoded,
    long eventsLate,
    int rows,
    int rowsDegraded,
    int rowsUncertain,
    Double medianArm,
    Double widestArm,
    List<String> reasons,
    boolean late,
    boolean cutByTimestamps,
    long delayMs) {

  private static final String COLUMNS = "%-8s  %-20s  %11s  %7s  %6s  %9s  %8s  %11s  %7s  %s";

  public static final String HEADING =
      String.format(
          COLUMNS,
          "end",
          "query",
          "events",
          "decoded",
          "rows",
          "on target",
          "median",
          "widest",
          "delay",
          "result");

  WindowSummary markedLate() {
    return new WindowSummary(
        query,
        windowStart,
        windowEnd,
        events,
        eventsDecoded,
        eventsLate,
        rows,
        rowsDegraded,
        rowsUncertain,
        medianArm,
        widestArm,
        reasons,
        true,
        cutByTimestamps,
        delayMs);
  }

  public String line() {
    return String.format(
        Locale.ROOT,
        COLUMNS,
        TerminalFormats.clock(windowEnd),
        query,
        TerminalFormats.number((double) events),
        events == 0 ? "-" : TerminalFormats.percent((double) eventsDecoded / events),
        rows,
        rows == 0 ? "-" : TerminalFormats.percent(1 - (double) rowsDegraded / rows),
        width(medianArm),
        width(widestArm),
        TerminalFormats.seconds(delayMs),
        verdict() + (late ? ", LATE" : "") + remarks());
  }

  private String remarks() {
    return (cutByTimestamps ? ", cut by timestamps" : "")
        + (rowsUncertain == 0 ? "" : ", " + rowsUncertain + " uncertain")
        + (eventsLate == 0
            ? ""
            : ", " + TerminalFormats.number((double) eventsLate) + " event(s) too late");
  }

  private boolean isExact() {
    return widestArm != null && widestArm == 0;
  }

  private static String width(Double arm) {
    if (arm == null) {
      return "open";
    }
    return arm == 0 ? "-" : TerminalFormats.plusMinus(arm);
  }

  private String verdict() {
    if (!reasons.isEmpty()) {
      return "degraded (" + String.join(", ", reasons) + ")";
    }
    return isExact() ? "exact" : "estimated";
  }
}
