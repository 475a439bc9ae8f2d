package dev.weir.core.control;

import dev.weir.core.control.Forecast.Patience;

/** The {@link Governor}'s first step: whether to decode everything. */
final class Exactness {

  /** Little, since lag is slow to work off in a burst; but a pause or a merge is not a burst. */
  private static final Patience PATIENCE = new Patience(0.2, 0.04);

  /** Forecasts that favour exact must leave this much to spare. */
  private static final double MARGIN = 1.15;

  private static final long RETURN_AFTER_MS = 1000;

  /** A load that has not fitted for this long is a burst, and no lag need pile up to prove it. */
  private static final long LEAVE_AFTER_MS = 400;

  private static final double LONGEST_TRUST_S = 30;

  private boolean exact = true;
  private long fittedMs;
  private long overloadedMs;
  private long sampledMs;
  private double exactBusyS;

  boolean decide(Forecast forecast, Costs costs, long elapsedMs) {
    exact = exact ? stays(forecast, costs, elapsedMs) : returns(forecast, costs, elapsedMs);
    costs.doubtExact(!exact && !trustsExactCost());
    return exact;
  }

  private boolean stays(Forecast forecast, Costs costs, long elapsedMs) {
    fittedMs = 0;
    sampledMs = 0;
    exactBusyS += Math.min(1, forecast.utilisation(costs.exactNs())) * elapsedMs / 1e3;
    double exactNs = costs.wholeExactNs();
    overloadedMs = forecast.utilisation(exactNs) > 1 ? overloadedMs + elapsedMs : 0;
    if (overloadedMs >= LEAVE_AFTER_MS) {
      return false;
    }
    double aheadS = Math.max(Forecast.SOON_S, forecast.untilCloseS());
    return exactNs <= forecast.soonNs(PATIENCE)
        || MARGIN * exactNs <= forecast.affordableNs(aheadS, PATIENCE.atClose());
  }

  private boolean returns(Forecast forecast, Costs costs, long elapsedMs) {
    overloadedMs = 0;
    sampledMs += elapsedMs;
    double exactNs = costs.wholeExactNs();
    boolean fits = MARGIN * exactNs <= forecast.affordableNs(Forecast.SOON_S, 0);
    fittedMs = fits ? fittedMs + elapsedMs : 0;
    return fittedMs >= RETURN_AFTER_MS;
  }

  /** Code warms as it runs: one busy second earns two of trust, and four earn the most. */
  private boolean trustsExactCost() {
    return sampledMs / 1e3 < Math.min(LONGEST_TRUST_S, 2 * exactBusyS * exactBusyS);
  }
}
