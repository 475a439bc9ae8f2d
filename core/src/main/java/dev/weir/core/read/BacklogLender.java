package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Gives away the part of a reader's backlog that it cannot read in time, while other readers have
 * room for it. A cursor passes the range unread, and the reader sends a partial at once, so that
 * the range lies behind its checkpoint. See {@code journal/decisions/sharing-a-backlog.md}.
 */
final class BacklogLender {

  /** A reader counts on only this share of the speed that it has measured. */
  private static final double SURE_SHARE = 0.9;

  /**
   * Each lending costs the lender and its helpers a partial, so it waits for this share of the time
   * left in the window. That makes about 15 in a window of 10 s, and 60 in an hour.
   */
  private static final double PAUSE_SHARE = 1 / 8.0;

  private static final long STARVED_AFTER_MS = 400;

  /** A burst makes every reader lag at once, and the plan takes about this long to say so. */
  private static final long LAGS_FIRST_MS = 600;

  /** Longer than a task takes over a connection that is merely slower than the reader. */
  private static final long TASKS_STARVED_AFTER_MS = 1200;

  private final DeadlineSchedule schedule;
  private final HelpSchedule times;
  private final CursorGroup live;
  private final LoadShedder shedder;
  private final List<HelpTask> lent = new ArrayList<>();
  private final StarvationWatch starvation = new StarvationWatch(STARVED_AFTER_MS);
  private final StarvationWatch taskStarvation = new StarvationWatch(TASKS_STARVED_AFTER_MS);

  /** When it last had no more than it could read. */
  private long keptUpMs;

  BacklogLender(HelpSchedule times, CursorGroup live) {
    this.times = times;
    this.live = live;
    schedule = times.schedule();
    shedder = live.shedder();
  }

  void watchForStarving(double busyShare, long elapsedMs, long nowMs) {
    // A broker that has stalled says nothing of how fast it will serve once it is back.
    List<PartitionCursor> served =
        live.ready().stream().filter(cursor -> !CursorGroup.isSilent(cursor, nowMs)).toList();
    boolean isBehind = served.stream().anyMatch(c -> c.isOwn() && shedder.isBehind(c, nowMs));
    starvation.tick(isBehind, busyShare, elapsedMs);
    boolean hasHole = served.stream().anyMatch(c -> c.stopsAtOffset() != Gap.END);
    taskStarvation.tick(hasHole, busyShare, elapsedMs);
  }

  /** Whether it waits for input, its own or its tasks', with CPU to spare. */
  boolean isAnyStarved() {
    return isStarved() || taskStarvation.isStarved();
  }

  private boolean isStarved() {
    return starvation.isStarved();
  }

