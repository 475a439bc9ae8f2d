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

  /**
   * With no plan, each partition tries to meet the target alone. If most events are decoded well
   * into a window, keys are most likely spread, and a small part of the effort in each will do. Not
   * in a reader's first window, where it means only that the reader is still catching up.
   */
  private static final double UNPLANNED = 0.04;

  private static final Patience WITH_NO_PLAN = new Patience(0.3, 0);
  private static final double MOST_EVENTS = 0.5;
  private static final double WELL_INTO_WINDOW = 0.25;

  /** Just after it, what is being read may be the start of the next window. */
  private static final double END_OF_WINDOW = 0.95;

  /** What a sample decodes is not known until one has run for this long. */
  private static final long MEASURED_AFTER_MS = 150;

  private final double windowS;
  private final long sinceMs;
  private final long firstCloseMs;
  private double effort = 1;
  private boolean cutForWantOfPlan;

  /**
   * For one spell of sampling.
   *
   * @param firstCloseMs the end of the first window that the node read
   */
  Effort(long windowMs, long sinceMs, long firstCloseMs) {
    this.firstCloseMs = firstCloseMs;
    windowS = windowMs / 1e3;
    this.sinceMs = sinceMs;
  }

  /**
   * Gives an effort above 0 and at most 1.
   *
   * @param onTimeNs what an event may cost if the window is to be on time
   */
  double decide(Controller.Load load, Forecast forecast, Costs costs, double onTimeNs) {
    double passed = 1 - forecast.untilCloseS() / windowS;
    boolean telling =
        load.nowMs() - sinceMs > MEASURED_AFTER_MS
            && load.nowMs() > firstCloseMs
            && passed > WELL_INTO_WINDOW
            && passed < END_OF_WINDOW;
    cutForWantOfPlan =
        !load.planned() && (cutForWantOfPlan || (telling && isDear(forecast, costs)));
    double prompt = Math.max(passed, costing(forecast.soonNs(TO_BE_PROMPT), costs));
    effort = Math.min(cutForWantOfPlan ? UNPLANNED : prompt, costing(onTimeNs, costs));
    return effort;
  }

  private static boolean isDear(Forecast forecast, Costs costs) {
    double uncutNs = (costs.decodeShare() - costs.decodedShare()) * costs.decodeNs();
    return costs.decodeShare() > MOST_EVENTS
        && costs.sampledNs() + uncutNs > forecast.soonNs(WITH_NO_PLAN);
  }

  /** The effort at which an event would cost so much. It never falls while there is CPU over. */
  private double costing(double eventNs, Costs costs) {
    double spareShare = (eventNs - costs.sampledNs()) / costs.decodeNs();
    double share = Math.max(Costs.CHEAP_DECODE_SHARE, costs.decodedShare() + spareShare);
    return Math.min(1, Math.max(share / costs.decodeShare(), spareShare < 0 ? 0 : effort));
  }
}
