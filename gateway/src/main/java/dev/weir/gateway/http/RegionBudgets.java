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
 * @param latestMs the end of the latest window that all regions may have
 * @param times the rows as of the page's last window and then, if the region has a later one, as of
 *     its latest
 * @param page orders and formats the sums of all regions
 */
record RegionBudgets(
    RegionScope scope,
    long latestMs,
    Staleness staleness,
    List<Rows> times,
    BiFunction<Sums, Staleness, ChunkedBody> page)
    implements RegionPart {

  private static final long ROW_BYTES = 500;

  /** The rows as of one window. */
  record Rows(BudgetView view, List<Standing> standings) {}

  /**
   * The same rows twice.
   *
   * @param ofPage over one range in all regions
   * @param latest with all that each region has, which decides what is safe
   */
  record Sums(List<Standing> ofPage, List<Standing> latest) {}

  private static <T> T lastOf(List<T> times) {
    return times.get(times.size() - 1);
  }

  @Override
  public String meaning() {
    BudgetView view = times.get(0).view;
    Budget budget = view.budget();
    return RegionPart.meaningOf(view.job(), view.query())
        + List.of(budget.measure(), budget.byNames(), budget.period());
  }

  @Override
  public int size() {
    return times.size() * times.get(0).standings.size();
  }

  @Override
  public void writeRows(WireWriter out) {
    out.list(times, (each, to) -> write(each.view, each.standings, to));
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
    List<List<Map<GroupKeyValues, RegionSpending>>> peers =
        others.stream().map(peer -> peer.list(in -> readRows(in, alone))).toList();
    return page.apply(
        new Sums(
            plus(times.get(0), peers.stream().map(its -> its.get(0)).toList(), ofAll),
            plus(lastOf(times), peers.stream().map(RegionBudgets::lastOf).toList(), ofAll)),
        ofAll);
  }

  private Map<GroupKeyValues, RegionSpending> readRows(WireReader in, boolean alone) {
    int size = in.integer();
    times.get(0).view.store().totals().memory().require(ROW_BYTES * (2L * size + size()), alone);
    Map<GroupKeyValues, RegionSpending> rows = new HashMap<>();
    for (int left = size; left > 0; left--) {
      rows.put(RegionPart.readGroup(in), read(in));
    }
    return rows;
  }

  private static List<Standing> plus(
      Rows own, List<Map<GroupKeyValues, RegionSpending>> others, Staleness ofAll) {
    BudgetView view = own.view;
    List<Standing> rows = own.standings;
    List<RegionSpending> sums = new ArrayList<>();
    rows.forEach(row -> sums.add(RegionSpending.of(row, view)));
    for (Map<GroupKeyValues, RegionSpending> theirs : others) {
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
