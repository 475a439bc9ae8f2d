package dev.weir.core.read;

import static dev.weir.core.read.FirstSkipLimit.SURELY_SHORT;
import static dev.weir.core.read.FirstSkipLimit.WORTH_SKIPPING;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Decides how much of each partition a {@link CursorGroup} reads, so that its window is finished on
 * time. It is the whole of Weir's load shedder.
 *
 * <p>Cursors take turns, and a round of turns is about as much work as the reader has lately done
 * in a fifth of a second. At each turn a cursor's keep probability is a ratio: the offsets that it
 * can still read before its window is due, divided by the offsets that are left of that window. Its
 * speed is measured by the clock and for each cursor, so a slow CPU, broker or link and a pause all
 * have the same effect, and only on the partitions that they touch. A wrong guess is put right at
 * the next turn, and the last turn takes whatever is left.
 *
 * <p>An estimate's variance grows with the mean of 1/p, where p is the keep probability. So a
 * steady p gives far narrower bounds than one that swings about the same mean. Rates and speeds are
 * averaged over seconds for that reason. {@code journal/experiments/reading/level-keep.md} has the
 * measurements.
 *
 * <p>Before it skips any offset, a reader that is short of CPU stops decoding every event. Then,
 * while other readers have room, it {@linkplain BacklogLender lends} them its backlog.
 */
final class LoadShedder {

  /** What a cursor does next: it reads {@code length} of the next {@code range} offsets. */
  record Turn(long range, long length) {
    /** It fetches nothing yet. */
    static final Turn WAIT = new Turn(0, 0);

    boolean skips() {
      return length < range;
    }
  }

  /** However idle a partition has been, it gets this much of an equal share. */
  private static final double LEAST_SHARE = 0.1;

  /** A backlog is worked off before it is this many times as old as the lag allowed at a close. */
  private static final double OLDEST_BACKLOG = 1.55;

  /** The share of the lag allowed at a close that a reader in a lasting overload aims at. */
  private static final double USUAL_LAG = 0.33;

  /** The same for one that {@link #mustBeEarly}. Less than this only thins its last ranges. */
  private static final double LAG_IF_EARLY = 0.12;

  /**
   * The fewest record batches that a turn reads, since each turn also fetches about a batch and a
   * half that it does not use.
   */
  private static final double LEAST_BATCHES = 2;

  /**
   * The same limit where a whole batch of each partition could take a reader past the cutoff: in a
   * job that decodes every event that it reads, or when overdue under a quota. So short a run
   * seldom lies in two batches.
   */
  private static final double LEAST_BATCHES_IF_DEAR = 0.25;

  /** A reader decodes everything again once that would take less than this share of its time. */
  private static final double EXACT_FITS_BELOW = 0.85;

  /** While a few cursors catch up, each in turn gets little. That is no reason for a first skip. */
  private static final double LEAST_EFFICIENCY_WITH_ROOM = 0.75;

  /** About the share of its events that a busy reader decodes for a sample. */
  private static final double USUALLY_DECODED = 0.25;

  /**
   * Planners count on only 85% of a reported speed, since most are hopes of what sampling will
   * save. A reader that gains nothing by sampling has proven its speed, and this raises that to all
   * of it.
   */
  private static final double PROVEN_SPEED_WORTH = 1.18;

  /** A last sample takes up to two turns and the close a third, and turns may yet slow further. */
  private static final int TURNS_TO_FINISH = 5;

  private final DeadlineSchedule schedule;
  private final HelpSchedule helpTimes;
  private final boolean decodesAllItReads;
  private final ThroughputEstimator throughput;
  private final FirstSkipLimit firstSkip;
  private final LongUnaryOperator fixedDueMs;

  /** When its cursors last lent a range. */
  long lentMs;

  /** The partitions in which some helper has the rest of a window. */
  Set<Integer> rescued = Set.of();

  /** The last window in which some reader has skipped what nobody has room to read again. */
  long extrapolatedWindowMs;

