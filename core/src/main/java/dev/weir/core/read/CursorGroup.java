package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.PartitionCursor.Role;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Cursors that share one {@link LoadShedder} and report together, in one partial for each window.
 * So the work of closing a window grows with the number of readers times the number of groups, and
 * not with the number of partitions.
 *
 * <p>A partial is sent when the last cursor closes its window, at a fixed time after the close
 * whatever it holds, and every few seconds in between. Each one is also a checkpoint, so more of
 * them leave less to read again after a crash.
 */
public final class CursorGroup {

  /**
   * What to fetch for a cursor.
   *
   * @param offsets about how many are wanted
   * @param lastEpoch the leader epoch of the record before the first, if it is known
   */
  public record Fetch(long offset, long offsets, int lastEpoch, boolean isSampled) {}

  /** A cursor that has heard nothing for this long is taken to be waiting for its broker. */
  static final long SILENT_MS = 500;

  private static final long SHORTEST_PERIOD_MS = 1000;

  /** Mergers wait for a late window only while they hear of it this often. */
  private static final long LONGEST_PERIOD_MS = 4000;

  /** Limits the periodic partials of a window, since a merger holds them all until the close. */
  private static final int MOST_PER_WINDOW = 60;

  /** The readers that are left for each that dies with its zone. */
  private static final int RESCUERS = 2;

  /** Rescuers are counted on for only this share of the time that they seem to have. */
  private static final double SURE_SHARE = 0.8;

  /** Busier readers cannot carry a lost zone for long, so early partials would not save them. */
  private static final double MOST_BUSY_SHARE = 0.55;

  /** A partial with this many strata takes some 30 ms to write, and as long to merge. */
  private static final int STRATA_THAT_DELAY_A_CLOSE = 100_000;

  /** Such a partial is sent this long before the close, so that the window's last is small. */
  private static final long LAST_PARTIAL_MS = 1000;

  /**
   * Another follows so long before the close. All readers send their last at once, and brokers take
   * them in a time that follows their bytes. See {@code journal/decisions/the-slowest-reader.md}.
   */
  private static final long VERY_LAST_PARTIAL_MS = 400;

  /**
   * An owner that has been silent for this long has lost its partitions. Until then its rescue may
   * be called off, and a partial of that would only be in the mergers' way.
   */
  private static final long CONTESTED_HELD_MS = 2000;

  private static final long OVERDUE_SAVE_MS = 500;

  /** The rest of a batch that fills more partials waits for the reader's other work. */
  private static final int MOST_PARTS_AT_ONCE = 8;

  private static final long NEVER = Long.MAX_VALUE;

  /** A cursor that follows the log is never done, so a hole in its partition goes before it. */
  private static final BinaryOperator<PartitionCursor> EARLIER =
      BinaryOperator.minBy(
          Comparator.comparingLong(PartitionCursor::windowMs)
              .thenComparing(cursor -> cursor.stopsAtOffset() == Gap.END)
              .thenComparing(PartitionCursor::role)
              .thenComparingLong(PartitionCursor::stopsAtOffset));

  private final DeadlineSchedule schedule;
  private final ScannerPool scanners;
  private final LoadShedder shedder;
  private final boolean maySkip;
  private final List<PartitionCursor> cursors = new ArrayList<>();
  private final Set<PartitionCursor> members = new HashSet<>();
  private final List<Runnable> awaitingDrain = new ArrayList<>();
  private final PartialsBySource partials;
  private final long periodMs;

  /** Whether its cursors may soon lend, for which they must know where their window ends. */
  boolean seeksWindowEnds;

  /** That of its reader, as of the last tick. */
  SaveDelay saves = SaveDelay.NONE;

  /** Until then the partials of contested tasks are held back. */
  private long holdsContestedUntilMs;

  private List<PartitionCursor> ready = List.of();
  private long tickedMs;
  private long sentMs;
  private long deliveredMs;

  /** When it began to wait for the open circular samples to end, after which it sends a partial. */
  private long drainingSinceMs = NEVER;

