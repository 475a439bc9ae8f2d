package dev.weir.core.read;

import dev.weir.core.digest.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One partition's digests that wait to be used, and what is known of whether more will come. */
final class Shelf {

  /** A digest of offsets that the log has still not shown after this is of some that never were. */
  private static final long UNFOUNDED_MS = 3000;

  private static final double HALF_LIFE_MS = 2000;

  /** If digests cover less of a partition than this, waiting for them costs more than it saves. */
  private static final double WORTHWHILE_COVER = 0.25;

  private record Held(Digest digest, long sinceMs) {}

  private final TreeMap<Long, Digest.Run> runs = new TreeMap<>();
  private final List<Held> held = new ArrayList<>();
  private long bytes;

  // Fading counts of the events in digests and of those in the log.
  private double digested;
  private double logged;
  private long fadedMs;
  private long visibleEnd = -1;

  // The log's end at the last mark, and at the one before.
  private long markedMs;
  private long markedEnd;
  private long overdueEnd;

  void add(Digest digest, long nowMs) {
    held.add(new Held(digest, nowMs));
    digest.runs().forEach(run -> runs.put(run.from(), run));
    bytes += digest.bytes();
    digested += digest.events();
  }

  /** Some run that holds an offset, or null. */
  Digest.Run covering(long offset) {
    Map.Entry<Long, Digest.Run> entry = runs.floorEntry(offset);
    return entry != null && offset < entry.getValue().to() ? entry.getValue() : null;
  }

  /** Drops what the cursor has left behind. However far behind it is, the rest is kept for it. */
  void clear(Cursor cursor, long nowMs) {
    held.removeIf(one -> isSpent(one, cursor, nowMs) && drop(one.digest()));
  }

  private boolean isSpent(Held one, Cursor cursor, long nowMs) {
    List<Digest.Run> its = one.digest().runs();
    Digest.Run last = its.get(its.size() - 1);
    boolean unfounded = last.to() > visibleEnd && Math.abs(nowMs - one.sinceMs()) > UNFOUNDED_MS;
    return last.to() <= cursor.position() || last.timestampMs() < cursor.windowMs() || unfounded;
  }

  private boolean drop(Digest digest) {
    digest.runs().forEach(run -> runs.remove(run.from(), run));
    bytes -= digest.bytes();
    return true;
  }

  /**
   * Lets time pass.
   *
   * @param heardMs every digest that was published before this has been shelved
   * @param waitMs an offset becomes overdue between one and two of these after it is seen. Steps so
   *     long keep down what is fetched only to be found too young to read.
   */
  void pass(Cursor cursor, long nowMs, long heardMs, long waitMs) {
    long end = cursor.position() + cursor.backlog();
    if (nowMs != fadedMs && cursor.isLocated()) {
      double kept = Math.pow(0.5, (double) Math.abs(nowMs - fadedMs) / HALF_LIFE_MS);
      digested *= fadedMs == 0 ? 1 : kept;
      logged = logged * kept + (double) (visibleEnd < 0 ? 0 : Math.max(0, end - visibleEnd));
      visibleEnd = end;
      fadedMs = nowMs;
    }
    if (heardMs - markedMs >= waitMs || markedMs > nowMs) {
      overdueEnd = markedEnd;
      markedEnd = end;
      markedMs = cursor.heardMs();
    }
  }

  /** Whether a digest of an offset would have come by now. */
  boolean isOverdue(long offset) {
    return offset < overdueEnd;
  }

  boolean isWorthWaitingFor() {
    return digested > 1 + WORTHWHILE_COVER * logged;
  }

  long bytes() {
    return bytes;
  }
}
