package dev.weir.core.control;

import dev.weir.core.sample.Budget;

/** The fast control loop: decides about ten times a second how much work a reader may do. */
public interface Controller {

  /**
   * What a reader knows at a tick. All of it is local.
   *
   * @param cores the CPU that the reader may use
   * @param cpuNs the CPU that it used since the last tick
   * @param backlogEvents the events that the log holds for live windows and it has not read
   * @param untilCloseMs to the end of the oldest live window that it is reading; negative after it
   */
  record Load(
      long elapsedMs,
      double cores,
      long cpuNs,
      double eventsPerSecond,
      long backlogEvents,
      long untilCloseMs) {}

  void tick(Load load, Costs costs);

  /** For live windows. */
  Budget budget();

  /** For blocks stamped after the close that the last tick was told of. */
  default Budget budgetAfterClose() {
    return budget();
  }

  /**
   * For windows that are late already.
   *
   * @param events how many are left to read
   * @param groundLostMs how much further behind the present they are than they have been
   */
  Budget budgetForBacklog(long events, long groundLostMs);

  /** False while the reader is so far over its CPU that it must stop. */
  boolean mayRead();

  /** Whether live windows leave time over. */
  boolean hasSpare();
}
