package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.RescueSchedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a reader reads for others: the rest of a window in a silent reader's partitions, and ranges
 * that a lagging one has lent. They are two {@link CursorGroup}s only because a partial is used
 * whole or not at all. A silent reader may yet report the same offsets, and a lender never does.
 */
final class HelpingCursors {

  /** A range, as far as it was last said to have got, and the cursor that reads it. */
  private record Borrowing(LentRange range, PartitionCursor cursor) {

    /** What of it is in no partial that has been sent. */
    LentRange unsent() {
      Checkpoint sent = cursor.reported();
      boolean isPassed = sent.offset() >= range.to();
      if (cursor.isSpent() || (isPassed && !range.closes())) {
        return range.from(range.to(), sent.lastEpoch());
      }
      return isPassed ? range : range.orFurther(range.from(sent.offset(), sent.lastEpoch()));
    }

    /** Whether its cursor, which has yet to hear from the log, can go straight on to a range. */
    boolean leadsTo(LentRange next) {
      return !range.closes()
          && !next.closes()
          && next.offsets() > 0
          && next.partition() == range.partition()
          && next.from().equals(range.from(range.to(), range.from().lastEpoch()).from())
          && cursor.stopsAtOffset() == range.to()
          && cursor.heardMs() == 0
          && !cursor.isDone();
    }
  }

  /** Longer than a range takes over a connection that is merely slower than the reader. */
  private static final long STARVED_AFTER_MS = 1200;

  final CursorGroup rescue;
  final CursorGroup borrowed;

  private final DeadlineSchedule schedule;
  private final RescueSchedule times;
  private final boolean keepsOrder;

  private final Map<LentRange.Id, Borrowing> ranges = new LinkedHashMap<>();

  private final StarvationWatch starvation = new StarvationWatch(STARVED_AFTER_MS);
  private long settledBeforeMs;
  private long beganMs;

  HelpingCursors(
      RescueSchedule times, boolean keepsOrder, CursorGroup rescue, CursorGroup borrowed) {
    this.times = times;
    this.keepsOrder = keepsOrder;
    this.rescue = rescue;
    this.borrowed = borrowed;
    schedule = times.schedule();
    rescue.sendsBeforeClose = false;
    borrowed.shedder().mayDecodeAll(false); // The lender does not.
  }

  /** See {@link Reader#rescue}. */
  void rescue(Map<Integer, Checkpoint> tasks, Set<Integer> unfinished, long nowMs) {
    rescue.withdraw(cursor -> !unfinished.contains(cursor.partition()));
    tasks.forEach(
        (partition, from) -> {
          long endMs = schedule.endMs(from.windowMs());
          boolean hasIt =
              rescue.cursors().stream()
                  .anyMatch(c -> c.partition() == partition && c.stopsAtMs() == endMs);
          if (!hasIt && !isOver(from.windowMs(), nowMs)) {
            add(rescue, partition, from, nowMs);
          }
        });
  }

  /** See {@link Reader#borrow}. */
  void borrow(List<LentRange> all, long nowMs) {
    Set<LentRange.Id> wanted = all.stream().map(LentRange::id).collect(Collectors.toSet());
    giveBack(range -> !wanted.contains(range.id()), nowMs);
    for (LentRange range : all) {
      if (!ranges.containsKey(range.id()) && range.windowMs() >= settledBeforeMs) {
        ranges.put(range.id(), new Borrowing(range, cursorFor(range, nowMs)));
      }
    }
  }

  /** Adjoining ranges share a cursor, since each cursor takes three round trips at the least. */
  private PartitionCursor cursorFor(LentRange range, long nowMs) {
    PartitionCursor cursor =
        ranges.values().stream()
            .filter(earlier -> earlier.leadsTo(range) && borrowed.owns(earlier.cursor()))
            .map(Borrowing::cursor)
            .findFirst()
            .orElseGet(() -> add(borrowed, range.partition(), range.from(), nowMs));
    cursor.stopAtOffset(range.closes() ? Long.MAX_VALUE : range.to());
    return cursor;
  }

  private PartitionCursor add(CursorGroup group, int partition, Checkpoint from, long nowMs) {
    var cursor = new PartitionCursor(partition, schedule.windowLengthMs(), from);
    cursor.stopAt(schedule.endMs(from.windowMs()));
    group.add(cursor);
    beganMs = nowMs;
    return cursor;
  }