  private boolean decodesAll = true;
  private boolean clusterHasRoom;
  private long roomSinceMs;
  private boolean isPaced;
  private long skippedMs = Long.MIN_VALUE / 2;
  private double roundMs;
  private long mergersGraceMs;
  private List<PartitionCursor> sharing = List.of();

  /**
   * Writing a large partial makes every cursor's turn slow, which says nothing of their brokers.
   * This raises their efficiencies to a mean that is the share of the time that the reader works.
   */
  private double allowanceForPauses = 1;

  // The last window in which it skipped, and when it began to.
  private long skippedWindowMs = Long.MIN_VALUE;
  private long firstSkippedMs;

  /**
   * Starts by shedding nothing.
   *
   * @param fixedDueMs when a window must be finished, or null to go by its close
   */
  LoadShedder(
      DeadlineSchedule schedule,
      ThroughputEstimator throughput,
      LongUnaryOperator fixedDueMs,
      boolean decodesAllItReads) {
    this.decodesAllItReads = decodesAllItReads;
    this.schedule = schedule;
    helpTimes = new HelpSchedule(schedule);
    this.throughput = throughput;
    firstSkip = new FirstSkipLimit(schedule, throughput);
    this.fixedDueMs = fixedDueMs;
    roundMs = (double) schedule.roundMs();
  }

  boolean decodesAll() {
    return decodesAll;
  }

  boolean isLongTailed() {
    return throughput.isLongTailed();
  }

  /** Whether it would be faster if it decoded only a sample. */
  boolean couldDecodeLess() {
    return decodesAll && !decodesAllItReads;
  }

  /** Tells it whether all readers together can read everything, its own backlog included. */
  void clusterHasRoom(boolean hasRoom, long nowMs) {
    roomSinceMs = clusterHasRoom ? Math.min(roomSinceMs, nowMs) : nowMs;
    clusterHasRoom = hasRoom;
  }

  /** Tells it how long after their usual cutoff mergers wait. */
  void mergersWaitLonger(long byMs) {
    mergersGraceMs = byMs;
  }

  /** How much later than usual a window's last partial is due: by up to 0.3 s. */
  long graceMs() {
    return Math.min(mergersGraceMs, schedule.deadlineMs() * 3 / 20);
  }

  /** Others' spare CPU is no room for a reader that a quota holds back, since they may share it. */
  boolean clusterHasRoom() {
    return clusterHasRoom && !isPaced;
  }

  /** Whether a cursor puts off skipping, since the cluster has room and there is time to use it. */
  boolean countsOnHelp(PartitionCursor cursor, long nowMs) {
    return hasRoomFor(cursor) && nowMs < helpTimes.lendsUntilMs(cursor.windowMs());
  }

  /** Room that comes at a close was reckoned for the next window, and says nothing of this one. */
  private boolean hasRoomFor(PartitionCursor cursor) {
    return clusterHasRoom() && roomSinceMs < cursor.windowEndMs() - helpTimes.loanTakesMs();
  }

  /**
   * How fast the reader can read without skipping. One that decodes everything has yet to find that
   * out, and hopes for the best.
   */
  double bestSpeed(long nowMs) {
    double lengthMs = (double) schedule.windowLengthMs();
    double elapsedMs = (double) Math.max(schedule.roundMs(), nowMs - schedule.windowOf(nowMs));
    double decoded = throughput.lastingShareDecoded(decodesAllItReads, elapsedMs / lengthMs);
    return (throughput.gainsBySampling() && !decodesAllItReads ? 1 : PROVEN_SPEED_WORTH)
        * throughput.lastingSpeedAt(
            couldDecodeLess() ? Math.min(decoded, USUALLY_DECODED) : decoded);
  }

  /** How fast it will read the rest of a cursor's window, if the CPU stays as it is now. */
  double presentSpeed(PartitionCursor cursor) {
    return throughput.speedAt(throughput.lastingShareDecoded(decodesAll, elapsedShare(cursor)));
  }

  /** Whether it has skipped offsets in the last few rounds. */
  boolean isSkipping(long nowMs) {
    return hasSkippedSince(nowMs - 5 * schedule.roundMs());
  }

