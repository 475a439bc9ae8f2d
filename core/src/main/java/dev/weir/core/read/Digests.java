package dev.weir.core.read;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Rounds;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides, offset by offset, between a digest, the log, and waiting a moment for a digest. Only
 * live cursors that are sampling use digests: an exact answer needs every event whole.
 *
 * <p>A digest is never believed about windows. Its offsets are taken only once the log has shown
 * that they are visible and inside the cursor's window. It is the log that says where the window
 * ends, and the block that opens a window is always read from it.
 */
public final class Digests {

  /** Of a round: over half, so that a digest which misses one fetch is awaited until the next. */
  private static final double WAIT_SHARE = 0.7;

  private static final class Tapped {
    final Shelf shelf = new Shelf();

    boolean moreWaits;
    long trustedFromMs;
    long missedOffset = -1;
  }

  private final Rounds rounds;
  private final long waitMs;
  private final Map<Integer, Tapped> partitions = new HashMap<>();
  private long roomBytes = 32 << 20;
  private long heldBytes;
  private long heardMs;

  Digests(Rounds rounds) {
    this.rounds = rounds;
    waitMs = (long) (WAIT_SHARE * (double) rounds.lengthMs());
  }

  public Rounds rounds() {
    return rounds;
  }

  /** Sets how much memory digests may take. */
  public void room(long bytes) {
    roomBytes = bytes;
  }

  /**
   * Whether to fetch more for a partition. Each has a share, or one that is stuck at a gap would
   * crowd out the rest. Half of the room is left for those that are on their way.
   */
  public boolean hasRoom(int partition) {
    Tapped tapped = partitions.get(partition);
    return tapped == null || tapped.shelf.bytes() < roomBytes / 2 / partitions.size();
  }

  /**
   * Takes the word of whoever fetches digests.
   *
   * @param untilMs every digest published before this has been shelved, or never will be
   * @param behind the partitions excepted, because some of theirs are still in the topic
   */
  public void heard(long untilMs, Set<Integer> behind) {
    heardMs = untilMs;
    partitions.forEach((partition, tapped) -> tapped.moreWaits = behind.contains(partition));
  }

  /** Whether no tap has been heard from. */
  public boolean isEmpty() {
    return partitions.isEmpty();
  }

  void add(Digest digest, long nowMs) {
    if (heldBytes + digest.bytes() <= roomBytes) {
      heldBytes += digest.bytes();
      partitions.computeIfAbsent(digest.partition(), p -> new Tapped()).shelf.add(digest, nowMs);
    }
  }

  void release(int partition) {
    Tapped tapped = partitions.remove(partition);
    heldBytes -= tapped == null ? 0 : tapped.shelf.bytes();
  }

  void pass(Cursor cursor, long nowMs) {
    Tapped tapped = partitions.get(cursor.partition());
    if (tapped != null) {
      tapped.shelf.pass(cursor, nowMs, heardMs, waitMs);
      clear(tapped, cursor, nowMs);
    }
  }

  private void clear(Tapped tapped, Cursor cursor, long nowMs) {
    heldBytes -= tapped.shelf.bytes();
    tapped.shelf.clear(cursor, nowMs);
    heldBytes += tapped.shelf.bytes();
  }

  /** Ignores what was acknowledged before now, since a new leader may have lost some of it. */
  public void distrust(int partition, long nowMs) {
    Tapped tapped = partitions.get(partition);
    if (tapped != null) {
      tapped.trustedFromMs = nowMs;
    }
  }

  /** Whether a cursor should hold its fetches back for digests. */
  boolean areExpected(Cursor cursor) {
    return cursor.isLocated() && !cursor.scanner().isInRange() && areComing(cursor.partition());
  }

  boolean areComing(int partition) {
    Tapped tapped = partitions.get(partition);
    return tapped != null && (tapped.moreWaits || tapped.shelf.isWorthWaitingFor());
  }

  /** Whether a cursor that expects digests, and has taken all that it can, must fetch. */
  public boolean needsLog(Cursor cursor, long nowMs) {
    Tapped tapped = partitions.get(cursor.partition());
    boolean unheard = nowMs - cursor.heardMs() > 2 * rounds.lengthMs();
    return unheard || cursor.isAtStart() || !mayWait(tapped, cursor);
  }

  private boolean mayWait(Tapped tapped, Cursor cursor) {
    boolean unfetched = tapped.moreWaits && hasRoom(cursor.partition());
    boolean unpublished =
        !tapped.shelf.isOverdue(cursor.position())
            && heardMs < cursor.windowEndMs() + waitMs
            && tapped.shelf.isWorthWaitingFor();
    return cursor.position() != tapped.missedOffset && (unfetched || unpublished);
  }

  /** Whether a cursor that expects digests is at an offset for which the log has vouched. */
  boolean canAdvance(Cursor cursor) {
    return cursor.position() < cursor.vouchedUntil() || cursor.knowsWindowEnd();
  }

  /**
   * Moves such a cursor on without the log's blocks, and through the close. Fetching just to see a
   * later stamp would bring all that has come since, so a late close would get later still.
   */
  void advance(Cursor cursor, Budget budget, long nowMs) {
    Tapped tapped = partitions.get(cursor.partition());
    advance(tapped, cursor, cursor.vouchedUntil(), budget, nowMs);
    if (cursor.knowsWindowEnd()) {
      cursor.provenEnd(cursor.vouchedUntil(), cursor.windowEndMs());
    }
    clear(tapped, cursor, nowMs);
  }

  /**
   * Takes what digests have of a block that was fetched, which spares opening it.
   *
   * @return false if the rest of the block, and all after it, should wait for a digest
   */
  boolean forestall(Cursor cursor, Block block, Budget budget, long nowMs) {
    Tapped tapped = partitions.get(cursor.partition());
    boolean inside = !cursor.isAtStart() && block.timestampMs() < cursor.windowEndMs();
    if (tapped == null
        || !inside
        || block.events() == 0
        || !block.isSound()
        || cursor.scanner().isInRange()) {
      return true;
    }
    advance(tapped, cursor, block.nextOffset(), budget, nowMs);
    if (tapped.moreWaits) {
      clear(tapped, cursor, nowMs); // A shelf that is full of spent digests proves no gap.
    }
    return cursor.position() == block.nextOffset() || !mayWait(tapped, cursor);
  }

  /**
   * Taps decode the events that a reader would draw if it had seen the whole window. One that has
   * shed ranges has lower thresholds, so it would draw events that digests only outline, fetch
   * them, and have to shed more. So it lowers its effort by more than any plan's boost, in steps.
   */
  private static double effort(Cursor cursor, Budget budget) {
    double share = cursor.readShare();
    return share == 1
        ? budget.effort()
        : Math.min(budget.effort(), Math.scalb(1.0, Math.getExponent(share) - 5));
  }

  private static void advance(Tapped tapped, Cursor cursor, long until, Budget budget, long nowMs) {
    long fromMs = Math.max(tapped.trustedFromMs, cursor.windowMs());
    while (cursor.position() < until && cursor.position() != tapped.missedOffset) {
      Digest.Run run = tapped.shelf.covering(cursor.position());
      if (run == null) {
        return;
      }
      boolean plausible = run.timestampMs() >= fromMs && run.timestampMs() < cursor.windowEndMs();
      if (plausible) {
        cursor.take(run, until, effort(cursor, budget), nowMs);
      }
      if (cursor.position() < Math.min(until, run.to())) {
        tapped.missedOffset = cursor.position();
      }
    }
  }
}
