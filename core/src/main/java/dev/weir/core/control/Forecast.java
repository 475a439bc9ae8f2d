package dev.weir.core.control;

/**
 * A queue of events and the CPU that serves it, if both go on as they are. <i>Lag</i> is how long
 * the queue would take to clear if no more events came, so the lag at a window's close is how long
 * its result must wait. A time ahead may be negative, for a close that has passed.
 *
 * @param debtCpuS counts just as the backlog that a quota would have left
 */
record Forecast(double eventsPerSecond, double backlogEvents, double cores, double debtCpuS) {

  /** The lag so many seconds ahead, if each event costs so much. */
  double lagS(double aheadS, double eventNs) {
    return (events(aheadS) * eventNs / 1e9 + debtCpuS) / cores - aheadS;
  }

  /** What each event may cost if the lag so many seconds ahead is to be no more than this. */
  double affordableNs(double aheadS, double lagS) {
    return 1e9 * (cores * (aheadS + lagS) - debtCpuS) / Math.max(1, events(aheadS));
  }

  /** The share of the CPU that arrivals take, if each event costs so much. */
  double utilisation(double eventNs) {
    return eventsPerSecond * eventNs / 1e9 / cores;
  }

  private double events(double aheadS) {
    return backlogEvents + eventsPerSecond * aheadS;
  }
}
