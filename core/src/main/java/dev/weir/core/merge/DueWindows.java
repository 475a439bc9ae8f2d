package dev.weir.core.merge;

import dev.weir.core.job.DeadlineSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Says which of a merger's windows should be published, and what it must first ask about them.
 *
 * <p>A window is due as soon as its partials cover every partition. If they do not, it is due at
 * the cutoff, with input missing, and by then it has asked the partitions' leaders how much. But a
 * window that is already late has no deadline left to meet, so it waits for as long as readers are
 * still sending what they owe.
 *
 * <p>If a partition's leader does not answer either, Kafka is most likely electing another. A
 * result would then have no upper bound, so the window waits for that election. Windows that end
 * after that wait do not. See journal/decisions/waiting-for-an-election.md.
 */
final class DueWindows {

  /**
   * After a node starts, it waits this long for readers, which may have started at the same time
   * and must first find their offsets.
   */
  private static final long START_GRACE_MS = 10_000;

  /**
   * To publish at the cutoff, a merger must have consumed the partials topic to within this of the
   * cutoff.
   */
  private static final long UNREAD_AT_CUTOFF_MS = 250;

  /**
   * If a merger only reaches a window at its cutoff, it waits this long for partition leaders to
   * say what is missing.
   */
  private static final long EDGES_WAIT_MS = 150;

  /** The same wait for a window that is already late. */
  private static final long LATE_EDGES_WAIT_MS = 500;

  /**
   * How long after its cutoff a window waits for a new leader. A stock Kafka needs 9 s, and about 3
   * more if its controller has died too.
   */
  private static final long LONGEST_ELECTION_MS = 15_000;

  /** How long it waits for a reader or a leader that nobody will replace. */
  private static final long LONGEST_STALL_MS = 5000;

  /**
   * Leaders are asked about the live window, and about this many of the oldest unpublished ones.
   */
  private static final int OLD_WINDOWS_COUNTED = 16;

  // How long a standby waits for a leader that is alive but stuck. A dead leader is detected
  // sooner, by its missing heartbeats.
  private static final long STANDBY_WAIT_MS = 1000;
  private static final long STANDBY_WAIT_WHEN_LATE_MS = 3000;

  /**
   * It waits a millisecond longer for so many strata of a tail. A node closes all its shards at
   * once, and a standby that fenced a leader for being busy would only begin the same work again.
   */
  private static final int TAIL_STRATA_PER_MS = 8;

  private final DeadlineSchedule schedule;
  private final boolean waitsForAll;
  private final PendingWindows windows;
  private final PartialMemory memory;
  private final AwaitedPartials awaited;
  private final long startedMs;
  private final CloseTimes closes;
  private long progressMs;
  private long resumedMs;
  private long ledgerMovedMs;

  /** The last window that lacked a leader's answer at its cutoff, and the last that waited. */
  private long unansweredWindowMs = -1;

  private long electingWindowMs = -1;

  /** The first that waited in the same outage. */
  private long firstElectingMs = -1;

  private boolean isInputReplicated;
  private long helpedWindowMs = -1;

  /** The last window that was not cut off, since its close is slow. See {@link CloseTimes}. */
  private long uncutWindowMs = -1;

  /** Whether it has waited so long that a result with missing input would be late as well. */
  private boolean isLeftToBeWhole;

  DueWindows(
      DeadlineSchedule schedule,
      boolean waitsForAll,
      PendingWindows windows,
      PartialMemory memory,
      AwaitedPartials awaited,
      long startedMs) {
    this.schedule = schedule;
    this.waitsForAll = waitsForAll;
    this.windows = windows;
    this.memory = memory;
    this.awaited = awaited;
    this.startedMs = startedMs;
    closes = new CloseTimes(schedule);
    progressMs = startedMs;
  }

  /** Tells it that a window has been committed, by either replica. */
  void committed(long windowMs, boolean isLong, long nowMs) {
    long dueSinceMs = windows.get(windowMs).dueSinceMs;
    closes.wasWhole(windows.get(windowMs).isClosed(windows.partitions));
    if (dueSinceMs <= nowMs && !schedule.isLate(windowMs, dueSinceMs)) {
      closes.took(nowMs - dueSinceMs, isLong, windows.get(windowMs).cover().skipsAny());
    } else if (!isLong) {
      closes.forget();
    }
  }

  /** Tells it that helpers are to read a window's end. */
  void awaitHelpers(long windowMs) {
    helpedWindowMs = windowMs;
  }

  void inputIsReplicated(boolean isReplicated) {
    isInputReplicated = isReplicated;
  }

  /** See {@link CloseTimes#graceMs}. */
  long graceMs() {
    return closes.graceMs(true, false);
  }

