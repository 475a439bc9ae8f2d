package dev.weir.gateway.http;

import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.RangeTotals;
import dev.weir.gateway.store.RangeTotals.Sum;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.TotalsRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The first totals in some order.
 *
 * @param matches how many there are in all
 */
record Ranking(Sum first, int matches) {

  static Ranking of(TotalsRules rules, Sum sum, TotalsOrder order) {
    List<GroupTotal> all = order.arrange(sum.totals());
    double[] places = all.stream().mapToDouble(order::placeOf).toArray();
    return chosen(rules, sum, order, all.stream().limit(order.top()).toList(), places);
  }

  /**
   * Among many groups that are alike, the first are those whose estimates erred the most. So a
   * total is widened by how many of those left out are near enough to have lost to it by luck.
   *
   * @param places the {@linkplain TotalsOrder#placeOf places} of all that match, in any order
   */
  private static Ranking chosen(
      TotalsRules rules, Sum sum, TotalsOrder order, List<GroupTotal> first, double[] places) {
    List<GroupTotal> totals = new ArrayList<>(first);
    if (order.field() < 0 && first.size() < places.length) {
      Arrays.sort(places);
      int[] rivals =
          first.stream()
              .mapToInt(total -> countBefore(places, order.lastPlaceOfRival(total)) - first.size())
              .toArray();
      double contested = (double) Arrays.stream(rivals).filter(count -> count > 0).count();
      for (int i = 0; i < rivals.length; i++) {
        if (rivals[i] > 0) {
          totals.set(i, rules.chosenAmong(1 + rivals[i] / contested, first.get(i)));
        }
      }
    }
    return new Ranking(new Sum(totals, sum.counts(), sum.unused()), places.length);
  }

  private static int countBefore(double[] sorted, double place) {
    int from = 0;
    for (int to = sorted.length; from < to; ) {
      int middle = (from + to) >>> 1;
      if (sorted[middle] < place) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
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
    return chosen(span.rules(), sum, order, order.arrange(first), leaders.places());
  }
}