  /** The last window in which it skipped, or 0. */
  long skippedWindowMs() {
    return Math.max(0, skippedWindowMs);
  }

  boolean hasSkippedSince(long timeMs) {
    return skippedMs > timeMs;
  }

  /**
   * Whether one cursor has skipped lately. One that skipped only a little of the last window does
   * not count, so that it tries to read the next in full.
   */
  private boolean isSkipping(PartitionCursor cursor, long nowMs) {
    double perWindow = cursor.eventsPerSecond() * (double) schedule.windowLengthMs() / 1e3;
    double little = (1 - WORTH_SKIPPING) * perWindow;
    return nowMs - cursor.timeShare.skippedMs < 10 * schedule.roundMs()
        && cursor.timeShare.hasSkipped(cursor.windowMs(), little);
  }

  /** How long a round of turns should take now. Rounds shorten as a window comes due. */
  double roundMs() {
    return roundMs;
  }

  /**
   * Shares the next round out among the cursors that are ready.
   *
   * <p>If every stratum is spread over all partitions, its bound rests on the lowest keep
   * probability, so all get the same. If keys are hashed, a heavy partition is heavy because of a
   * few large groups, which a thin sample estimates well, while a light one is cheap to read in
   * full and then answers for all its groups within the target.
   *
   * @param longestRoundMs how long the cursor group may keep the reader from other work
   */
  void share(
      List<PartitionCursor> ready, boolean keysAreHashed, double longestRoundMs, long nowMs) {
    isPaced = ready.stream().anyMatch(cursor -> cursor.timeShare.isPaced());
    sharing = ready;
    double speed = throughput.eventsPerMs(true);
    double left = LightSources.serve(ready, c -> (1 + c.leftOfWindow()) / leftMs(c, nowMs) / speed);
    List<PartitionCursor> heavy = ready.stream().filter(c -> !c.timeShare.isLight).toList();
    if (!heavy.isEmpty()) {
      shareAlike(heavy, keysAreHashed, longestRoundMs, nowMs);
      heavy.forEach(cursor -> cursor.timeShare.share *= left);
      double had =
          heavy.stream().mapToDouble(c -> c.timeShare.share * measuredEfficiency(c, nowMs)).sum();
      allowanceForPauses =
          throughput.isLongTailed() && !isPaced
              ? Math.max(1, left * throughput.busyShare() / had)
              : 1;
    }
  }

  private void shareAlike(
      List<PartitionCursor> ready, boolean keysAreHashed, double longestRoundMs, long nowMs) {
    double[] needs = new double[ready.size()];
    double needed = 0;
    double soonestMs = Double.POSITIVE_INFINITY;
    for (int i = 0; i < needs.length; i++) {
      double leftMs = leftMs(ready.get(i), isSkipping(nowMs), nowMs);
      needs[i] = (1 + ready.get(i).leftOfWindow() + ready.get(i).queuedBehind) / leftMs;
      needed += needs[i];
      soonestMs = Math.min(soonestMs, leftMs);
    }
    roundMs = Math.min(longestRoundMs, Math.max(shortestRoundMs(), soonestMs / 4));
    double speed = lastingSpeed(ready.get(0));
    for (int i = 0; i < needs.length; i++) {
      ready.get(i).timeShare.share = Math.max(needs[i] / needed, LEAST_SHARE / needs.length);
    }
    if (keysAreHashed && needed > speed) {
      favourLight(ready, needs, speed, nowMs);
    }
  }

  private void favourLight(List<PartitionCursor> ready, double[] needs, double speed, long nowMs) {
    boolean[] skips = new boolean[needs.length];
    for (int i = 0; i < needs.length; i++) {
      skips[i] = isSkipping(ready.get(i), nowMs);
    }
    double[] speeds = HashedKeyShares.of(needs, skips, speed);
    double headroom = 1.5 * Math.max(1, speed / throughput.eventsPerMs(decodesAll));
    for (int i = 0; i < needs.length; i++) {
      // One that is to be read in full gets more than it needs, and so keeps its lag small.
      double given = speeds[i] * (speeds[i] >= needs[i] ? headroom : 1);
      ready.get(i).timeShare.share = Math.max(given / speed, LEAST_SHARE / needs.length);
    }
  }