  /**
   * Starts with no cursors.
   *
   * @param maySkip false if it must read and decode everything, however late that makes it
   */
  CursorGroup(
      DeadlineSchedule schedule,
      ScannerPool scanners,
      LoadShedder shedder,
      boolean maySkip,
      LongSupplier ids,
      OpenPartials.Sink sink) {
    this.schedule = schedule;
    this.scanners = scanners;
    this.shedder = shedder;
    this.maySkip = maySkip;
    partials = new PartialsBySource(scanners, ids, this::headStart, sink);
    periodMs = Math.max(SHORTEST_PERIOD_MS, schedule.windowLengthMs() / MOST_PER_WINDOW);
  }

  private double headStart(long windowMs, long eventsRead) {
    return shedder.headStart(
        ownCursors(), windowMs, eventsRead, scanners.allocation.areKeysHashed(), tickedMs);
  }

  void add(PartitionCursor cursor) {
    partials.add(cursor);
    cursors.add(cursor);
    members.add(cursor);
  }

  /** The same for a task that it has just been given. */
  void add(PartitionCursor cursor, long nowMs) {
    if (cursor.role() == Role.CONTESTED
        && cursors.stream().noneMatch(other -> other.role() == Role.CONTESTED)) {
      holdsContestedUntilMs = Math.min(nowMs + CONTESTED_HELD_MS, cursor.windowEndMs());
    }
    add(cursor);
  }

  /** Whether a cursor's partial is being held back, so that it cannot lend. */
  boolean holdsBack(PartitionCursor cursor, long nowMs) {
    return cursor.role() == Role.CONTESTED && nowMs < holdsContestedUntilMs;
  }

  /**
   * Removes the cursors that pass a test, and returns them. It first sends their partials, unless
   * they have nothing left to report.
   */
  List<PartitionCursor> remove(Predicate<PartitionCursor> goes) {
    List<PartitionCursor> going = cursors.stream().filter(goes).toList();
    if (going.isEmpty()) {
      return going;
    }
    partials.sendWith(cursor -> !cursor.isSpent() && going.contains(cursor));
    going.forEach(members::remove);
    cursors.retainAll(members);
    partials.retainAll(members);
    return going;
  }

  /**
   * Removes cursors whose offsets another reader now reports. What they have read must not be sent,
   * so the others, which share their partials, start again from where they last reported.
   */
  void withdraw(Predicate<PartitionCursor> goes) {
    partials.discardWith(cursor -> goes.test(cursor) && !cursor.isSpent());
    members.removeIf(goes);
    cursors.retainAll(members);
    partials.retainAll(members);
  }

  LoadShedder shedder() {
    return shedder;
  }

  List<PartitionCursor> cursors() {
    return Collections.unmodifiableList(cursors);
  }

  /** Those that read for no task. */
  List<PartitionCursor> ownCursors() {
    return cursors.stream().filter(PartitionCursor::isOwn).toList();
  }

  /** Whether an answer from the log that was asked for this cursor is still of use. */
  public boolean owns(PartitionCursor cursor) {
    return members.contains(cursor);
  }

  /** The cursors to fetch for, as {@link Reader#schedule} last chose them. */
  public List<PartitionCursor> ready() {
    return ready;
  }

  /** Whether it still has just the cursors that were last chosen, so that none waits its turn. */
  public boolean isAllReady() {
    return ready.equals(cursors);
  }

