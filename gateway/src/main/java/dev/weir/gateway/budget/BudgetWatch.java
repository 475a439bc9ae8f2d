package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.engine.InputFindings.BudgetFault;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.gateway.row.UnanswerableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Has every budget of a job judged in turn, and knows which of them cannot be, and why. One thread
 * steps it, and any may ask for its findings.
 */
public final class BudgetWatch {

  /** A gateway that is reading a table, or old totals, gets so long before that is a fault. */
  private static final long PATIENCE_MS = 30_000;

  private static final class Watched {
    final AlertJudge judge;
    boolean alerts;

    /** When it was last found with every row judged, or first found. */
    long wholeMs;

    Watched(Consumer<Alert> found, long steadyMs) {
      judge = new AlertJudge(found);
      wholeMs = steadyMs;
    }
  }

  private final Budgets budgets;
  private final Consumer<Alert> found;
  private final Map<String, Watched> byName = new HashMap<>();
  private volatile List<UnjudgedBudget> findings = List.of();

  public BudgetWatch(Budgets budgets, Consumer<Alert> found) {
    this.budgets = budgets;
    this.found = found;
  }

  /**
   * Judges a few rows of each budget, and says whether any are left.
   *
   * @param nowMs by the log's clock
   * @param steadyMs by one that never jumps
   */
  public boolean step(long nowMs, long steadyMs) {
    List<Budget> all = budgets.all();
    byName.keySet().retainAll(all.stream().map(Budget::name).toList());
    List<UnjudgedBudget> faults = new ArrayList<>();
    boolean hasMore = false;
    for (Budget budget : all) {
      Watched its = byName.computeIfAbsent(budget.name(), any -> new Watched(found, steadyMs));
      its.alerts = !budget.notifyAt().isEmpty();
      AlertJudge.Unjudged unjudged = AlertJudge.Unjudged.NONE;
      try {
        BudgetView view = budgets.view(budget.name()).orElse(null);
        if (view != null) {
          faults.addAll(faultsOfTable(view, nowMs));
          hasMore |= !view.hasStaleTable(nowMs) && its.judge.step(view, steadyMs);
          unjudged = its.judge.unjudged();
        }
      } catch (UnanswerableException refusal) {
        unjudged = new AlertJudge.Unjudged(0, refusal.getMessage());
      }
      if (unjudged.why().isEmpty()) {
        its.wholeMs = steadyMs;
      } else if (steadyMs - its.wholeMs >= PATIENCE_MS) {
        faults.add(fault(budget, BudgetFault.REFUSED, unjudged.rows(), unjudged.why()));
      }
    }
    findings = List.copyOf(faults);
    return hasMore;
  }

  private static List<UnjudgedBudget> faultsOfTable(BudgetView view, long nowMs) {
    BudgetTable table = view.table();
    List<UnjudgedBudget> faults = new ArrayList<>();
    if (table.isStale(nowMs)) {
      faults.add(fault(view.budget(), BudgetFault.STALE_TABLE, 0, ""));
    }
    if (table.badRows() > 0) {
      faults.add(fault(view.budget(), BudgetFault.BAD_ROWS, table.badRows(), ""));
    }
    if (table.namelessRows() > 0) {
      faults.add(fault(view.budget(), BudgetFault.LACKING_ROWS, 0, ""));
    }
    return faults;
  }

  private static UnjudgedBudget fault(Budget budget, BudgetFault fault, int rows, String why) {
    return new UnjudgedBudget(budget.name(), fault, rows, why);
  }

  /** Whether it has once tried every row of some budget that has thresholds. */
  public boolean canAlert() {
    return byName.values().stream().anyMatch(its -> its.alerts && its.judge.hasSwept());
  }

  public List<UnjudgedBudget> findings() {
    return findings;
  }
}