  /** Tells it that a partial of a late window has come. */
  void sawProgress(long nowMs) {
    progressMs = nowMs;
  }

  void ledgerMoved(boolean hasNewOldest, long nowMs) {
    ledgerMovedMs = nowMs;
    if (waitsForAll && hasNewOldest) {
      resumedMs = nowMs; // Readers fill gaps one window at a time, oldest first.
    }
  }

  void wasInterrupted(long nowMs) {
    progressMs = resumedMs = nowMs;
  }

  Optional<Long> next(long nowMs, long readToMs, boolean hasLongWindows) {
    closes.expect(hasLongWindows);
    for (long w = schedule.liveWindow(nowMs) - schedule.windowLengthMs();
        schedule.endMs(w) <= nowMs;
        w += schedule.windowLengthMs()) {
      if (!windows.ledger.has(w) && !schedule.isLate(w, nowMs)) {
        if ((isReady(w, nowMs) && !awaitsFullReading(w, nowMs))
            || (stopsWaiting(w, nowMs, readToMs) && !awaitsElection(w, nowMs, readToMs))) {
          return Optional.of(markDue(w, nowMs));
        }
      }
    }
    if (awaitsLiveWindow(nowMs) && !memory.isFull()) {
      return Optional.empty();
    }
    for (var entry : windows.byStart.headMap(nowMs - schedule.windowLengthMs(), true).entrySet()) {
      if (isReady(entry.getKey(), nowMs) && !awaitsFullReading(entry.getKey(), nowMs)) {
        return Optional.of(markDue(entry.getKey(), nowMs));
      }
    }
    long oldest = windows.ledger.settledBeforeMs();
    // Once readers have moved past this window, their progress in later ones will not fill its
    // gaps.
    PendingWindow window = windows.get(oldest);
    long heardMs =
        window.isClosed(windows.partitions) ? Math.max(window.heardMs, resumedMs) : progressMs;
    long quietMs = readToMs - Math.max(heardMs, schedule.cutoffMs(oldest));
    boolean isCounted = nowMs >= window.askedMs + LATE_EDGES_WAIT_MS;
    long patienceMs = oldest == uncutWindowMs ? LONGEST_STALL_MS : Merger.PATIENCE_MS;
    boolean isQuiet = quietMs > patienceMs && isCounted;
    boolean givesUp =
        waitsForAll
            ? isQuiet
                && awaited.haveReadersPassed(oldest, windows.partitions)
                && cannotBeFilled(oldest)
            : isQuiet
                || memory.isFull()
                || hasWaitedInVain(oldest, nowMs)
                || (isCounted && window.willStayIncomplete(windows.partitions));
    return givesUp && schedule.isLate(oldest, nowMs)
        ? Optional.of(markDue(oldest, nowMs))
        : Optional.empty();
  }

  /** A window waits a little while helpers are reading in full what a few partials sampled. */
  private boolean awaitsFullReading(long windowMs, long nowMs) {
    return !waitsForAll
        && nowMs < closes.lastChanceMs(windowMs)
        && windows.get(windowMs).isBeingReadAgain();
  }

  /** Whether its readers are done, and leaders have had time to count what those withdrew. */
  private boolean isReady(long windowMs, long nowMs) {
    PendingWindow window = windows.get(windowMs);
    return window.isKnownToBeFinished(windows.partitions, nowMs)
        && (!window.needsCount(windows.partitions)
            || windows.hasLostInput(windowMs)
            || window.isCounted(windows.partitions, windows.before(windowMs))
            || (window.askedMs > 0 && nowMs >= window.askedMs + LATE_EDGES_WAIT_MS));
  }

  /**
   * Whether waiting would not make a window whole. Its gaps are read again until it is published.
   * Readers that wait for all never get far beyond it, so one that has is of the other kind.
   */
  private boolean cannotBeFilled(long windowMs) {
    return windows.hasAnySourceLostInput(windowMs)
        || windows.get(windowMs).isLeftToRecount()
        || awaited.isTooLarge(windowMs)
        || awaited.hasAnyReaderPassed(schedule.backlogHeldAtMs(windowMs));
  }

  /**
   * Whether older windows should wait for the one that has just ended. Transactions commit in
   * order, and after an outage each can take a second, so an old window could make the live one
   * late. The wait is short, and most of the time still goes to the backlog.
   */
  private boolean awaitsLiveWindow(long nowMs) {
    long lastEnded = schedule.windowOf(nowMs) - schedule.windowLengthMs();
    return !windows.ledger.has(lastEnded)
        && !schedule.isLate(lastEnded, nowMs)
        && nowMs - schedule.endMs(lastEnded) < schedule.windowLengthMs() / 5;
  }