  /**
   * Chooses the cursors to fetch for. Newer windows wait while an older one has a backlog, and a
   * partition has one cursor at a time, which is the earliest.
   */
  void choose(Predicate<PartitionCursor> mayRead, double longestRoundMs, long nowMs) {
    Map<Integer, PartitionCursor> firstOf = new HashMap<>();
    List<PartitionCursor> chosen = new ArrayList<>();
    long oldestMs = Long.MAX_VALUE;
    for (PartitionCursor cursor : cursors) {
      cursor.queuedBehind = 0;
      cursor.rangesQueued = 0;
      if (!cursor.isDone()) {
        firstOf.merge(cursor.partition(), cursor, EARLIER);
      }
    }
    for (PartitionCursor cursor : cursors) {
      if (!cursor.isDone()
          && takesTurn(cursor, firstOf.get(cursor.partition()))
          && !cursor.isParked(nowMs)
          && mayRead.test(cursor)) {
        chosen.add(cursor);
        if (cursor.backlog() > 0 && !isSilent(cursor, nowMs)) {
          oldestMs = Math.min(oldestMs, cursor.windowMs());
        }
      }
    }
    long newestMs = oldestMs;
    chosen.removeIf(cursor -> cursor.windowMs() > newestMs);
    if (chosen.size() < ready.size()) {
      ready.stream().filter(cursor -> !chosen.contains(cursor)).forEach(shedder::holdBack);
    }
    ready = chosen;
    if (!ready.isEmpty()) {
      shedder.share(ready, scanners.allocation.areKeysHashed(), longestRoundMs, nowMs);
    }
  }

  /** One that waits behind its partition's first cursor adds to what that must leave time for. */
  private static boolean takesTurn(PartitionCursor cursor, PartitionCursor first) {
    if (!first.equals(cursor) && first.windowMs() == cursor.windowMs()) {
      first.queuedBehind += cursor.leftOfWindow();
      first.rangesQueued++;
      cursor.timeShare.pace.follow(first.timeShare.pace);
    }
    return first.equals(cursor);
  }

  /** Whether some ready cursor has a backlog, and a broker that answers. */
  boolean hasInputWaiting(long nowMs) {
    return ready.stream().anyMatch(c -> !c.isDone() && c.backlog() > 0 && !isSilent(c, nowMs));
  }

  static boolean isSilent(PartitionCursor cursor, long nowMs) {
    return nowMs - cursor.growth.heardMs() > SILENT_MS;
  }

  /** How fast the input that it has to read arrives. */
  double eventsPerSecond() {
    return cursors.stream().mapToDouble(PartitionCursor::arrivingPerSecond).sum();
  }

  public boolean decodesAll() {
    return shedder.decodesAll();
  }

  boolean decodesAllOf(PartitionCursor cursor) {
    return decodesAll()
        || !scanners.throughput.gainsBySampling()
        || cursor.timeShare.isLight
        || partials.isMinor(cursor.timeShare.source)
        || !scanners.gainsByShedding(cursor.timeShare.source);
  }

  boolean hasSkippedSince(long timeMs) {
    return shedder.hasSkippedSince(timeMs);
  }

  boolean isSkipping(long nowMs) {
    return shedder.isSkipping(nowMs);
  }

  /** How long a round of fetches should take now. */
  public double roundMs() {
    return shedder.roundMs();
  }

  /** How long in all its reader has waited for input, as of the last tick. */
  public double idleMs() {
    return scanners.throughput.idleMs();
  }

  /** How many offsets a cursor gets in one round. */
  public long quota(PartitionCursor cursor) {
    return (long) shedder.quota(cursor);
  }

  /** Says what share of its {@link #quota} a cursor's broker will let it fetch. */
  public void limitSpeed(PartitionCursor cursor, double share) {
    cursor.timeShare.mostEfficiency = share;
  }

  /** Whether a broker's fetch quota, and not the CPU, sets a cursor's speed. */
  public boolean isPaced(PartitionCursor cursor) {
    return cursor.timeShare.isPaced();
  }

  /** Whether a cursor may have to skip, for which it must know where its window ends so far. */
  public boolean isBehind(PartitionCursor cursor, long nowMs) {
    return maySkip && cursor.isLocated() && (seeksWindowEnds || shedder.isBehind(cursor, nowMs));
  }

