package dev.weir.core.control;

/**
 * A queue of events and the CPU that serves it, if both go on as they are. <i>Lag</i> is how long
 * the queue would take to clear if no more events came, so the lag at a window's close is how long
 * its result must wait.
 *
 * @param debtCpuS counts just as the backlog that a quota would have left
 * @param untilCloseS negative after the close
 * @param readerLagS what the schedule allows at the close
 */
record Forecast(
    double eventsPerSecond,
    double backlogEvents,
    double cores,
    double debtCpuS,
    double untilCloseS,
    double readerLagS) {

  /** How far ahead the present arrival rate is trusted. */
  static final double SOON_S = 0.5;

  /** What is left of a window is not worth a cut if it takes less than this, however late. */
  private static final double NEARLY_DONE_S = 0.1;

  /**
   * How much lag is borne before something is given up.
   *
   * @param atClose as a share of what the schedule allows
   * @param perSecondLeft more before the close, since a spike may yet pass
   */
  record Patience(double atClose, double perSecondLeft) {
    Patience spent() {
      return new Patience(atClose, 0);
    }
  }

  /** What each event may cost if the lag is soon to be no more than is borne. */
  double soonNs(Patience patience) {
    double extraS = patience.perSecondLeft() * Math.max(0, untilCloseS);
    return affordableNs(SOON_S, patience.atClose() + extraS / readerLagS);
  }

  /** The same, or more if the lag would be worked off by the close. */
  double bearableNs(Patience patience) {
    double lagShare = Math.max(patience.atClose(), (NEARLY_DONE_S - untilCloseS) / readerLagS);
    return Math.max(soonNs(patience), affordableNs(untilCloseS, lagShare));
  }

  /**
   * What each event may cost if the lag so many seconds ahead is to be no more than a share of what
   * the schedule allows.
   */
  double affordableNs(double aheadS, double lagShare) {
    double cpuS = cores * (aheadS + lagShare * readerLagS) - debtCpuS;
    return 1e9 * cpuS / Math.max(1, backlogEvents + eventsPerSecond * aheadS);
  }

  /** The share of the CPU that arrivals take, if each event costs so much. */
  double utilisation(double eventNs) {
    return eventsPerSecond * eventNs / 1e9 / cores;
  }
}
