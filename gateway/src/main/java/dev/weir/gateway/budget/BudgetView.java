package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A budget as of one window. Immutable, though its table and its store move on.
 *
 * @param definedMs since when the job has had this budget, whichever rows it listed for it
 * @param toMs the end of the last window that it counts
 * @param revision the store's, from before that window was looked for
 * @param hidesOthers whether it is for a caller who may not learn what other groups have spent
 */
public record BudgetView(
    ResultStore store,
    Job job,
    Budget budget,
    BudgetTable table,
    long definedMs,
    long toMs,
    long revision,
    boolean hidesOthers) {

  /** Forecasts go by the spend of so long a time. */
  private static final long RECENT_MS = 60_000;

  /** So many rows take some milliseconds and a few megabytes. */
  public static final int ROWS_PER_STEP = 1000;

  /**
   * The totals of so many fit in the least memory that a gateway gives them, if they are simple.
   */
  private static final int ROWS_PER_SCAN = 20_000;

  public Query query() {
    return job.query(budget.query());
  }

  /** Where the budget's {@code by} is among the query's group fields. */
  public int[] positions() {
    return positionsOf(job, budget);
  }

  private static int[] positionsOf(Job job, Budget budget) {
    List<String> names =
        job.groupFields(job.query(budget.query()).stated()).stream().map(Field::name).toList();
    return budget.byNames().stream().mapToInt(names::indexOf).toArray();
  }

  /** Whether those are the first, in order, so that a group's rows adjoin in every table. */
  boolean leads() {
    int[] by = positions();
    return Arrays.equals(by, IntStream.range(0, by.length).toArray());
  }

  /** The group fields at its {@link #positions}. */
  public List<Field> fields() {
    return fieldsOf(job, budget);
  }

  static List<Field> fieldsOf(Job job, Budget budget) {
    List<Field> all = job.groupFields(job.query(budget.query()).stated());
    return IntStream.of(positionsOf(job, budget)).mapToObj(all::get).toList();
  }

  /** The same as of an earlier window. */
  public BudgetView asOf(long earlierMs) {
    return new BudgetView(store, job, budget, table, definedMs, earlierMs, revision, hidesOthers);
  }

  /** The same for a caller who may read every group. */
  public BudgetView hidingNothing() {
    return new BudgetView(store, job, budget, table, definedMs, toMs, revision, false);
  }

  public boolean hasStaleTable(long nowMs) {
    return table.isStale(nowMs);
  }

  /**
   * Sorts rows, and divides them into those that are best worked out together. Totals search for
   * the values of the first group field, and must scan all groups for any other, so such steps are
   * larger.
   */
  public List<List<Allotment>> inSteps(List<Allotment> rows) {
    List<Allotment> sorted =
        rows.stream().sorted((one, other) -> Arrays.compareUnsigned(one.name, other.name)).toList();
    int each = leads() ? ROWS_PER_STEP : ROWS_PER_SCAN;
    return IntStream.iterate(0, from -> from < rows.size(), from -> from + each)
        .mapToObj(from -> sorted.subList(from, Math.min(rows.size(), from + each)))
        .toList();
  }

  /**
   * In the order of the rows, each for its period that holds {@code toMs}. It throws as totals do.
   *
   * @param alone whether it runs on the one thread that may add up large totals
   */
  public List<Standing> standingsOf(List<Allotment> rows, boolean alone) {
    Standing[] all = rows.stream().map(this::knownOf).toArray(Standing[]::new);
    List<Allotment> unknown =
        IntStream.range(0, all.length).filter(at -> all[at] == null).mapToObj(rows::get).toList();
    if (unknown.size() > ROWS_PER_STEP) {
      store.totals().memory().require(store.totals().memory().mostBytes(), alone);
    }
    Map<Allotment, Standing> found = new HashMap<>();
    inSteps(unknown).forEach(some -> workOut(some, alone, found));
    return IntStream.range(0, all.length)
        .mapToObj(at -> all[at] == null ? found.get(rows.get(at)) : all[at])
        .toList();
  }

  private Standing knownOf(Allotment row) {
    Allotment.Known known = row.known(hidesOthers);
    return known != null && known.toMs() == toMs && known.revision() >= revision
        ? known.standing()
        : null;
  }

  private void workOut(List<Allotment> rows, boolean alone, Map<Allotment, Standing> into) {
    SpendingAdder adder = new SpendingAdder(this, alone);
    List<Spending> real = adder.add(rows, adder.periodsAt(toMs));
    List<Spending> shown = hidesOthers ? hideOthers(rows, real, alone) : real;
    double[] rates = adder.ratesOf(rows, RECENT_MS);
    for (int at = 0; at < rows.size(); at++) {
      Allotment row = rows.get(at);
      Standing standing = Standing.of(row.terms, shown.get(at), rates[at], toMs);
      into.put(row, standing);
      row.remember(hidesOthers, new Allotment.Known(toMs, revision, standing));
    }
  }

  /** An exact total allows for nothing, and so has nothing to hide. */
  private List<Spending> hideOthers(List<Allotment> rows, List<Spending> real, boolean alone) {
    int[] inexact =
        IntStream.range(0, rows.size())
            .filter(at -> real.get(at).spent().low() != real.get(at).spent().high())
            .toArray();
    SpendingAdder adder = new SpendingAdder(this, alone, GroupFilter.ALL.hidingUnlisted());
    List<Spending> disclosed =
        adder.add(IntStream.of(inexact).mapToObj(rows::get).toList(), adder.periodsAt(toMs));
    List<Spending> shown = new ArrayList<>(real);
    for (int nth = 0; nth < inexact.length; nth++) {
      int at = inexact[nth];
      shown.set(at, disclosed.get(nth).pacedNear(real.get(at).pace(), rows.get(at).terms.limit()));
    }
    return shown;
  }
}