  /**
   * Says what to fetch for a cursor now, if anything.
   *
   * @param ahead the last batch that has been fetched for it and not yet scanned, or null
   * @param fit the share of its quota that its connection can carry in a round
   */
  public Optional<Fetch> next(PartitionCursor cursor, EventBatch ahead, double fit, long nowMs) {
    if (ahead == null && shedder.mustCutSampleShort(cursor, nowMs)) {
      cursor.endCircularSample();
    }
    if (cursor.circularSample() == null) {
      LoadShedder.Turn turn = maySkip ? shedder.plan(cursor, fit, nowMs) : null;
      if (LoadShedder.Turn.WAIT.equals(turn)) {
        return Optional.empty();
      } else if (turn == null || !turn.skips()) {
        long offsets = turn == null ? quota(cursor) : turn.length();
        long left =
            cursor.stopsAtOffset()
                - Math.max(0, ahead == null ? cursor.position() : ahead.nextOffset());
        // Under a quota a fetch ahead saves no time, and is paid for even if it is not used.
        boolean mayGoUnused = shedder.isSkipping(nowMs) || cursor.timeShare.isPaced();
        return ahead != null && (offsets == 1 || left <= 0 || mayGoUnused)
            ? Optional.empty()
            : Optional.of(stream(cursor, ahead, Math.min(offsets, left), nowMs));
      } else if (ahead == null && drainingSinceMs == NEVER) {
        cursor.beginCircularSample(turn.range(), turn.length());
        cursor.timeShare.skip(cursor.windowMs(), turn.range() - turn.length());
      }
    }
    CircularSample circularSample = cursor.circularSample();
    if (circularSample == null
        || ahead != null
        || (drainingSinceMs != NEVER && circularSample.read() == 0)) {
      return Optional.empty();
    }
    shedder.beginTurn(cursor, nowMs);
    return Optional.of(
        new Fetch(
            circularSample.next(),
            circularSample.pieceEnd() - circularSample.next(),
            EventBatch.UNKNOWN_EPOCH,
            true));
  }

  private Fetch stream(PartitionCursor cursor, EventBatch ahead, long offsets, long nowMs) {
    shedder.beginTurn(cursor, nowMs);
    return ahead == null
        ? new Fetch(cursor.position(), offsets, cursor.lastEpoch(), false)
        : new Fetch(ahead.nextOffset(), offsets, ahead.leaderEpoch(), false);
  }

  /** Whether a cursor's next batch is the one at an offset, in a circular sample or not. */
  public boolean awaits(PartitionCursor cursor, long offset, boolean isSampled) {
    CircularSample circularSample = cursor.circularSample();
    return owns(cursor)
        && isSampled == (circularSample != null)
        && offset == (isSampled ? circularSample.next() : cursor.position());
  }

  /**
   * Reads the batch that a cursor {@link #awaits}.
   *
   * @return false if the batches after it are of no use
   */
  public boolean take(PartitionCursor cursor, EventBatch batch, long nowMs) {
    deliveredMs = nowMs;
    cursor.growth.sawBatch(batch);
    if (cursor.hasSkippedTooFar(batch)) {
      cursor.leaveToRecount();
      return false;
    } else if (cursor.circularSample() != null) {
      return cursor.takeSampled(batch, decodesAllOf(cursor), nowMs) && !partials.mustBeSent();
    } else if (waitsAtClose(cursor, batch, nowMs)) {
      cursor.closeBefore(batch, nowMs);
      return false;
    }
    return takeInParts(cursor, batch, nowMs);
  }

  /** A batch that fills a partial goes on in the next. */
  private boolean takeInParts(PartitionCursor cursor, EventBatch batch, long nowMs) {
    for (int parts = 1; ; parts++) {
      long from = cursor.position();
      EventBatch part = BatchSlice.of(batch, from, cursor.stopsAtOffset());
      boolean taken = cursor.take(part, decodesAllOf(cursor), nowMs);
      if (cursor.position() >= cursor.growth.visibleEnd()) {
        cursor.timeShare.pace.forget();
      }
      if (!partials.mustBeSent()) {
        return taken;
      }
      sendUnheld(nowMs);
      if (taken || cursor.position() == from || cursor.isDone() || parts == MOST_PARTS_AT_ONCE) {
        return taken;
      }
    }
  }

