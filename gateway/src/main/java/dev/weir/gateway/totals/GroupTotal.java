package dev.weir.gateway.totals;

import dev.weir.core.merge.Result.Basis;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import java.util.List;
import java.util.Map;

/**
 * The totals of one group, with a bound for each of {@link TotalsRules#names}.
 *
 * @param basis the weakest of its windows', unless every bound is exact
 * @param reasons why it is degraded
 * @param sawInvalidInput whether any of its windows had an invalid event, in any group
 * @param pace for each sum and count, a figure to pace on: see {@link TotalsAccumulator}. A {@link
 *     BreakdownTotals} has none.
 */
public record GroupTotal(
    GroupKeyValues group,
    List<ServedBound> bounds,
    Basis basis,
    List<String> reasons,
    boolean sawInvalidInput,
    Map<String, Double> pace) {

  public static final String INVALID_INPUT = ShortfallCause.INVALID_INPUT.code();
  public static final String CLIPPED_BY_CHANGE = "clipped_by_change";
}