  /** Chooses between decoding every event and a sample. Call it at each tick. */
  void chooseDecoding(List<PartitionCursor> ready, double arrivingPerMs, long nowMs) {
    double needed = 0;
    double backlog = 0;
    boolean isBehind = false;
    for (PartitionCursor cursor : ready) {
      needed += (cursor.leftOfWindow() + cursor.queuedBehind) / leftMs(cursor, nowMs);
      backlog += (double) cursor.backlog();
      isBehind |= cursor.backlog() > 0 && lagMs(cursor, nowMs) > slackMs(cursor) / 2;
    }
    double load = Math.max(needed, arrivingPerMs) / throughput.eventsPerMs(true);
    // A burst's backlog is still sampled, since decoding it all would only add to the lag.
    double backlogMs = backlog / throughput.eventsPerMs(true);
    boolean exactFits = load < EXACT_FITS_BELOW && backlogMs < (double) schedule.readerLagMs();
    decodesAll = decodesAll ? !isBehind || load <= 1 : exactFits;
  }

  /**
   * The {@linkplain ReservoirHeadStartPlanner level} at which a window's reservoirs should be now.
   */
  double headStart(
      List<PartitionCursor> cursors, long windowMs, long read, boolean keysAreHashed, long nowMs) {
    if (decodesAll || fixedDueMs != null) {
      return 0;
    }
    double left = 0;
    for (PartitionCursor cursor : cursors) {
      left += cursor.leftOf(windowMs);
    }
    double dueMs = (double) schedule.endMs(windowMs) + USUAL_LAG * (double) schedule.readerLagMs();
    double leftMs = Math.max((double) schedule.roundMs(), dueMs - (double) nowMs);
    var outlook =
        new ReservoirHeadStartPlanner.Outlook((double) read, 1 + left, leftMs, keysAreHashed);
    double level = new ReservoirHeadStartPlanner(throughput).level(outlook);
    // Lending costs no accuracy, so a reader that has help stays within the target, and well within
    // it once it has begun to lend.
    boolean lends = nowMs - lentMs < schedule.windowLengthMs();
    double speed = lends ? throughput.eventsPerMs(false) : throughput.speedAt(0);
    double readsItself = (double) read + Math.min(left, speed * leftMs);
    return clusterHasRoom() ? Math.min(level, (lends ? 0.5 : 0.75) * readsItself) : level;
  }

  /** How many offsets a cursor gets in one round. */
  double quota(PartitionCursor cursor) {
    return speedOf(cursor) * roundMs;
  }

  private double speedOf(PartitionCursor cursor) {
    return throughput.eventsPerMs(decodesAll) * cursor.timeShare.share;
  }

  /** Whether a cursor is so far behind that it may have to skip. */
  boolean isBehind(PartitionCursor cursor, long nowMs) {
    return isSkipping(cursor, nowMs)
        || lagMs(cursor, nowMs) > slackMs(cursor)
        || isOutOfTurns(cursor, nowMs);
  }

  /** How far its own cursors among some are behind the log, on average. */
  double meanLagMs(List<PartitionCursor> cursors, long nowMs) {
    return cursors.stream()
        .filter(PartitionCursor::isOwn)
        .mapToDouble(cursor -> lagMs(cursor, nowMs))
        .average()
        .orElse(0);
  }

