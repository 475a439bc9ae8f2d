package dev.weir.core.read;

import dev.weir.core.job.RescueSchedule;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Makes sure that what a cursor cannot read by the cutoff is at least counted. It reports the
 * window's first and last offsets as empty spans. A merger then finds a gap of known length between
 * those and what was read, and every bound stays finite.
 *
 * <p>The usual cause is an open transaction, behind which Kafka shows a committed reader nothing.
 * Most of what lies there is settled all the same, and is {@linkplain #readPast read}, so that only
 * the transaction's own events are missing.
 */
public final class Gaps {

  /** Each span costs a record for every shard. What lies beyond so many is left missing. */
  private static final int MOST_SPANS = 50;

  /** Mergers wait for a late window as long as they hear of it this often. */
  private static final long REMINDER_MS = 5000;

  private record Counted(long windowMs, long atMs) {}

  private final RescueSchedule times;
  private final boolean waitsForAll;
  private final BiFunction<Integer, Checkpoint, Cursor> newCursor;
  private final BiFunction<Cursor, Long, Budget> budgets;
  private final Map<Cursor, Counted> counted = new WeakHashMap<>();

  Gaps(
      RescueSchedule times,
      boolean waitsForAll,
      BiFunction<Integer, Checkpoint, Cursor> newCursor,
      BiFunction<Cursor, Long, Budget> budgets) {
    this.times = times;
    this.waitsForAll = waitsForAll;
    this.newCursor = newCursor;
    this.budgets = budgets;
  }

  /**
   * The cursors whose windows' edges should be looked up now. A rescue is counted as soon as it
   * starts, since a node that is too slow to finish one would also be too slow to count it then.
   */
  List<Cursor> toCount(Collection<Cursor> own, List<Cursor> rescuing, long nowMs) {
    Stream<Cursor> slow = own.stream().filter(c -> nowMs >= times.slowFromMs(c.windowMs()));
    return Stream.concat(slow, rescuing.stream()).filter(c -> isDue(c, nowMs)).toList();
  }

  private boolean isDue(Cursor cursor, long nowMs) {
    long windowMs = cursor.windowMs();
    if (!cursor.trustsLog()) {
      return false;
    }
    Counted last = counted.get(cursor);
    boolean isNew = last == null || last.windowMs() != windowMs;
    return waitsForAll
        ? isStuck(cursor) && (isNew || nowMs - last.atMs() > REMINDER_MS)
        : isNew && nowMs < times.schedule().cutoffMs(windowMs);
  }

  private static boolean isStuck(Cursor cursor) {
    return cursor.backlog() == 0;
  }

  /** Whether the window's first offset must be looked up too, since no partial says where it is. */
  public static boolean lacksStart(Cursor cursor) {
    return cursor.isAtStart();
  }

  /**
   * Reports the edges of a cursor's window.
   *
   * @param start the window's first offset, if the cursor {@link #lacksStart}
   * @param end the first offset after the window
   * @return where to {@link #readPast} from, if the cursor is held up and that can be afforded
   */
  public Optional<Long> count(Cursor cursor, Optional<Long> start, long end, long nowMs) {
    counted.put(cursor, new Counted(cursor.windowMs(), nowMs));
    long from = Math.max(cursor.position(), start.orElse(0L));
    if (from > end || !cursor.trustsLog()) {
      return Optional.empty();
    }
    if (isStuck(cursor) || cursor.holdsWindowStart()) {
      cursor.flush(); // Otherwise its time is better spent on finishing.
    }
    Cursor scout = newCursor.apply(cursor.partition(), at(cursor, end, false));
    scout.provenEnd(end, cursor.windowEndMs());
    if (start.isPresent()) {
      scout.moveTo(at(cursor, start.get(), true));
      scout.report();
    }
    boolean affordable = !waitsForAll && budgets.apply(cursor, nowMs).blockKeep() == 1;
    return Optional.of(from).filter(offset -> offset < end && isStuck(cursor) && affordable);
  }

  /**
   * Reads blocks that lie behind an open transaction, and leaves gaps between them. If the
   * transaction ends in time, the cursor's own partial covers more, and is used instead.
   *
   * @param settled the window's blocks that are in no transaction, or in one that has committed
   */
  public void readPast(Cursor cursor, List<? extends Block> settled, long nowMs) {
    Budget budget = new Budget(1, budgets.apply(cursor, nowMs).effort());
    Cursor scout = newCursor.apply(cursor.partition(), Checkpoint.startOf(cursor.windowMs()));
    int spans = 0;
    for (Block block : settled) {
      if (block.baseOffset() != scout.position()) {
        if (++spans > MOST_SPANS) {
          break;
        }
        scout.flush();
        scout.moveTo(at(cursor, block.baseOffset(), false));
      }
      scout.take(block, budget, nowMs);
    }
    scout.flush();
  }

  private static Checkpoint at(Cursor cursor, long offset, boolean opens) {
    return new Checkpoint(cursor.windowMs(), offset, opens, cursor.windowMs());
  }
}
