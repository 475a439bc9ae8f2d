package dev.weir.core.control;

import dev.weir.core.control.Forecast.Patience;

/**
 * The {@link Governor}'s middle step: how far to shrink the reservoirs.
 *
 * <p>A threshold climbs through its window, and the bound rests on the highest. So an effort as low
 * as the share of the window that has passed costs little, unless the burst ends soon after. That
 * much is given up to be prompt, and more only to be on time.
 */
final class Effort {

  /** More early on, since reservoirs refill at each window's start and that passes by itself. */
  private static final Patience TO_BE_PROMPT = new Patience(0.5, 0.09);

  /** Where keys are spread, many partitions together meet the target on this much in each. */
  private static final double UNPLANNED = 0.04;

  private final double windowS;
  private final Debounce debounce = new Debounce(1);
  private double effort = 1;

  /** For one spell of sampling. */
  Effort(long windowMs) {
    windowS = windowMs / 1e3;
  }

  /**
   * Gives an effort above 0 and at most 1.
   *
   * @param onTimeNs what an event may cost if the window is to be on time
   */
  double decide(Controller.Load load, Forecast forecast, Costs costs, double onTimeNs) {
    double passed = 1 - forecast.untilCloseS() / windowS;
    double prompt = Math.max(passed, costing(forecast.soonNs(TO_BE_PROMPT), costs));
    double most = load.wantsPlan() ? UNPLANNED : prompt;
    effort = debounce.of(Math.min(most, costing(onTimeNs, costs)));
    return effort;
  }

  /** The effort at which an event would cost so much. It never falls while there is CPU over. */
  private double costing(double eventNs, Costs costs) {
    double spareShare = (eventNs - costs.sampledNs()) / costs.decodeNs();
    double share = Math.max(Costs.CHEAP_DECODE_SHARE, costs.decodedShare() + spareShare);
    return Math.min(1, Math.max(share / costs.decodeShare(), spareShare < 0 ? 0 : effort));
  }
}