  /**
   * Plans a cursor's next range.
   *
   * @param fit the share of its quota that its connection can carry in a round
   */
  Turn plan(PartitionCursor cursor, double fit, long nowMs) {
    double fetchable = Math.min(fit, cursor.timeShare.mostEfficiency) * quota(cursor);
    double quota = Math.max(fetchable, leastOffsets(cursor, LEAST_BATCHES, nowMs));
    if (cursor.timeShare.isLight && Math.min(fit, cursor.timeShare.mostEfficiency) >= 1) {
      // However long the others' turns have taken, it catches up. Only its broker can make it skip.
      long owed = 1 + (long) (quota + lagMs(cursor, nowMs) * cursor.eventsPerSecond() / 1e3);
      return new Turn(owed, owed);
    }
    if (isOutOfTurns(cursor, nowMs)) {
      return lastTurn(cursor, quota, nowMs);
    }
    if (!isBehind(cursor, nowMs)) {
      return new Turn(1 + (long) quota, 1 + (long) quota);
    }
    double keep = keep(cursor, quota, nowMs);
    boolean skips = isWorthSkipping(cursor, keep, nowMs) && !countsOnHelp(cursor, nowMs);
    long passable = cursor.passable();
    double range = quota / keep;
    if (skips && (double) passable < range / 2 && mayAwaitMorePassable(cursor, nowMs)) {
      cursor.timeShare.awaitInput(nowMs);
      return Turn.WAIT;
    } else if (!skips || passable == 0) {
      // One batch is enough to learn where the log ends, and to let the cursor skip.
      boolean isStale = nowMs - cursor.growth.heardMs() > 3 * schedule.roundMs();
      // To close a window takes two: its own last, and the next window's first.
      long least = cursor.knowsWindowEnd() ? 1 + (long) cursor.growth.batchOffsets() : 1;
      long length = isStale || skips ? least : 1 + (long) quota;
      if (mustBeEarly(cursor) && cursor.knowsWindowEnd()) {
        length = Math.min(length, (long) cursor.leftOfWindow() + least);
      }
      return new Turn(length, length);
    }
    long chosen = 1.5 * range < (double) passable ? (long) range : passable;
    double length = Math.max(keep * (double) chosen, leastOffsets(cursor, 1, nowMs));
    return new Turn(chosen, Math.min(chosen, 1 + (long) length));
  }

  /**
   * Whether a cursor's turns have become so slow that only a few fit before its partial is due, and
   * those could not read what is left.
   */
  private boolean isOutOfTurns(PartitionCursor cursor, long nowMs) {
    TurnPace pace = cursor.timeShare.pace;
    if (pace.turnMs() == 0 || nowMs >= schedule.cutoffMs(cursor.windowMs()) + graceMs()) {
      return false;
    }
    double turns = (double) (sendByMs(cursor, nowMs) - nowMs) / (double) pace.turnMs();
    return turns < TURNS_TO_FINISH * (1 + cursor.rangesQueued)
        && (nowMs >= cursor.windowEndMs() || cursor.knowsWindowEnd())
        && cursor.leftOfWindow() + cursor.queuedBehind
            > Math.max(1, turns - 1) * (double) pace.offsetsPerTurn()
        && !readsOn(cursor, nowMs);
  }

  /** Passes all that is left as one range, with a sample that one fetch can bring. */
  private Turn lastTurn(PartitionCursor cursor, double quota, long nowMs) {
    long passable = cursor.passable();
    if ((double) passable < cursor.leftOfWindow() / 2
        && cursor.expectsMorePassable()
        && nowMs - cursor.timeShare.turnMs() < 2 * cursor.timeShare.pace.turnMs()) {
      cursor.timeShare.awaitInput(nowMs); // The leader's answer would wait behind another batch.
      return Turn.WAIT;
    }
    double length =
        Math.max(
            Math.min(quota, (double) cursor.timeShare.pace.offsetsPerTurn()) / 2,
            LEAST_BATCHES_IF_DEAR * cursor.growth.batchOffsets());
    long range = Math.max(1, passable);
    return new Turn(range, Math.min(range, 1 + (long) length));
  }

  /** Whether the rest of a circular sample would take turns that the rest of the window needs. */
  boolean mustCutSampleShort(PartitionCursor cursor, long nowMs) {
    CircularSample sample = cursor.circularSample();
    return sample != null
        && !sample.isBarelyBegun()
        && isOutOfTurns(cursor, nowMs)
        && sample.rangeTo() < cursor.position() + cursor.passable();
  }

  /** Whether a cursor has used up half of the lag that it is allowed at a close. */
  boolean isOverdue(PartitionCursor cursor, long nowMs) {
    return nowMs > cursor.windowEndMs() + schedule.readerLagMs() / 2;
  }

