package dev.weir.core.read;

/**
 * One cursor's share of its reader's time, and how much of that share it has really had in recent
 * turns. A cursor on a slow broker or link gets less than its share, and must keep less.
 */
final class PartitionReadTimeShare {

  /**
   * The state of the {@link LoadShedder} as a turn begins.
   *
   * @param lengthMs how long a round should take now
   * @param usualMs how long a round takes when no close is near
   * @param offsetsPerMs the speed that the cursor's share should give it
   * @param idleMs how long in all the reader has waited for input
   * @param skips whether any of the reader's cursors has skipped lately
   */
  record Round(double lengthMs, long usualMs, double offsetsPerMs, double idleMs, boolean skips) {}

  /** The weight that earlier turns keep after each round. */
  private static final double MEMORY = 0.9;

  /** A reader that is idle for this share of its time is waiting for brokers. */
  private static final double TELLING_IDLE_SHARE = 0.1;

  final TurnPace pace = new TurnPace();

  /** The share of the cursor group's reading time that this cursor is meant to have. */
  double share = 1;

  /**
   * Which of the job's sources the cursor reads, and whether that is one of the {@link
   * LightSources}.
   */
  int source;

  boolean isLight;

  /** Under a broker's fetch quota, its {@link #efficiency} can be no more than this. */
  double mostEfficiency = 1;

  /** When it last began to fetch part of a circular sample. */
  long skippedMs = Long.MIN_VALUE / 2;

  // The last window in which it skipped, and how many offsets.
  private long skippedWindowMs;
  private long skippedInWindow;

  // In recent turns: the offsets that it read, and those that its share should have given it.
  private double read;
  private double expected;

  // Of the present turn.
  private long turnMs;
  private double idleAtTurnMs;
  private boolean leftMore;
  private long readInTurn;
  private long caughtUpMs = Long.MAX_VALUE;

  private long lastIntervalMs;

  void read(long offsets) {
    readInTurn += offsets;
    pace.read(offsets);
  }

  void skip(long windowMs, long offsets) {
    skippedInWindow = offsets + (windowMs == skippedWindowMs ? skippedInWindow : 0);
    skippedWindowMs = windowMs;
  }

  /**
   * Whether it has skipped any offset of this window, or more than {@code offsetsOfEarlier} in the
   * last window in which it skipped.
   */
  boolean hasSkipped(long windowMs, double offsetsOfEarlier) {
    return windowMs == skippedWindowMs || (double) skippedInWindow > offsetsOfEarlier;
  }

  /** Whether a broker's fetch quota, and not the CPU, sets the cursor's speed. */
  boolean isPaced() {
    return mostEfficiency < 1;
  }

  long turnMs() {
    return turnMs;
  }

  /**
   * The ratio of the offsets that it has read to those that its share should have given it.
   *
   * @param prior the weight, in offsets, of a prior ratio of 1
   */
  double efficiency(double prior) {
    double measured = expected > prior ? (read + prior) / (expected + prior) : 1;
    return mostEfficiency < 1 ? Math.min(mostEfficiency, measured) : measured;
  }

  /**
   * Ends a turn, learns from it, and begins the next.
   *
   * @param leavesMore whether the new turn leaves input behind, and so can show the cursor's speed
   */
  void beginTurn(Round round, boolean leavesMore, long nowMs) {
    pace.beginTurn(nowMs);
    long intervalMs = nowMs - turnMs;
    if (leftMore && readInTurn == 0 && intervalMs < round.lengthMs()) {
      return; // What it last fetched has yet to be scanned, so the two turns count as one.
    }
    boolean wasPause = intervalMs > 3 * Math.max(lastIntervalMs, round.usualMs());
    // Unless the reader was idle or is skipping, the cursor was slow only because others took the
    // time, so this turn says nothing of its broker.
    boolean tells =
        round.skips() || round.idleMs() - idleAtTurnMs > TELLING_IDLE_SHARE * (double) intervalMs;
    long workedMs = Math.min(nowMs, caughtUpMs) - turnMs;
    double kept = Math.pow(MEMORY, intervalMs / round.lengthMs());
    if (!wasPause) {
      read = kept * read + (leftMore && tells ? (double) readInTurn : 0);
      expected =
          kept * expected + (leftMore && tells ? round.offsetsPerMs() * (double) workedMs : 0);
    }
    idleAtTurnMs = round.idleMs();
    lastIntervalMs = turnMs == 0 ? 0 : intervalMs;
    turnMs = nowMs;
    readInTurn = 0;
    caughtUpMs = Long.MAX_VALUE;
    leftMore = leavesMore;
  }

  /**
   * Notes that it has caught up. If its wait for input counted against it, a cursor would seem able
   * to read only the share that it keeps, and having begun to skip it would never stop.
   */
  void awaitInput(long nowMs) {
    caughtUpMs = Math.min(caughtUpMs, nowMs);
    pace.interrupt();
  }

  /** Notes that it was made to wait, so that the present turn does not count against it. */
  void holdBack() {
    leftMore = false;
    pace.interrupt();
  }
}