  /**
   * Whether a batch of the next window should only close this one, and be fetched again later. The
   * start of a window costs the most to read, so a busy reader first sends the window that has
   * ended.
   */
  private boolean waitsAtClose(PartitionCursor cursor, EventBatch batch, long nowMs) {
    return batch.timestampMs() >= cursor.windowEndMs()
        && (!decodesAll() || shedder.mustBeEarly(cursor))
        && !cursor.timeShare.isPaced()
        && batch.isSound()
        && batch.baseOffset() == cursor.position()
        && nowMs < schedule.cutoffMs(cursor.windowMs());
  }

  /** When a batch was last read. */
  long deliveredMs() {
    return deliveredMs;
  }

  /**
   * Sends the partials of the windows that have closed. It sends the others too if they were only
   * waiting for the open circular samples to end.
   */
  public void sendDue(long nowMs) {
    partials.sendClosed();
    if (isDrained(nowMs) || partials.mustBeSent()) {
      sendUnheld(nowMs);
      sentMs = nowMs;
      drainingSinceMs = NEVER;
      runAwaitingDrain();
    }
  }

  /**
   * Whether the wait for the open circular samples to end is over. That wait lasts up to two
   * rounds, or five for a sample that has barely begun.
   */
  private boolean isDrained(long nowMs) {
    if (drainingSinceMs == NEVER) {
      return false;
    }
    long rounds = (nowMs - drainingSinceMs) / schedule.roundMs();
    return rounds >= 5
        || cursors.stream()
            .map(PartitionCursor::circularSample)
            .noneMatch(
                circularSample ->
                    circularSample != null
                        && (rounds < 2
                            ? circularSample.read() > 0
                            : circularSample.isBarelyBegun()));
  }

  /**
   * Runs an action once the open circular samples have ended, since cutting one short would leave
   * its range thinly sampled.
   */
  void whenDrained(Runnable action) {
    awaitingDrain.add(action);
    drainingSinceMs = Math.min(drainingSinceMs, tickedMs);
  }

  void runAwaitingDrain() {
    while (!awaitingDrain.isEmpty()) {
      awaitingDrain.remove(0).run();
    }
  }

  /** Sends all that has been read. */
  void sendAll() {
    partials.sendAll();
  }

  /** The same, but for what it {@link #holdsBack}. */
  void sendUnheld(long nowMs) {
    if (nowMs < holdsContestedUntilMs) {
      partials.sendUncontested();
    } else {
      partials.sendAll();
    }
  }

  void tick(long nowMs) {
    if (maySkip && !ready.isEmpty() && scanners.gainsByShedding()) {
      shedder.chooseDecoding(ready, eventsPerSecond() / 1e3, nowMs);
    }
    if (tickedMs == 0) {
      tickedMs = sentMs = nowMs;
    }
    for (PartitionCursor cursor : cursors) {
      long sendByMs = schedule.sendByMs(cursor.windowMs()) + shedder.graceMs();
      if (tickedMs < sendByMs && sendByMs <= nowMs && !cursor.isDone()) {
        partials.sendBefore(cursor.windowEndMs());
        break;
      }
    }
    if (drainingSinceMs == NEVER && isCheckpointDue(nowMs)) {
      drainingSinceMs = nowMs;
      remindIfStuck(ready, nowMs);
    }
    tickedMs = nowMs;
    sendDue(nowMs);
  }

  /**
   * Whether to send partials before their window has closed. Periods are aligned to the clock, so
   * that reader threads send together and share requests. It also sends when a partition's leader
   * falls silent, because that broker may come back without some of what was read. Only a partial
   * could then show a later recount how far the window had reached.
   */
  private boolean isCheckpointDue(long nowMs) {
    boolean isPeriodOver = nowMs / periodMs != tickedMs / periodMs;
    boolean isOld =
        Math.abs(nowMs - sentMs) >= Math.max(periodMs, LONGEST_PERIOD_MS) - Reader.TICK_MS;
    long windowMs = ready.stream().mapToLong(PartitionCursor::windowMs).min().orElse(0);
    boolean isAboutToSend =
        isClosing(nowMs) && nowMs < schedule.sendByMs(windowMs) + shedder.graceMs();
    return (isPeriodOver
            && !isAboutToSend
            && !isSaveOverdue()
            && (isOld
                || (shedder.clusterHasRoom()
                    && shedder.hasSkippedSince(sentMs)) // To be read again.
                || wantsNewReservoirs()
                || partials.isAnyWorthSending()
                || isTooMuchToRescue(schedule.endMs(windowMs) - nowMs, nowMs)))
        || (nowMs - sentMs > schedule.roundMs() && partials.isAnyFull())
        || wouldDelayClose(schedule.endMs(windowMs), nowMs)
        || ready.stream()
            .anyMatch(
                c ->
                    c.hasUnreportedOffsets()
                        && !c.isInScan()
                        && isSilent(c, nowMs - Reader.TICK_MS));
  }

