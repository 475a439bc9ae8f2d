package dev.weir.core.job;

/**
 * When readers help each other: with a lagging one's backlog, or with the offsets that a dead or
 * frozen one has left unreported. Times near the cutoff are counted back from it, in rounds of 0.1
 * s, or less if the deadline is under 2 s. With a 2 s deadline:
 *
 * <pre>
 *   earlier  a busy node that stays silent is rescued, if other readers have room
 *   -2.0 s   so is any silent node
 *   -0.4 s   all nodes report their progress in every round, and not only the busy ones
 *    0.0 s   the partitions of a silent node, or of no node, are rescued in any case
 *    0.45 s  a reader lends no more of this window
 *    0.4 s   mergers begin to say which partitions have not been read to the end
 *    0.6 s   idle readers begin on what slow ones still owe
 *    0.9 s   helpers mean to be done
 *    1.2 s   mergers stop waiting for a sample to be replaced, or sooner if their closes are slow
 *    1.3 s   cutoff
 * </pre>
 *
 * <p>A longer deadline leaves the consumer group time to move a dead node's partitions, so there a
 * rescue takes no longer, and is only the last resort.
 *
 * <p>With a deadline of 2 s or less, 13 rounds equal the time to {@link DeadlineSchedule#cutoffMs},
 * so a rescue can start exactly at the close. If the cutoff moves, the counts of rounds must move
 * too.
 */
public record HelpSchedule(DeadlineSchedule schedule) {

  private static final long LONGEST_ROUND_MS = 100;
  private static final long LONGEST_SILENCE_MS = 1000;

  public HelpSchedule(Job job) {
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

  /** When a rescue begins if other readers have room for it. */
  public long earlyRescueFromMs(long window) {
    long leadMs = Math.min(20 * roundMs(), schedule.windowLengthMs() / 5);
    boolean isRescuedAtOnce = rescueFromMs(window) <= schedule.endMs(window);
    return isRescuedAtOnce ? schedule.endMs(window) - leadMs : rescueFromMs(window);
  }

  /**
   * How long a busy reader must be silent to be rescued before that. The further off the close is,
   * the more time it has to catch up by itself.
   */
  public long silenceWorthARescueMs(long window, long nowMs) {
    long leftMs = rescueFromMs(window) - nowMs;
    return rescueFromMs(window) > schedule.endMs(window) || leftMs > 20 * schedule.deadlineMs()
        ? Long.MAX_VALUE
        : Math.min(LONGEST_SILENCE_MS, leftMs / 5);
  }

  /** How long after a reader's death near a close everyone has the orders for its rescue. */
  public long rescueIsHeardOfMs() {
    return 7 * roundMs();
  }

  /** How long helpers have after the close, if a reader dies just then. */
  public long rescueAfterCloseMs() {
    return dueMs(0) - schedule.endMs(0) - 4 * roundMs();
  }

  /** When mergers begin to report a window's tails. By then nearly every reader is done. */
  public long tailsLackingFromMs(long window) {
    return schedule.endMs(window) + schedule.deadlineMs() / 5;
  }

  /**
   * A reader lends what it could not read by this time. A close of many groups has no time to
   * spare, so there it is as soon as a helper could have the same offsets saved.
   */
  public long finishesAloneByMs(long window, boolean hasManyGroups, long nowMs) {
    long endMs = schedule.endMs(window);
    long usualMs = endMs + schedule.deadlineMs() / 4;
    long helpedMs = Math.max(endMs + roundMs(), nowMs + 2 * loanTakesMs());
    return hasManyGroups ? Math.min(helpedMs, usualMs) : usualMs;
  }

  /** About how long a short range takes from being lent to being read. */
  public long loanTakesMs() {
    return 3 * roundMs();
  }

  public long lendsUntilMs(long window) {
    return schedule.endMs(window) + schedule.deadlineMs() * 9 / 40;
  }

  public long dueMs(long window) {
    return beforeCutoff(window, 4);
  }

  /** The same for a task that is given at some time, which has longer if that is very late. */
  public long dueMs(long window, long givenMs) {
    return Math.max(dueMs(window), Math.min(givenMs + 4 * roundMs(), beforeCutoff(window, 2)));
  }

  public long hedgeFromMs(long window) {
    return beforeCutoff(window, 7);
  }

  /** When a copy that is only better than the one there is must have reached the mergers. */
  public long lastChanceMs(long window) {
    return beforeCutoff(window, 1);
  }

  private long beforeCutoff(long window, int rounds) {
    return schedule.cutoffMs(window) - rounds * roundMs();
  }
}