  private double leastOffsets(PartitionCursor cursor, double usualBatches, long nowMs) {
    boolean isDear = decodesAllItReads || (isOverdue(cursor, nowMs) && cursor.timeShare.isPaced());
    double batches = isDear ? LEAST_BATCHES_IF_DEAR : usualBatches;
    return batches * cursor.growth.batchOffsets();
  }

  /**
   * With a long tail a first skip costs most groups their target, and each event that is then read
   * costs more. So it waits until the window cannot be read whole, and until the sample would be
   * thin enough to save time.
   */
  private boolean isWorthSkipping(PartitionCursor cursor, double keep, long nowMs) {
    if (!throughput.isLongTailed() || cursor.timeShare.isLight || isPaced) {
      return keep < skipsBelow(cursor, nowMs);
    } else if (cursor.windowMs() == skippedWindowMs) {
      return keep < WORTH_SKIPPING / ThroughputEstimator.COST_IN_A_RANGE;
    }
    double leftMs =
        Math.max(leftMs(cursor, mustBeEarly(cursor), nowMs), lastMomentMs(cursor, nowMs));
    double whole = throughput.speedIfExact() * readableShare(cursor, leftMs, nowMs);
    boolean mayReadAll =
        isSkipping(cursor, nowMs)
            ? whole >= 1
            : firstSkip.mayReadAll(whole, lagMs(cursor, nowMs), leftMs);
    return !mayReadAll && keep < FirstSkipLimit.BEST_WITH_A_LONG_TAIL && !readsOn(cursor, nowMs);
  }

  /** Whether a cursor may not make its window's first skip, whatever its last turns foretell. */
  private boolean readsOn(PartitionCursor cursor, long nowMs) {
    long doneByMs = schedule.sendByMs(cursor.windowMs()) + graceMs() - (long) shortestRoundMs();
    return throughput.isLongTailed()
        && !isPaced
        && cursor.windowMs() != skippedWindowMs
        && !mustBeEarly(cursor)
        && !firstSkip.savesTime(
            cursor, sharing, doneByMs, isCloseSlow(), hasRoomFor(cursor), nowMs);
  }

  /** Mergers then wait for as long as a window takes, since one that is cut off is late as well. */
  private boolean isCloseSlow() {
    return mergersGraceMs >= schedule.deadlineMs();
  }

  /**
   * Whether reading on could only make a cursor's window late. Once one reader has skipped, no row
   * will be exact, and a slow close is slower still. See journal/decisions/skipping-together.md.
   */
  boolean mustBeEarly(PartitionCursor cursor) {
    // The first readers to finish a window may be skipping in the next already.
    return (cursor.windowMs() == extrapolatedWindowMs
            || cursor.windowEndMs() == extrapolatedWindowMs)
        && cursor.isOwn()
        && throughput.isLongTailed()
        && isCloseSlow();
  }

  /** The keep probability below which a cursor of few groups skips. */
  private double skipsBelow(PartitionCursor cursor, long nowMs) {
    if (cursor.timeShare.isLight) {
      return SURELY_SHORT;
    }
    if (hasFixedDue(cursor) || isSkipping(cursor, nowMs)) {
      return WORTH_SKIPPING;
    }
    double leftMs = leftMs(cursor, nowMs);
    double byLag = firstSkip.limitByLag(lagMs(cursor, nowMs), leftMs);
    return isSkipping(nowMs) || isPaced ? byLag : Math.min(byLag, firstSkip.limitByHope(leftMs));
  }

  /**
   * Whether a cursor may wait for more input, so that its next range is longer. A circular sample
   * fetches about a batch and a half that it does not use, so a very short one is not worth its
   * cost. Under a quota, the last stretch of a window waits to be one range, which leaves the quota
   * to the close.
   */
  private boolean mayAwaitMorePassable(PartitionCursor cursor, long nowMs) {
    if (cursor.timeShare.isPaced() && nowMs > cursor.windowEndMs() - schedule.readerLagMs()) {
      return cursor.expectsMorePassable() && !isOverdue(cursor, nowMs);
    }
    return cursor.expectsMorePassable()
        && nowMs < cursor.windowEndMs()
        && (double) (nowMs - cursor.timeShare.turnMs()) < 2 * roundMs;
  }