  private boolean stopsWaiting(long windowMs, long nowMs, long readToMs) {
    boolean isOldest = windowMs == windows.ledger.settledBeforeMs();
    long saveMs = windows.get(windowMs).toAdd.firstEndedMs() - schedule.endMs(windowMs);
    long graceMs = closes.graceMs(isOldest, windowMs == helpedWindowMs, saveMs);
    uncutWindowMs = !waitsForAll && graceMs >= schedule.deadlineMs() ? windowMs : uncutWindowMs;
    return !waitsForAll
        && nowMs >= schedule.cutoffMs(windowMs) + graceMs
        && readToMs >= schedule.cutoffMs(windowMs) - UNREAD_AT_CUTOFF_MS
        && nowMs - startedMs > START_GRACE_MS
        && nowMs >= windows.get(windowMs).askedMs + EDGES_WAIT_MS;
  }

  /** A merger that asked late, or whose own link is slow, lacks answers for another reason. */
  private boolean awaitsElection(long windowMs, long nowMs, long readToMs) {
    if (!lacksAnswer(windowMs)) {
      return isLeftToBeWhole && windowMs == electingWindowMs;
    }
    if (windowMs > unansweredWindowMs) {
      boolean waits =
          windowMs > schedule.endMs(unansweredWindowMs)
              && windows.get(windowMs).askedMs <= countsFromMs(windowMs) + EDGES_WAIT_MS
              && nowMs - readToMs <= UNREAD_AT_CUTOFF_MS
              && windowMs == windows.ledger.settledBeforeMs();
      firstElectingMs = waits ? windowMs : firstElectingMs;
      boolean joins = isInputReplicated && firstElectingMs >= 0 && nowMs < electedByMs();
      electingWindowMs = waits || joins ? windowMs : electingWindowMs;
      unansweredWindowMs = windowMs;
    }
    isLeftToBeWhole = nowMs > schedule.cutoffMs(windowMs) + EDGES_WAIT_MS;
    return windowMs == electingWindowMs;
  }

  private boolean hasWaitedInVain(long windowMs, long nowMs) {
    return windowMs >= firstElectingMs
        && windowMs <= electingWindowMs
        && nowMs >= electedByMs()
        && lacksAnswer(windowMs);
  }

  private long electedByMs() {
    return schedule.cutoffMs(firstElectingMs)
        + (isInputReplicated ? LONGEST_ELECTION_MS : LONGEST_STALL_MS);
  }

  private boolean lacksAnswer(long windowMs) {
    return !windows.hasAnySourceLostInput(windowMs)
        && windows.get(windowMs).lacksAnswer(windows.partitions);
  }

  long countsFromMs(long windowMs) {
    return (schedule.endMs(windowMs) + schedule.cutoffMs(windowMs)) / 2;
  }

  List<LeaderWindowOffsets.Request> edgesWanted(long nowMs) {
    NavigableSet<Long> candidates = new TreeSet<>(List.of(schedule.liveWindow(nowMs)));
    LongStream.iterate(
            windows.ledger.settledBeforeMs(), windowMs -> windowMs <= nowMs, schedule::endMs)
        .filter(windowMs -> !windows.ledger.has(windowMs))
        .limit(OLD_WINDOWS_COUNTED)
        .forEach(candidates::add);
    List<LeaderWindowOffsets.Request> requests = new ArrayList<>();
    for (long windowMs : candidates) {
      boolean isOwed = !windows.ledger.has(windowMs) && !windows.hasLostInput(windowMs);
      if (isOwed
          && nowMs >= countsFromMs(windowMs)
          && windows.get(windowMs).needsCount(windows.partitions)) {
        requests.add(
            windows
                .get(windowMs)
                .request(windowMs, windows.partitions, windows.before(windowMs), nowMs));
      }
    }
    return requests;
  }

  private long markDue(long windowMs, long nowMs) {
    PendingWindow window = windows.get(windowMs);
    window.dueSinceMs = Math.min(window.dueSinceMs, nowMs);
    return windowMs;
  }

  boolean standbyShouldPublish(long windowMs, long nowMs, int tailStrata) {
    long dueSinceMs = windows.get(windowMs).dueSinceMs;
    long busyMs = tailStrata / TAIL_STRATA_PER_MS;
    return dueSinceMs + busyMs + STANDBY_WAIT_MS <= schedule.abandonMs(windowMs)
        ? nowMs >= dueSinceMs + busyMs + STANDBY_WAIT_MS
        : nowMs >= Math.max(dueSinceMs, ledgerMovedMs) + busyMs + STANDBY_WAIT_WHEN_LATE_MS;
  }
}
