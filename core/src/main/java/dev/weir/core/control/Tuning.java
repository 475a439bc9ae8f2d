package dev.weir.core.control;

import dev.weir.core.job.Schedule;

/**
 * Every setting of the {@link LoadShedder}. Times follow from the job's window and deadline, and
 * the figures in brackets are for 10 s and 2 s.
 *
 * @param forExact the lag that is borne to stay exact. It is small, since a sample that meets the
 *     target is as good an answer and comes sooner.
 * @param forFullReservoirs the lag that is borne before the one cut that is nearly free
 * @param forTarget the lag that is borne before the accuracy target is given up
 * @param steadyLagS the lag that is aimed at in an overload (0.12 s). It is small, since a node
 *     that is short of CPU needs most of a second to close and merge a window
 * @param horizonS the least time over which lag is corrected, so that keep probabilities are steady
 *     (3 s)
 * @param lastChanceS however late it is, work that takes no longer than this is not cut (0.1 s)
 * @param confirmMs how long a shortage must last before anything is given up (0.3 s)
 * @param returnMs how long exact reading must look affordable before it is tried again (1 s)
 * @param costHalfLifeMs how fast measured costs are forgotten (2 s)
 * @param busyShare using less of its CPU than this, a reader is not short of it
 * @param exactShare exact reading is tried again if it would take no more of the CPU than this
 * @param decodeCpuShare in an overload, decodes are cut until they take only this much of the CPU.
 *     From there on, shedding ranges saves more for each unit of a bound's width.
 * @param leastKeep no range has a lower keep probability
 * @param heavyKeepShare with hashed keys, the heaviest partitions get this much of the mean keep
 *     probability
 * @param backlogS late windows are read exactly if the spare CPU can do that in this time. Once
 *     they have fallen this much further behind, they get a share of the CPU and shed ever more.
 * @param backlogCpuShare that share
 */
public record Tuning(
    Patience forExact,
    Patience forFullReservoirs,
    Patience forTarget,
    double steadyLagS,
    double horizonS,
    double lastChanceS,
    long confirmMs,
    long returnMs,
    double costHalfLifeMs,
    double busyShare,
    double exactShare,
    double decodeCpuShare,
    double leastKeep,
    double heavyKeepShare,
    double backlogS,
    double backlogCpuShare) {

  /**
   * How much lag is borne before something is given up.
   *
   * @param atCloseS at a window's close
   * @param perSecondLeft more for each second before it, since a spike, a compilation or the dear
   *     start of a window may yet pass
   */
  public record Patience(double atCloseS, double perSecondLeft) {}

  public static Tuning of(Schedule schedule) {
    double lagS = schedule.readerLagMs() / 1e3;
    double windowS = schedule.windowMs() / 1e3;
    return new Tuning(
        /* forExact= */ new Patience(0.2 * lagS, 0.04),
        /* forFullReservoirs= */ new Patience(0.5 * lagS, 0.09),
        /* forTarget= */ new Patience(0.9 * lagS, 0.2),
        /* steadyLagS= */ 0.15 * lagS,
        /* horizonS= */ Math.max(1, 0.3 * windowS),
        /* lastChanceS= */ lagS / 8,
        /* confirmMs= */ (long) Math.min(300, 375 * lagS),
        /* returnMs= */ 1000,
        /* costHalfLifeMs= */ 2000,
        /* busyShare= */ 0.6,
        /* exactShare= */ 0.93,

        /* decodeCpuShare= */ 0.15,
        /* leastKeep= */ 0.002,
        /* heavyKeepShare= */ 0.5,
        /* backlogS= */ 15,
        /* backlogCpuShare= */ 1 / 3.0);
  }
}