  /**
   * A cursor's keep probability: the share of the rest of its window that it can read in time,
   * allowing for the speed that it will gain as reservoirs fill. For a cursor that is already
   * skipping, it is lowered further if need be, to keep the backlog short.
   */
  private double keep(PartitionCursor cursor, double quota, long nowMs) {
    double least = quota / 2 / (1 + cursor.leftOfWindow() + cursor.queuedBehind);
    if (throughput.isLongTailed() && !cursor.timeShare.isLight && !isPaced) {
      double readable = readableShare(cursor, leftMs(cursor, true, nowMs), nowMs);
      return Math.max(least, throughput.speedIfSkipping() * readable);
    }
    double leftMs = Math.max(leftMs(cursor, nowMs), patienceMs(cursor, nowMs));
    double soonMs = Math.min(leftMs, (double) schedule.readerLagMs());
    double keep = Math.max(least, readableShare(cursor, leftMs, nowMs));
    if (hasFixedDue(cursor) || leftMs == soonMs || !isSkipping(cursor, nowMs)) {
      return keep;
    }
    // The older a backlog, the sooner it must go; but after a pause it is not all thinned at once.
    double ageMs = (double) (nowMs - cursor.readToMs());
    double withinMs = Math.max(OLDEST_BACKLOG * soonMs - ageMs, 0.7 * ageMs);
    double lasting = cursor.timeShare.share * efficiency(cursor, nowMs) * lastingSpeed(cursor);
    return Math.min(keep, lasting * withinMs / (1 + (double) cursor.backlog()));
  }

  /** The share of the rest of its window that a cursor can read in some time, as it reads now. */
  private double readableShare(PartitionCursor cursor, double leftMs, long nowMs) {
    double soonMs = Math.min(leftMs, (double) schedule.readerLagMs());
    double byAll =
        throughput.eventsPerMs(decodesAll) * soonMs + lastingSpeed(cursor) * (leftMs - soonMs);
    return cursor.timeShare.share
        * efficiency(cursor, nowMs)
        * byAll
        / (1 + cursor.leftOfWindow() + cursor.queuedBehind);
  }

  /**
   * The time that a cursor may take if that saves its window's first skip. Where all readers have
   * room, only a few ever need it, so mergers have little left to do after it.
   */
  double patienceMs(PartitionCursor cursor, long nowMs) {
    return hasRoomFor(cursor) && !isSkipping(nowMs) ? lastMomentMs(cursor, nowMs) : 0;
  }

  /** The time until the last moment at which a cursor can end its window and still be counted. */
  private double lastMomentMs(PartitionCursor cursor, long nowMs) {
    long byMs =
        mustBeEarly(cursor)
            ? cursor.windowEndMs() + schedule.deadlineMs() / 4
            : sendByMs(cursor, nowMs);
    return (double) (byMs - nowMs) - shortestRoundMs();
  }

  /** Until its window ends, an owner may still skip and be early, so it counts on no grace. */
  private long sendByMs(PartitionCursor cursor, long nowMs) {
    return Math.max(schedule.sendByMs(cursor.windowMs()), cursor.taskDueMs + helpTimes.roundMs())
        + (cursor.isOwn() && nowMs < cursor.windowEndMs() ? 0 : graceMs());
  }

  private double efficiency(PartitionCursor cursor, long nowMs) {
    double measured = measuredEfficiency(cursor, nowMs) * allowanceForPauses;
    return hasRoomFor(cursor) && !isSkipping(nowMs)
        ? Math.max(measured, LEAST_EFFICIENCY_WITH_ROOM)
        : measured;
  }

  /** The prior is heavier for a cursor that is not skipping, so one slow round cannot start it. */
  private double measuredEfficiency(PartitionCursor cursor, long nowMs) {
    return cursor.timeShare.efficiency(quota(cursor) * (isSkipping(cursor, nowMs) ? 0.25 : 2));
  }

