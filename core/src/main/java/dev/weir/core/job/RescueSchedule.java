package dev.weir.core.job;

/**
 * When other nodes sample the offsets that a dead or frozen reader has left unreported. Times are
 * counted back from the cutoff, in rounds of 0.1 s, or less if the deadline is under 2 s. With a 2
 * s deadline:
 *
 * <pre>
 *  -0.4 s nodes start to report their progress in every round 0 s from now on, the partitions of a silent node, or of no node, are rescued 0.5 s a rescuer starts even if it has yet to finish its own partitions 0.9 s rescuers mean to be done 1.3 s cutoff
 * </pre>
 *
 * <p>A longer deadline leaves the consumer group time to move a dead node's partitions, so there a
 * rescue takes no longer, and is only the last resort.
 *
 * <p>With a deadline of 2 s or less, 13 rounds equal the time to {@link DeadlineSchedule#cutoffMs},
 * so a rescue can start exactly at the close. If the cutoff moves, the counts of rounds must move
 * too.
 */
public record RescueSchedule(DeadlineSchedule schedule) {

  private static final long LONGEST_ROUND_MS = 100;

  public RescueSchedule(Job job) {
    this(new DeadlineSchedule(job));
  }

  public long roundMs() {
    return Math.max(1, Math.min(LONGEST_ROUND_MS, schedule.deadlineMs() / 20));
  }

  /** The oldest window whose cutoff has not come. It is the only one that is rescued. */
  public long window(long nowMs) {
    long live = schedule.liveWindow(nowMs);
    while (schedule.cutoffMs(live) <= nowMs) {
      live = schedule.endMs(live);
    }
    return live;
  }

  public long watchFromMs(long window) {
    return beforeCutoff(window, 17);
  }

  public long rescueFromMs(long window) {
    return beforeCutoff(window, 13);
  }

  public long ownFirstUntilMs(long window) {
    return beforeCutoff(window, 8);
  }

  public long dueMs(long window) {
    return beforeCutoff(window, 4);
  }

  /**
   * When a reader should start on a partition that it has just been assigned. Near a close it
   * leaves the closing window to rescuers, who divide its backlog between them. If it took the
   * backlog itself, it would have to shed more of its own partitions to finish in time, and that
   * would widen all of their bounds.
   */
  public long takeoverMs(long nowMs) {
    long window = schedule.liveWindow(nowMs);
    long leadMs = Math.min(20 * roundMs(), schedule.windowLengthMs() / 5);
    boolean isRescuedAtOnce = rescueFromMs(window) <= schedule.endMs(window);
    boolean isNear = schedule.endMs(window) - nowMs < leadMs;
    return isRescuedAtOnce && isNear ? schedule.abandonMs(window) : nowMs;
  }

  private long beforeCutoff(long window, int rounds) {
    return schedule.cutoffMs(window) - rounds * roundMs();
  }
}
