package dev.weir.gateway.budget;

import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.totals.RangeContributions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Finds the thresholds of one budget that its groups have reached. It says so each time that it
 * looks at a group, so it keeps nothing that a new gateway would need.
 *
 * <p>Whenever totals have changed it <i>sweeps</i> all rows, which is all that correctness needs.
 * But a sweep of 250,000 rows takes seconds. So each row also has a <i>headroom</i> below its next
 * threshold, from which each new window's estimate is taken, and a row that has none left is judged
 * at once. For one thread.
 */
public final class AlertJudge {

  /** After a sweep it rests so many times as long as that took. */
  private static final int REST_FACTOR = 4;

  /** An inexact window's pace is seldom above its estimate times this. */
  private static final int INEXACT_FACTOR = 2;

  private final Consumer<Alert> found;
  private final Deque<List<Allotment>> urgent = new ArrayDeque<>();
  private final Deque<List<Allotment>> sweep = new ArrayDeque<>();

  private BudgetTable table;
  private List<Allotment> all;
  private long editionOfAll;
  private long screenedToMs;
  private long recountsSeen;
  private long sweptRevision;
  private long sweepBeganMs;
  private long restsUntilMs;
  private boolean hasSwept;

  public AlertJudge(Consumer<Alert> found) {
    this.found = found;
  }

  /**
   * Judges a few rows, and says whether any are left. It throws as totals do, and may then be
   * called again.
   */
  public boolean step(BudgetView view, long nowMs) {
    if (!view.table().equals(table)) {
      table = view.table();
      urgent.clear();
      sweep.clear();
      screenedToMs = view.toMs();
      sweptRevision = -1;
      restsUntilMs = 0;
    }
    urgent.addAll(view.inSteps(table.takeChanged()));
    if (view.toMs() > screenedToMs) {
      judgeFirst(view, screen(view));
    }
    screenedToMs = view.toMs();
    if (view.store().recounts() != recountsSeen && urgent.isEmpty() && hasSwept) {
      recountsSeen = view.store().recounts();
      judgeFirst(view, allRows().stream().filter(row -> row.headroom <= 0).toList());
    }
    if (sweep.isEmpty() && view.revision() != sweptRevision && nowMs >= restsUntilMs) {
      sweptRevision = view.revision();
      sweepBeganMs = nowMs;
      sweep.addAll(view.inSteps(allRows()));
    }
    if (!urgent.isEmpty()) {
      judge(view, urgent.element());
      urgent.remove();
    } else if (!sweep.isEmpty()) {
      judge(view, sweep.element());
      sweep.remove();
      restsUntilMs = nowMs + REST_FACTOR * (nowMs - sweepBeganMs);
    }
    hasSwept |= sweep.isEmpty();
    return !urgent.isEmpty() || !sweep.isEmpty();
  }

  /** Whether it has once judged every row. */
  public boolean hasSwept() {
    return hasSwept;
  }

  private List<Allotment> allRows() {
    long edition = table.edition();
    if (edition != editionOfAll) {
      all = table.select(GroupFilter.ALL);
      editionOfAll = edition;
    }
    return all;
  }

  /** Rows that are waiting already keep their place, so that the queue cannot outgrow the table. */
  private void judgeFirst(BudgetView view, Collection<Allotment> rows) {
    Set<Allotment> fresh = new HashSet<>(rows);
    urgent.forEach(waiting -> waiting.forEach(fresh::remove));
    view.inSteps(List.copyOf(fresh)).forEach(urgent::addFirst);
  }

  /** The rows whose headroom the new windows have used up. */
  private List<Allotment> screen(BudgetView view) {
    long fromMs = Math.max(screenedToMs, view.toMs() - view.store().resultHorizonMs() / 2);
    RangeContributions news =
        view.store()
            .totals()
            .span(
                view.query(),
                view.store().versions().scheduleAt(view.query(), fromMs).roundUp(fromMs),
                view.toMs());
    int factor = news.counts().areAllExact() ? 1 : INEXACT_FACTOR;
    double lowest = view.budget().notifyAt().get(0);
    List<Allotment> due = new ArrayList<>();
    List<Allotment> rows = allRows();
    double[] spent = new SpendingAdder(view, true).estimatesOf(news, rows);
    for (int at = 0; at < spent.length; at++) {
      Allotment row = rows.get(at);
      if (row.headroomUntilMs < view.toMs()) {
        row.headroom = Math.min(row.headroom, lowest * row.terms.limit());
        row.headroomUntilMs = BudgetPeriod.NEVER;
      }
      row.headroom -= factor * spent[at];
      if (spent[at] > 0 && row.headroom <= 0) {
        due.add(row);
      }
    }
    return due;
  }

  private void judge(BudgetView view, List<Allotment> some) {
    SpendingAdder adder = new SpendingAdder(view, true);
    Function<Allotment, BudgetPeriod> present = adder.periodsAt(view.toMs());
    // A limit does not hold for a period that had ended when it was set, though results still lag.
    List<Allotment> rows =
        some.stream()
            .filter(table::isPresent)
            .filter(row -> !Double.isNaN(row.terms.limit()))
            .filter(row -> row.changedMs < present.apply(row).endMs())
            .toList();

    // A period that has ended may yet be recounted, or no gateway may have seen its last windows.
    List<Allotment> older =
        rows.stream()
            .filter(row -> present.apply(row).ends())
            .filter(row -> Math.max(row.changedMs, view.definedMs()) < present.apply(row).startMs())
            .toList();
    Map<Long, Function<Allotment, BudgetPeriod>> before = new HashMap<>();
    List<Spending> past =
        adder.add(
            older,
            row ->
                before
                    .computeIfAbsent(present.apply(row).startMs() - 1, adder::periodsAt)
                    .apply(row));
    List<Spending> now = adder.add(rows, present);

    List<Field> fields = view.fields();
    for (int at = 0; at < older.size(); at++) {
      report(view, fields, older.get(at), past.get(at));
    }
    for (int at = 0; at < rows.size(); at++) {
      Allotment row = rows.get(at);
      row.headroom = report(view, fields, row, now.get(at));
      row.headroomUntilMs = now.get(at).period().endMs();
    }
  }

  /** Gives the headroom below the first threshold that is not surely reached. */
  private double report(BudgetView view, List<Field> fields, Allotment row, Spending spending) {
    double limit = row.terms.limit();
    // With no pace at all, every group would be said to have maybe reached every threshold.
    double most = Double.isFinite(spending.pace()) ? spending.pace() : spending.spent().estimate();
    double headroom = Double.POSITIVE_INFINITY;
    for (double threshold : view.budget().notifyAt()) {
      // 7% of 100 is a little over 7 in doubles. A limit of 0 is reached by any spend.
      double amount = Math.max(Double.MIN_VALUE, threshold * limit * (1 - 0x1p-51));
      boolean isSure = spending.spent().low() >= amount;
      if (isSure || most >= amount) {
        found.accept(
            new Alert(
                view.budget(),
                fields,
                row.group(),
                limit,
                threshold,
                isSure,
                spending,
                view.toMs()));
      }
      headroom = isSure ? headroom : Math.min(headroom, amount - most);
    }
    return headroom;
  }
}
