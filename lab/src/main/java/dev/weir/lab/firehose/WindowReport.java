package dev.weir.lab.firehose;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;

/**
 * What a judge found of one job's result for one window. Shares are from 0 to 1. The width of a
 * bound is its longer arm, as a share of its estimate.
 *
 * @param events what the log acknowledged
 * @param behindMs the furthest that the load fell behind its schedule
 * @param unsure whether the truth may be short, in which case no value was compared with it
 * @param whole whether every shard's result came; if not, the window is late, missing and open
 * @param missing the share of the events that a shard called missing; infinite if it could not say
 * @param open whether a bound on a sum or a count has no upper end
 * @param breaches broken promises, such as a wrong exact value or a repeated row
 */
public record WindowReport(
    String job,
    long endMs,
    long events,
    long behindMs,
    boolean unsure,
    boolean whole,
    Timing timing,
    double missing,
    double decoded,
    boolean open,
    Accuracy accuracy,
    List<String> breaches) {

  /** The length of a window. */
  public static final long WINDOW_MS = AckedWindowSums.WINDOW_MS;

  /** The time after a window's end by which its result is due. */
  public static final long DEADLINE_MS = 2000;

  /** The names of the columns of {@link #toText}. */
  public static final String HEADING =
      "end      job      M ev/s  first/last ms  missing decoded  spend p50/p99      in 1%"
          + "  good: groups/spend  ctr p50  error p95  needed  covered  verdict";

  /** When the first and the last shard arrived, after the window's end, and if any said "late". */
  public record Timing(long firstMs, long lastMs, boolean markedLate) {}

  /**
   * How wide and how right the bounds were.
   *
   * @param widestMedian the median, over the groups, of the widest of each one's four bounds
   * @param spendWithinTarget the share of all spend whose bound is within ±1%
   * @param goodGroups the share of groups whose answer was on time, with all four bounds within ±1%
   * @param goodSpend the same by spend
   * @param errorP95 the 95th percentile of the real error in spend
   * @param armNeeded the share of their arms at which the rows' inexact bounds on spend would still
   *     have held the truth for 95% of the groups
   * @param bounds how many were not exact, including those of groups that had no row
   * @param covered how many of those held the true value
   * @param unlistedGroups groups that had events but no row
   */
  public record Accuracy(
      double spendMedian,
      double spendP99,
      double ctrMedian,
      double widestMedian,
      double spendWithinTarget,
      double goodGroups,
      double goodSpend,
      double errorP95,
      double armNeeded,
      long bounds,
      long covered,
      int unlistedGroups) {}

  @JsonProperty
  public boolean onTime() {
    return whole && !timing.markedLate() && timing.lastMs() <= DEADLINE_MS;
  }

  public boolean missesInput() {
    return missing > 0;
  }

  /** The worst that can be said of it, in a word or two. */
  @JsonProperty
  public String verdict() {
    if (!breaches.isEmpty()) {
      return "WRONG";
    } else if (!whole) {
      return "NO RESULT";
    }
    String words =
        (onTime() ? "" : " late")
            + (missesInput() ? " missing" : "")
            + (open ? " open" : "")
            + (unsure ? " unsure" : "");
    return words.isEmpty() ? "ok" : words.strip();
  }

  /** One line, under {@link #HEADING}. */
  public String toText() {
    return String.format(
            Locale.ROOT,
            "%tT %-8s %6.2f  %6d/%-6d %8s %7s %9s/%-9s %6s %12s/%-6s %8s %10s %7s %8s  %s %s",
            endMs,
            job,
            events / (1e3 * WINDOW_MS),
            timing.firstMs(),
            timing.lastMs(),
            percent(missing),
            percent(decoded),
            percent(accuracy.spendMedian()),
            percent(accuracy.spendP99()),
            percent(accuracy.spendWithinTarget()),
            percent(accuracy.goodGroups()),
            percent(accuracy.goodSpend()),
            percent(accuracy.ctrMedian()),
            percent(accuracy.errorP95()),
            percent(accuracy.armNeeded()),
            percent((double) accuracy.covered() / (double) accuracy.bounds()),
            verdict(),
            String.join("; ", breaches))
        .stripTrailing();
  }

  /** A share to about three digits, a dash if it is undefined, and "inf" if it has no limit. */
  public static String percent(double share) {
    if (!Double.isFinite(share)) {
      return Double.isNaN(share) ? "-" : "inf";
    }
    String format = share < 0.1 ? "%.2f%%" : share < 1 ? "%.1f%%" : "%.0f%%";
    return String.format(Locale.ROOT, format, 100 * share);
  }

  /** The value with so large a share of the others below it, or NaN if there is none. */
  public static double quantile(List<Double> values, double share) {
    return quantileOfSorted(values.stream().mapToDouble(each -> each).sorted().toArray(), share);
  }

  static double quantileOfSorted(double[] values, double share) {
    return values.length == 0
        ? Double.NaN
        : values[Math.min((int) (share * values.length), values.length - 1)];
  }
}