  /**
   * Whether an optional partial would only queue behind an earlier one. Partials repeat their
   * groups, so a slow Kafka then gets fewer bytes.
   */
  boolean isSaveOverdue() {
    return saves.unsavedMs() > OVERDUE_SAVE_MS;
  }

  /**
   * Whether it is time to send a large partial, so that mergers add it before the window ends. A
   * reader that is barely keeping up does not, since the extra partial could make it skip. Nor does
   * a second help if it would only queue behind the first.
   */
  private boolean wouldDelayClose(long endMs, long nowMs) {
    boolean isSecond = tickedMs >= endMs - LAST_PARTIAL_MS;
    long leadMs = isSecond ? VERY_LAST_PARTIAL_MS : LAST_PARTIAL_MS;
    if (tickedMs >= endMs - leadMs
        || nowMs < endMs - leadMs
        || isClosing(nowMs)
        || isSaveOverdue()
        || nowMs - sentMs <= leadMs / 2
        || partials.unsentStrata() < STRATA_THAT_DELAY_A_CLOSE) {
      return false;
    }
    double lagMs = shedder.meanLagMs(ready, nowMs);
    return isSecond
        ? saves.unsavedMs() == 0 && !isSkipping(nowMs) && lagMs <= (double) schedule.roundMs()
        : isSkipping(nowMs) || lagMs <= (double) schedule.readerLagMs();
  }

  /**
   * Whether two readers like this one could not finish its window in time, if it died just before
   * its next chance to send. That is their task when one zone of three is lost. A reader that is
   * three quarters busy then sends 7, 5, 3, 2 and 1 s before a close, and a calm one no more than
   * before. See {@code journal/decisions/losing-a-zone-at-peak.md}.
   */
  private boolean isTooMuchToRescue(long toCloseMs, long nowMs) {
    double speed = shedder.bestSpeed(nowMs);
    double busyShare = Math.min(MOST_BUSY_SHARE, eventsPerSecond() / 1e3 / speed);
    double workMs = (double) partials.unsentEvents(0) / speed + busyShare * (double) toCloseMs;
    double spareMs =
        (1 - busyShare) * (double) Math.max(0, toCloseMs - periodMs)
            + (double) new HelpSchedule(schedule).rescueAfterCloseMs();
    return shedder.clusterHasRoom() && workMs > RESCUERS * SURE_SHARE * spareMs;
  }

  /** Whether reservoirs should be resized, which can be done only by beginning a new partial. */
  private boolean wantsNewReservoirs() {
    return !decodesAll()
        && scanners.throughput.gainsBySampling()
        && (scanners.sizedWithoutPlan || partials.wantsHeadStart());
  }

  private boolean isClosing(long nowMs) {
    return ready.stream().anyMatch(cursor -> cursor.windowEndMs() <= nowMs + Reader.TICK_MS);
  }

  /**
   * Tells mergers to keep waiting while a reader that never sheds is held up by an open
   * transaction.
   */
  private void remindIfStuck(Collection<PartitionCursor> waiting, long nowMs) {
    for (PartitionCursor cursor : waiting) {
      boolean isStuck = cursor.isLocated() && cursor.backlog() == 0 && !isSilent(cursor, nowMs);
      if (!maySkip && isStuck && nowMs >= schedule.sendByMs(cursor.windowMs())) {
        cursor.remind();
      }
    }
  }
}