  /** Lends what is due. */
  void tick(long nowMs) {
    long windowMs = live.ready().stream().mapToLong(PartitionCursor::windowMs).min().orElse(0);
    List<PartitionCursor> cursors =
        live.ready().stream()
            .filter(c -> c.windowMs() == windowMs && live.owns(c) && shedder.countsOnHelp(c, nowMs))
            .toList();
    live.seeksWindowEnds = false;
    if (cursors.stream()
            .allMatch(cursor -> cursor.isOwn() && shedder.rescued.contains(cursor.partition()))
        || wouldRatherDecodeLess()) {
      keptUpMs = nowMs;
      return;
    }
    double speed = shedder.presentSpeed(cursors.get(0));
    double roundOffsets = speed * (double) schedule.roundMs();
    boolean hasTasks = cursors.stream().anyMatch(cursor -> !cursor.isOwn());
    long aloneByMs = times.finishesAloneByMs(windowMs, shedder.isLongTailed(), nowMs);
    long dueMs = hasTasks ? times.dueMs(windowMs) : aloneByMs;
    long leftMs = Math.max(dueMs - nowMs, times.loanTakesMs());
    double excess = -SURE_SHARE * speed * (double) leftMs;
    double backlog = 0;
    for (PartitionCursor cursor : cursors) {
      excess += cursor.leftOfWindow() + cursor.queuedBehind;
      backlog += (double) cursor.backlog();
    }
    // A helper has a link and a connection of its own, so a reader that is starved lends it all.
    excess = isStarved() ? Double.POSITIVE_INFINITY : excess;
    long endMs = schedule.endMs(windowMs);
    // Its messages are slow too, so it does not wait for the close to lend the rest.
    long restFromMs = endMs - (isStarved() ? 2 * times.loanTakesMs() : 0);
    boolean isAtEnd = nowMs >= restFromMs;
    live.seeksWindowEnds = excess > 0 && (isAtEnd || backlog > roundOffsets);
    keptUpMs = excess > 0 ? Math.min(keptUpMs, nowMs) : nowMs;
    double pauseMs = Math.max(PAUSE_SHARE * (double) (endMs - nowMs), (double) times.loanTakesMs());
    boolean isDue =
        ((double) Math.abs(nowMs - shedder.lentMs) >= pauseMs && !live.isSaveOverdue())
            || (isAtEnd && shedder.lentMs < restFromMs);
    if (!live.seeksWindowEnds
        || !isDue
        || (isAtEnd && awaitsWindowEnd(cursors, roundOffsets, nowMs - endMs))
        || nowMs - keptUpMs < Math.min(LAGS_FIRST_MS, (endMs - nowMs) / 3)
        || live.cursors().stream().anyMatch(cursor -> cursor.circularSample() != null)) {
      return;
    }
    List<PartitionCursor> able =
        cursors.stream()
            .filter(c -> c.mayLend() && !c.timeShare.isLight && !live.holdsBack(c, nowMs))
            .toList();
    long passable = able.stream().mapToLong(PartitionCursor::passable).sum();
    if (isAtEnd ? !able.isEmpty() : (double) passable > roundOffsets / 2) {
      lend(able, (long) Math.max(excess, roundOffsets), (long) roundOffsets, isAtEnd);
      live.sendUnheld(nowMs);
      shedder.lentMs = nowMs;
    }
  }

  /**
   * Whether sampling its decodes should come before a loan. That is of no use to a reader that
   * waits for input, and of little with a long tail. Such readers never begin to, or only late.
   */
  private boolean wouldRatherDecodeLess() {
    return shedder.couldDecodeLess() && !isStarved() && !shedder.isLongTailed();
  }

  /**
   * Whether to wait a moment to hear where a hot partition's window ends. Until then its rest
   * cannot be cut into pieces, and whole it would be too much for one helper.
   */
  private boolean awaitsWindowEnd(
      List<PartitionCursor> cursors, double roundOffsets, long sinceEndMs) {
    return !isStarved()
        && sinceEndMs < times.loanTakesMs() / 2
        && cursors.stream().anyMatch(c -> c.leftOfWindow() - (double) c.passable() > roundOffsets);
  }

  /**
   * Takes the longest backlogs first. At the end of the window it leaves the close to helpers too,
   * so that it need ask nothing more. A tail cannot be cut, so it is kept short.
   */
  private void lend(List<PartitionCursor> cursors, long offsets, long mostInTail, boolean isAtEnd) {
    List<PartitionCursor> longestFirst = new ArrayList<>(cursors);
    longestFirst.sort(Comparator.comparingLong(PartitionCursor::backlog).reversed());
    long left = offsets;
    for (PartitionCursor cursor : longestFirst) {
      long windowMs = cursor.windowMs();
      // Planners take a helper's tail as read, until a shard says that it lacks it.
      boolean mayLendRest = cursor.stopsAtOffset() == Gap.END && (cursor.isOwn() || isStarved());
      boolean lendsRest = isAtEnd && left > 0 && left >= cursor.passable() && mayLendRest;
      long its = Math.max(0, Math.min(left, cursor.passable()));
      left -= lendsRest ? (long) cursor.leftOfWindow() : its;
      if (its > (lendsRest ? mostInTail : 0)) {
        lent.add(cursor.lend(its));
      }
      if (lendsRest && cursor.windowMs() == windowMs) {
        lent.add(cursor.lendRest());
      }
    }
  }

  /** What it has lent since the last call. */
  List<HelpTask> takeLent() {
    List<HelpTask> taken = List.copyOf(lent);
    lent.clear();
    return taken;
  }
}
