package dev.weir.gateway.http;

import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.store.RangeTotals.Sum;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import java.util.List;

/**
 * The first totals in some order.
 *
 * @param matches how many there are in all
 */
record Ranking(Sum first, int matches) {

  static Ranking of(Sum sum, TotalsOrder order) {
    List<GroupTotal> all = order.arrange(sum.totals());
    return new Ranking(
        new Sum(all.stream().limit(order.top()).toList(), sum.counts(), sum.unused()), all.size());
  }

  /** Works out whole totals only for the keys whose estimates put them first. */
  static Ranking byEstimates(
      RangeTotals totals,
      RangeContributions span,
      GroupFilter filter,
      int[] by,
      TotalsOrder order,
      boolean alone) {
    TotalsOrder.Leaders leaders =
        order.leadersOf(totals.estimates(span, filter, by, order.measure(), alone));
    for (int index = 0; index < by.length; index++) {
      int at = index;
      filter = filter.and(by[at], leaders.keys().stream().map(key -> key.value(at)).toList());
    }
    Sum sum = totals.sum(span, filter, by, alone);
    List<GroupTotal> first =
        sum.totals().stream().filter(total -> leaders.keys().contains(total.group())).toList();
    return new Ranking(
        new Sum(order.arrange(first), sum.counts(), sum.unused()), leaders.matches());
  }
}
