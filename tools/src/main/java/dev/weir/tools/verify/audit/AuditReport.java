package dev.weir.tools.verify.audit;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What an audit found. As JSON, it is the output of {@code verify --json}.
 *
 * @param windows each window of each query that was checked, in order of time
 * @param windowsExpired how many windows' values went unchecked because their input is gone
 * @param windowsUnplaced how many may hold records that have no broker's stamp
 */
public record AuditReport(
    boolean passed,
    List<Violation> violations,
    List<Summary> queries,
    List<Slice> coverage,
    List<Window> windows,
    int windowsExpired,
    int windowsUnplaced,
    AckOutcomeCounts acks,
    Recounts recounts,
    Totals totals,
    List<Bill> bills) {

  /**
   * What {@code weir recount} made of some windows of a query.
   *
   * @param refusal why it printed nothing, or null if it printed its groups
   */
  public record Bill(String query, int windows, int groups, String refusal) {

    public String toText() {
      String outcome = refusal == null ? "checked " + groups + " groups." : "refused. " + refusal;
      return "Bill of %s for %d windows: %s".formatted(query, windows, outcome);
    }
  }

  /** This report with some bills, and what is wrong with them. */
  AuditReport with(List<Bill> judged, List<Violation> found) {
    List<Violation> all = new ArrayList<>(violations);
    all.addAll(found);
    return new AuditReport(
        all.isEmpty(),
        all,
        queries,
        coverage,
        windows,
        windowsExpired,
        windowsUnplaced,
        acks,
        recounts,
        totals,
        judged);
  }

  /** This report together with that of the job's next version. */
  public AuditReport followedBy(AuditReport next) {
    List<Window> all = join(windows, next.windows);
    List<Violation> found = new ArrayList<>(join(violations, next.violations));
    found.removeIf(each -> each.breach() == ContractBreachKind.NOTHING_CHECKED && !all.isEmpty());
    Map<String, Integer> unrecountable = new TreeMap<>(recounts.unrecountable());
    next.recounts
        .unrecountable()
        .forEach((why, count) -> unrecountable.merge(why, count, Integer::sum));
    return new AuditReport(
        found.isEmpty(),
        found,
        join(queries, next.queries).stream()
            .map(Summary::query)
            .distinct()
            .map(name -> Summary.of(name, all))
            .toList(),
        join(coverage, next.coverage),
        all,
        windowsExpired + next.windowsExpired,
        windowsUnplaced + next.windowsUnplaced,
        acks.plus(next.acks),
        new Recounts(
            recounts.exact() + next.recounts.exact(),
            recounts.awaited() + next.recounts.awaited(),
            unrecountable),
        new Totals(
            totals.exact() + next.totals.exact(), join(totals.coverage(), next.totals.coverage())),
        join(bills, next.bills));
  }

  private static <T> List<T> join(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /**
   * Totals over windows and groups.
   *
   * @param exact how many claimed to be
   * @param coverage of the others, but for open ones that held
   */
  public record Totals(long exact, List<Slice> coverage) {}

  /**
   * Counts of windows.
   *
   * @param exact those that were recounted
   * @param awaited those that are due a recount and have none yet
   * @param unrecountable those that will have none, by cause
   */
  public record Recounts(int exact, long awaited, Map<String, Integer> unrecountable) {

    public static final Recounts NONE = new Recounts(0, 0, Map.of());

    public String toText() {
      return "%d recounted, %d awaited, %d unrecountable%s"
          .formatted(
              exact,
              awaited,
              unrecountable.values().stream().mapToInt(count -> count).sum(),
              unrecountable.isEmpty() ? "" : " " + unrecountable);
    }
  }

  /** All the breaches of one kind. */
  public record Violation(ContractBreachKind breach, long count, List<String> examples) {}

  /**
   * The coverage of one slice of the answers that are not exact.
   *
   * @param covered the share of them that hold the truth
   * @param pValue at least the chance that honest bounds would look this bad
   */
  public record Slice(
      String query,
      String measure,
      String answers,
      long count,
      double covered,
      @JsonProperty("p_value") double pValue) {

    public String name() {
      return query + " " + measure + ", " + answers;
    }

    String shortfall() {
      return "%s: %.1f%% of %d hold (p = %.1g)".formatted(name(), 100 * covered, count, pValue);
    }
  }

  /** When a window's result came, by the log's own commit time. */
  public enum Timing {
    ON_TIME,
    /** Marked late. */
    LATE,
    /** Committed after the deadline with no mark. Only a delay inside the commit excuses that. */
    LATE_UNMARKED,
    ABSENT
  }

  /**
   * One window of one query. A group's answer is good if it was on time with every bound within the
   * target; a group with no row is not. Spend is the query's first sum.
   *
   * @param events the log's count, not the result's
   * @param groups the groups that truly have events
   * @param medianArm the median over rows of their widest relative arm, or null if it is open
   * @param medianArms for each measure, the median over the true groups of the longer arm relative
   *     to the estimate, or null if it is open; a group with no row counts as open
   * @param spendWithinTarget the share of the true spend whose own bound is within the target, on
   *     time or not
   * @param rowsByBasis how many rows state each basis
   * @param delayMs from the window's end, plus any lateness, to the commit of its last shard, or
   *     null if one is absent
   */
  public record Window(
      String query,
      long windowStart,
      long windowEnd,
      long events,
      long eventsDecoded,
      int groups,
      int rows,
      int goodGroups,
      double spend,
      double goodSpend,
      double estimatedSpend,
      Double medianArm,
      Double widestArm,
      Map<String, Double> medianArms,
      double spendWithinTarget,
      Map<String, Long> rowsByBasis,
      Long delayMs,
      Timing timing,
      List<String> reasons) {

    @JsonProperty("good_by_group")
    public double goodByGroup() {
      return share(goodGroups, groups);
    }

    @JsonProperty("good_by_spend")
    public double goodBySpend() {
      return share(goodSpend, spend);
    }
  }

  /** Any set of one query's windows, added up. */
  public record Summary(
      String query,
      int windows,
      long events,
      long eventsDecoded,
      double goodByGroup,
      double goodBySpend,
      long late,
      long lateUnmarked,
      long absent,
      long degraded,
      long longestDelayMs) {

    /** Adds up those of the given windows that belong to a query. */
    public static Summary of(String query, List<Window> among) {
      List<Window> own = among.stream().filter(window -> window.query().equals(query)).toList();
      return new Summary(
          query,
          own.size(),
          own.stream().mapToLong(Window::events).sum(),
          own.stream().mapToLong(Window::eventsDecoded).sum(),
          share(
              own.stream().mapToDouble(Window::goodGroups).sum(),
              own.stream().mapToDouble(Window::groups).sum()),
          share(
              own.stream().mapToDouble(Window::goodSpend).sum(),
              own.stream().mapToDouble(Window::spend).sum()),
          own.stream().filter(window -> window.timing() == Timing.LATE).count(),
          own.stream().filter(window -> window.timing() == Timing.LATE_UNMARKED).count(),
          own.stream().filter(window -> window.timing() == Timing.ABSENT).count(),
          own.stream().filter(window -> !window.reasons().isEmpty()).count(),
          own.stream().filter(w -> w.delayMs() != null).mapToLong(Window::delayMs).max().orElse(0));
    }
  }

  public List<ContractBreachKind> breaches() {
    return violations.stream().map(Violation::breach).toList();
  }

  static double share(double part, double whole) {
    return whole == 0 ? 1 : part / whole;
  }
}
