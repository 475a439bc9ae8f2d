package dev.weir.core.sample;

import dev.weir.core.slice.LogMark;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;

/**
 * The offsets [from, to) of one partition that a partial accounts for, by reading or by skipping
 * them. They are all in the partial's window.
 *
 * @param opens whether {@code from} is the window's first offset
 * @param closes whether {@code to} is proven to be the window's end
 * @param lossy whether an unknown number of the window's events were gone before they were read
 * @param mark the log in which {@code to} was reached, for whoever must read on from there
 * @param followsUnreadable whether the offsets just before it could not be decoded, so that it is
 *     no use to ask another reader for them
 * @param isContested whether another partial may have the same offsets, and be used instead
 */
public record OffsetSpan(
    int partition,
    long from,
    long to,
    boolean opens,
    boolean closes,
    boolean lossy,
    Doubt doubt,
    LogMark mark,
    boolean followsUnreadable,
    boolean isContested) {

  /**
   * Why a window may not be as a span says, though nothing shows that the log has lost input. Each
   * is written as its place here, in the place of the flag for a loss. Older mergers read it as
   * one.
   */
  public enum Doubt {
    NONE,
    /** It opens at the log's start, and the deleted records before that may be in the window. */
    FOLLOWS_DELETED,
    /** It was closed by a stamp from the future, so events may still come in its time. */
    CLOSED_EARLY,
    /** Earlier spans ran past the window's recorded end, and must not be used. */
    WITHDRAWN
  }

  private static final List<Doubt> DOUBTS = List.of(Doubt.values());
  private static final int LOSSY = 1;

  // Bits beside the code of a loss or a doubt.
  private static final int HAS_MARK = 8;
  private static final int FOLLOWS_UNREADABLE = 16;
  private static final int CONTESTED = 32;

  /** One that nobody will read on from. */
  public OffsetSpan(
      int partition,
      long from,
      long to,
      boolean opens,
      boolean closes,
      boolean lossy,
      Doubt doubt) {
    this(partition, from, to, opens, closes, lossy, doubt, LogMark.UNKNOWN, false, false);
  }

  /** One that is in no doubt. */
  public OffsetSpan(
      int partition, long from, long to, boolean opens, boolean closes, boolean lossy) {
    this(partition, from, to, opens, closes, lossy, Doubt.NONE);
  }

  public long length() {
    return to - from;
  }

  /** Whether this span overrides what other spans say of the window, since that cannot be used. */
  public boolean voidsWindow() {
    return doubt == Doubt.WITHDRAWN || (lossy && opens && closes && from == to);
  }

  /** Whether it says that input was lost or is withdrawn, which no other span may say. */
  boolean reportsLoss() {
    return lossy || voidsWindow();
  }

  void write(WireWriter out) {
    out.number(partition).number(from).number(to).flag(opens).flag(closes);
    int code = lossy ? LOSSY : doubt == Doubt.NONE ? 0 : LOSSY + DOUBTS.indexOf(doubt);
    boolean hasMark = !mark.equals(LogMark.UNKNOWN);
    out.number(
        code
            | (hasMark ? HAS_MARK : 0)
            | (followsUnreadable ? FOLLOWS_UNREADABLE : 0)
            | (isContested ? CONTESTED : 0));
    if (hasMark) {
      mark.write(out);
    }
  }

  static OffsetSpan read(WireReader in) {
    int partition = in.integer();
    long from = in.number();
    long to = in.number();
    boolean opens = in.flag();
    boolean closes = in.flag();
    int bits = in.integer();
    int code = bits & ~(HAS_MARK | FOLLOWS_UNREADABLE | CONTESTED);
    Doubt doubt = DOUBTS.get(Math.max(0, code - LOSSY));
    LogMark mark = (bits & HAS_MARK) == 0 ? LogMark.UNKNOWN : LogMark.read(in);
    boolean followsUnreadable = (bits & FOLLOWS_UNREADABLE) != 0;
    return new OffsetSpan(
        partition,
        from,
        to,
        opens,
        closes,
        code == LOSSY,
        doubt,
        mark,
        followsUnreadable,
        (bits & CONTESTED) != 0);
  }
}