  /** An unfinished range takes its cursor with it, and any that shared the cursor get another. */
  private void giveBack(Predicate<LentRange> goes, long nowMs) {
    if (ranges.values().stream().noneMatch(each -> goes.test(each.range()))) {
      return;
    }
    Set<PartitionCursor> spoiled = new HashSet<>();
    for (Borrowing each : ranges.values()) {
      if (goes.test(each.range()) && each.unsent().offsets() > 0) {
        spoiled.add(each.cursor());
      }
    }
    ranges.values().removeIf(each -> goes.test(each.range()));
    for (var entry : ranges.entrySet()) {
      Borrowing each = entry.getValue();
      if (spoiled.contains(each.cursor()) && each.unsent().offsets() > 0) {
        entry.setValue(new Borrowing(each.range(), cursorFor(each.unsent(), nowMs)));
      }
    }
    var needed = ranges.values().stream().map(Borrowing::cursor).collect(Collectors.toSet());
    borrowed.withdraw(cursor -> spoiled.contains(cursor) || !needed.contains(cursor));
  }

  /** What is left of each borrowed range of which more has been sent since the last call. */
  List<LentRange> takeProgress() {
    List<LentRange> moved = new ArrayList<>();
    for (var entry : ranges.entrySet()) {
      LentRange unsent = entry.getValue().unsent();
      if (unsent.offsets() < entry.getValue().range().offsets()) {
        entry.setValue(new Borrowing(unsent, entry.getValue().cursor()));
        moved.add(unsent);
      }
    }
    return moved;
  }

  /**
   * Drops what is of no more use. A borrowed range outlasts its window's cutoff, because no late
   * cursor will read it.
   */
  void expire(long newSettledBeforeMs, long nowMs) {
    settledBeforeMs = newSettledBeforeMs;
    rescue.remove(cursor -> isOver(cursor.stopsAtMs() - schedule.windowLengthMs(), nowMs));
    giveBack(range -> range.windowMs() < settledBeforeMs, nowMs);
  }

  private boolean isOver(long windowMs, long nowMs) {
    return windowMs < settledBeforeMs || (!keepsOrder && nowMs >= schedule.cutoffMs(windowMs));
  }

  private Stream<PartitionCursor> unfinished() {
    return Stream.concat(rescue.cursors().stream(), borrowed.cursors().stream())
        .filter(cursor -> !cursor.isDone());
  }

  void watchForStarving(double busyShare, long elapsedMs) {
    starvation.tick(!borrowed.ready().isEmpty(), busyShare, elapsedMs);
  }

  boolean isStarved() {
    return starvation.isStarved();
  }

  boolean isIdle() {
    return rescue.cursors().isEmpty() && ranges.isEmpty();
  }

  /** The oldest window that it is helping with in time, or {@code Long.MAX_VALUE}. */
  long windowMs(long nowMs) {
    return isIdle()
        ? Long.MAX_VALUE
        : unfinished()
            .mapToLong(PartitionCursor::windowMs)
            .filter(windowMs -> !isOver(windowMs, nowMs))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /**
   * Chooses the ready cursors, of which there are none while the reader's own work goes first. But
   * once the cluster has no room no spare time will come, and borrowed ranges do not wait for it.
   *
   * @param isClosing whether the reader has yet to finish a window that is due. Ranges that have
   *     missed their cutoff then wait, or one missed close would lead to the next.
   */
  void choose(boolean isOwnFirst, boolean isClosing, long nowMs) {
    beganMs = isOwnFirst ? nowMs : beganMs;
    boolean waits = isOwnFirst && borrowed.shedder().clusterHasRoom();
    rescue.choose(cursor -> !isOwnFirst, schedule.roundMs() / 4.0, nowMs);
    borrowed.choose(
        cursor -> !waits && !(isClosing && isOver(cursor.windowMs(), nowMs)),
        schedule.roundMs() / 4.0,
        nowMs);
  }

  /** A range that waits for the reader's own work will go no faster than the best of that. */
  void expectPaceOf(CursorGroup own) {
    if (borrowed.ready().isEmpty()) {
      own.ready().stream()
          .map(cursor -> cursor.timeShare.pace)
          .min(Comparator.comparingLong(TurnPace::turnMs))
          .ifPresent(pace -> borrowed.cursors().forEach(c -> c.timeShare.pace.follow(pace)));
    }
  }

  /** Whether it has been free to read for two rounds, and has got nothing. */
  boolean isStuck(long nowMs) {
    long deliveredMs = Math.max(rescue.deliveredMs(), borrowed.deliveredMs());
    return nowMs - Math.max(beganMs, deliveredMs) > 2 * schedule.roundMs();
  }

  /** About how many offsets it has yet to pass. */
  double left() {
    return unfinished().mapToDouble(PartitionCursor::leftOfWindow).sum();
  }

  /** The speed at which it must read to be done in time. */
  double neededPerMs(long nowMs) {
    return unfinished()
        .mapToDouble(
            c -> c.leftOfWindow() / Math.max(times.roundMs(), times.dueMs(c.windowMs()) - nowMs))
        .sum();
  }
}