  private double lastingSpeed(PartitionCursor cursor) {
    return throughput.lastingEventsPerMs(decodesAll, elapsedShare(cursor));
  }

  private double elapsedShare(PartitionCursor cursor) {
    double readMs = (double) Math.max(schedule.roundMs(), cursor.readToMs() - cursor.windowMs());
    return readMs / (double) schedule.windowLengthMs();
  }

  /** Notes that a cursor is about to fetch, and learns from how its last fetch went. */
  void beginTurn(PartitionCursor cursor, long nowMs) {
    if (cursor.circularSample() != null) {
      skippedMs = cursor.timeShare.skippedMs = nowMs;
      if (cursor.windowMs() > skippedWindowMs) {
        skippedWindowMs = cursor.windowMs();
        firstSkippedMs = nowMs;
      }
    }
    boolean leavesMore =
        cursor.circularSample() != null || (double) cursor.backlog() > quota(cursor);
    var round =
        new PartitionReadTimeShare.Round(
            roundMs, schedule.roundMs(), speedOf(cursor), throughput.idleMs(), isSkipping(nowMs));
    cursor.timeShare.beginTurn(round, leavesMore, nowMs);
  }

  /**
   * Notes that a cursor was made to wait, so that the wait does not count against its measured
   * speed.
   */
  void holdBack(PartitionCursor cursor) {
    cursor.timeShare.holdBack();
  }

  /** How long the input that a cursor has yet to pass took to arrive. */
  private static double lagMs(PartitionCursor cursor, long nowMs) {
    return 1e3 * (double) cursor.backlog() / (1 + cursor.eventsPerSecond())
        + (double) cursor.growth.unheardMs(nowMs);
  }

  /**
   * Each round has a fixed cost, which in shorter rounds would use up a small node's time just
   * before a close.
   */
  private double shortestRoundMs() {
    return schedule.roundMs() / 2.0;
  }

  /** The lag that is tolerated before a cursor counts as behind. */
  private double slackMs(PartitionCursor cursor) {
    return hasFixedDue(cursor) ? 0 : schedule.readerLagMs() / 2.0;
  }

  /** Whether a cursor has only to be done by a time, and not to keep up with the log as well. */
  private boolean hasFixedDue(PartitionCursor cursor) {
    return fixedDueMs != null || !cursor.isOwn();
  }

  private double leftMs(PartitionCursor cursor, long nowMs) {
    return leftMs(cursor, isSkipping(cursor, nowMs), nowMs);
  }

  /**
   * The time until a cursor's window is due. One that may yet read everything takes all the time
   * there is. One that skips aims early however far behind it is, because its last ranges and the
   * close take several round trips more. See {@code journal/bugs/reading/unread-tail.md}.
   */
  private double leftMs(PartitionCursor cursor, boolean skips, long nowMs) {
    double dueMs;
    if (fixedDueMs != null) {
      dueMs = (double) fixedDueMs.applyAsLong(cursor.windowMs());
    } else if (!cursor.isOwn()) {
      dueMs = (double) cursor.taskDueMs;
    } else if (skips
        && nowMs >= helpTimes.earlyRescueFromMs(cursor.windowMs())
        && rescued.contains(cursor.partition())) {
      // Back from a pause, it must not end the window with a thinner sample than its rescuer's.
      dueMs = (double) helpTimes.dueMs(cursor.windowMs());
    } else {
      double shareIfSkipping = mustBeEarly(cursor) ? LAG_IF_EARLY : USUAL_LAG;
      double allowedMs = (skips ? shareIfSkipping : 1) * (double) schedule.readerLagMs();
      dueMs = (double) cursor.windowEndMs() + allowedMs;
    }
    if (skips && throughput.isLongTailed()) {
      // One that has hoped until late to read everything gets half of the time that it had left.
      long beganMs = cursor.windowMs() == skippedWindowMs ? firstSkippedMs : nowMs;
      dueMs = Math.max(dueMs, (double) beganMs + lastMomentMs(cursor, beganMs) / 2);
    }
    return Math.max(shortestRoundMs(), dueMs - (double) nowMs);
  }
}
