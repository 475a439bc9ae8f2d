package dev.weir.core.control;

import dev.weir.core.control.Tuning.Patience;

/**
 * A queue of events and the CPU that serves it, if both go on as they are. <i>Lag</i> is how long
 * the queue would take to clear if no more events came, so the lag at a window's close is how long
 * its result must wait.
 *
 * @param closingEvents what is left of the oldest live window, with what has yet to come
 * @param debtCpuS counts just as the backlog that a quota would have left
 * @param untilCloseS negative after the close
 * @param lastChanceS see {@link Tuning}
 */
record Forecast(
    double eventsPerSecond,
    double backlogEvents,
    double closingEvents,
    double cores,
    double debtCpuS,
    double untilCloseS,
    double lastChanceS) {

  /** What each event may cost if the lag so many seconds ahead is to be no more than given. */
  double affordableNs(double aheadS, double lagS) {
    double cpuS = cores * (aheadS + lagS) - debtCpuS;
    return 1e9 * cpuS / Math.max(1, backlogEvents + eventsPerSecond * aheadS);
  }

  /** What each event may cost if the window is to be read so soon after its close. */
  double onTimeNs(double lagS) {
    double cpuS = cores * Math.max(lastChanceS, untilCloseS + lagS) - debtCpuS;
    return 1e9 * cpuS / Math.max(1, closingEvents);
  }

  /** What each event may cost while the lag is bearable now, or will be by the close. */
  double bearableNs(Patience patience) {
    double nowS = patience.atCloseS() + patience.perSecondLeft() * untilCloseS;
    return Math.max(onTimeNs(patience.atCloseS()), untilCloseS > 0 ? affordableNs(0, nowS) : 0);
  }

  /** The share of the CPU that arrivals take, if each event costs so much. */
  double utilisation(double eventNs) {
    return eventsPerSecond * eventNs / 1e9 / cores;
  }
}
