package dev.weir.gateway.http;

import dev.weir.core.job.Budget;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.budget.BudgetPeriod;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.HoldReason;
import dev.weir.gateway.budget.RegionSpending;
import dev.weir.gateway.budget.Spending;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupKeyValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * A region's rows of a budget. The sum has the rows and limits of the region that was asked.
 *
 * @param times the rows as of the page's last window and then, if there is a later one, as of that
 * @param page orders and formats the sums of all regions, given for each of those times
 */
record RegionBudgets(
    RegionScope scope,
    Staleness staleness,
    List<Rows> times,
    BiFunction<List<List<Standing>>, Staleness, ChunkedBody> page)
    implements RegionPart {

  private static final long ROW_BYTES = 500;

  /** The rows as of one window. */
  record Rows(BudgetView view, List<Standing> standings) {}

  private BudgetView latest() {
    return times.get(times.size() - 1).view;
  }

  @Override
  public String meaning() {
    BudgetView view = latest();
    Budget budget = view.budget();
    return RegionPart.meaningOf(view.job(), view.query())
        + List.of(budget.measure(), budget.byNames(), budget.period());
  }

  @Override
  public long latestMs() {
    return latest().toMs();
  }

  @Override
  public int size() {
    return times.size() * times.get(0).standings.size();
  }

  @Override
  public void writeRows(WireWriter out) {
    times.forEach(each -> write(each.view, each.standings, out));
  }

  private static void write(BudgetView view, List<Standing> rows, WireWriter out) {
    out.number(rows.size());
    for (Standing row : rows) {
      Spending spending = row.spending();
      RegionPart.write(out, row.group());
      out.number(spending.period().startMs()).number(spending.period().endMs());
      RegionPart.write(spending.spent(), out);
      out.real(spending.pace()).flag(spending.clipped());
      out.list(spending.doubts(), (doubt, to) -> to.text(doubt.name()));
      out.flag(RegionSpending.of(row, view).isSinceJobsStart()).real(row.ratePerS());
    }
  }

  private static RegionSpending read(WireReader in) {
    return new RegionSpending(
        new Spending(
            new BudgetPeriod(in.number(), in.number()),
            RegionPart.readBound(in),
            in.real(),
            in.flag(),
            in.list(from -> HoldReason.valueOf(from.text()))),
        in.flag(),
        in.real());
  }

  @Override
  public ChunkedBody plus(List<WireReader> others, Staleness ofAll, boolean alone) {
    List<List<Standing>> sums = new ArrayList<>();
    times.forEach(each -> sums.add(plus(each.view, each.standings, others, ofAll, alone)));
    return page.apply(sums, ofAll);
  }

  /** It reads the others' rows as of the same window. */
  private static List<Standing> plus(
      BudgetView view,
      List<Standing> rows,
      List<WireReader> others,
      Staleness ofAll,
      boolean alone) {
    List<RegionSpending> sums = new ArrayList<>();
    rows.forEach(row -> sums.add(RegionSpending.of(row, view)));
    for (WireReader in : others) {
      int size = in.integer();
      view.store().totals().memory().require(ROW_BYTES * (size + rows.size()), alone);
      Map<GroupKeyValues, RegionSpending> theirs = new HashMap<>();
      for (int left = size; left > 0; left--) {
        theirs.put(RegionPart.readGroup(in), read(in));
      }
      for (int at = 0; at < rows.size(); at++) {
        sums.set(at, sums.get(at).plus(theirs.get(rows.get(at).group())));
      }
    }
    if (!ofAll.regions().isEmpty()) {
      sums.replaceAll(sum -> sum.lacking(HoldReason.SILENT_REGION));
    }
    List<Standing> all = new ArrayList<>();
    sums.forEach(sum -> all.add(sum.against(rows.get(all.size()), view.toMs())));
    return all;
  }
}
