package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.totals.RangeContributions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 *
 * <p>A sweep also finds the rows that cannot be judged, so a budget with no thresholds gets one
 * too.
 */
public final class AlertJudge {

  /** After a sweep it rests so many times as long as that took. */
  private static final int REST_FACTOR = 4;

  /** An inexact window's pace is seldom above its estimate times this. */
  private static final int INEXACT_FACTOR = 2;

  /** It rests for so long after a sweep that was refused some totals. */
  private static final long RETRY_MS = 2000;

  /** The same after any sweep, if there are no thresholds. */
  private static final long IDLE_MS = 60_000;

  /** How many rows a sweep could not judge, and why not the first of them. */
  record Unjudged(int rows, String why) {
    static final Unjudged NONE = new Unjudged(0, "");

    Unjudged plus(int more, String theirWhy) {
      return new Unjudged(rows + more, rows == 0 ? theirWhy : why);
    }
  }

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
  private boolean hasJudged;
  private boolean wasRefused;
  private Unjudged inThisSweep = Unjudged.NONE;
  private Unjudged inLastSweep = Unjudged.NONE;

  public AlertJudge(Consumer<Alert> found) {
    this.found = found;
  }

  /**
   * Judges a few rows, and says whether any are left. Rows whose totals are refused wait for the
   * next sweep, so that they hold up no others.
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
    boolean alerts = !view.budget().notifyAt().isEmpty();
    List<Allotment> changed = table.takeChanged();
    if (alerts) {
      urgent.addAll(view.inSteps(changed));
      findUrgent(view);
    }
    if (sweep.isEmpty() && view.revision() != sweptRevision && nowMs >= restsUntilMs) {
      sweptRevision = view.revision();
      sweepBeganMs = nowMs;
      inThisSweep = Unjudged.NONE;
      wasRefused = false;
      sweep.addAll(view.inSteps(allRows()));
    }
    if (!urgent.isEmpty()) {
      tryToJudge(view, urgent.remove());
    } else if (!sweep.isEmpty()) {
      Unjudged some = tryToJudge(view, sweep.remove());
      inThisSweep = inThisSweep.plus(some.rows, some.why);
      long restMs = Math.max(alerts ? 0 : IDLE_MS, REST_FACTOR * (nowMs - sweepBeganMs));
      restsUntilMs = nowMs + (wasRefused ? RETRY_MS : restMs);
    }
    if (sweep.isEmpty()) {
      inLastSweep = inThisSweep;
      hasSwept |= hasJudged || !wasRefused;
    }
    return !urgent.isEmpty() || !sweep.isEmpty();
  }

  private void findUrgent(BudgetView view) {
    try {
      if (view.toMs() > screenedToMs) {
        judgeFirst(view, screen(view));
      }
    } catch (UnanswerableException refusal) {
      sweptRevision = -1; // A sweep finds those rows too, or says why it cannot.
    }
    screenedToMs = view.toMs();
    if (view.store().recounts() != recountsSeen && urgent.isEmpty() && hasSwept) {
      recountsSeen = view.store().recounts();
      judgeFirst(view, allRows().stream().filter(row -> row.headroom <= 0).toList());
    }
  }

  /** Whether it has once tried every row, and was not refused them all. */
  public boolean hasSwept() {
    return hasSwept;
  }

  /** As of the last whole sweep. */
  Unjudged unjudged() {
    return inLastSweep;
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

  private Unjudged tryToJudge(BudgetView view, List<Allotment> some) {
    try {
      Unjudged unjudged = judge(view, some.stream().filter(table::isPresent).toList());
      hasJudged = true;
      return unjudged;
    } catch (UnanswerableException refusal) {
      wasRefused = true;
      sweptRevision = -1;
      return new Unjudged(some.size(), refusal.getMessage());
    }
  }

  private Unjudged judge(BudgetView view, List<Allotment> rows) {
    SpendingAdder adder = new SpendingAdder(view, true);
    Function<Allotment, BudgetPeriod> present = adder.periodsAt(view.toMs());
    // A period that has ended may yet be recounted, or no gateway may have seen its last windows.
    if (view.budget().period() != Budget.Period.LIFETIME && !view.budget().notifyAt().isEmpty()) {
      Map<Long, Function<Allotment, BudgetPeriod>> before = new HashMap<>();
      Function<Allotment, BudgetPeriod> past =
          row ->
              before.computeIfAbsent(present.apply(row).startMs() - 1, adder::periodsAt).apply(row);
      Verdicts unheard = (row, spending, headroom) -> {};
      judge(view, adder, rows, past, row -> row.atEndOf(past), unheard);
      judge(
          view,
          adder,
          rows,
          past,
          row -> row.atEndOf(past).flatMap(its -> its.ifStampWasSlow(past)),
          unheard);
    }
    List<HoldReason> lacks = new ArrayList<>();
    judge(
        view,
        adder,
        rows,
        present,
        row -> row.atEndOf(present),
        (row, spending, headroom) -> {
          row.headroom = headroom;
          row.headroomUntilMs = spending.period().endMs();
          if (Double.isNaN(spending.spent().estimate())) {
            lacks.add(spending.doubts().get(0));
          }
        });
    return lacks.isEmpty() ? Unjudged.NONE : new Unjudged(lacks.size(), explain(lacks.get(0)));
  }

  private static String explain(HoldReason lack) {
    return lack == HoldReason.TOO_LARGE
        ? "Their totals need more memory than this gateway has."
        : "Totals do not reach back to the start of their periods.";
  }

  private interface Verdicts {
    void take(Allotment row, Spending spending, double headroom);
  }

  /** Judges each row by the limit that it has, or had, at the end of one of its periods. */
  private void judge(
      BudgetView view,
      SpendingAdder adder,
      List<Allotment> rows,
      Function<Allotment, BudgetPeriod> periodOf,
      Function<Allotment, Optional<Allotment>> atItsEnd,
      Verdicts verdicts) {
    long knownFromMs = Math.max(view.definedMs(), table.doubtedUntilMs());
    List<Allotment> judged = new ArrayList<>();
    List<Allotment> asThen = new ArrayList<>();
    for (Allotment row : rows) {
      Optional<Allotment> then =
          atItsEnd
              .apply(row)
              .filter(its -> !Double.isNaN(its.terms.limit()))
              .filter(its -> knownFromMs < periodOf.apply(its).endMs());
      if (then.isPresent()) {
        judged.add(row);
        asThen.add(then.get());
      }
    }
    List<Spending> spendings = adder.add(asThen, periodOf);
    List<Field> fields = view.fields();
    for (int at = 0; at < judged.size(); at++) {
      Spending spending = spendings.get(at);
      verdicts.take(judged.get(at), spending, report(view, fields, asThen.get(at), spending));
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
      boolean isSure = spending.spent().low() >= amount && row.wasSurelySetIn(spending.period());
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
                view.toMs(),
                row.cutFromMs,
                /* round= */ 0));
      }
      headroom = isSure ? headroom : Math.min(headroom, amount - most);
    }
    return headroom;
  }
}
