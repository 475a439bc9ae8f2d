package dev.weir.gateway.store;

import dev.weir.core.merge.Result.Basis;
import java.util.List;
import java.util.Map;

/**
 * The totals of one group, with a bound for each of {@link TotalsRules#measures}.
 *
 * @param basis the weakest of its windows', unless every bound is exact
 * @param pace for each sum and count, a figure to pace on: see {@link TotalsAccumulator}. A {@link
 *     BreakdownTotals} has none.
 */
public record GroupTotal(
    GroupKeyValues group,
    List<ServedBound> bounds,
    Basis basis,
    List<String> reasons,
    Map<String, Double> pace) {

  static final String INVALID_INPUT = "invalid_input";

  /**
   * Why it is degraded. Invalid input is not a reason here. An invalid event flags its whole
   * window, whichever group sent it, but what it counts for is defined, so the total's bounds still
   * hold.
   */
  public List<String> degradedBy() {
    return reasons.stream().filter(reason -> !reason.equals(INVALID_INPUT)).toList();
  }

  /** Whether any of its windows had an invalid event, in any group. */
  public boolean sawInvalidInput() {
    return reasons.contains(INVALID_INPUT);
  }
}
