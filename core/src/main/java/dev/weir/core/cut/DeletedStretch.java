package dev.weir.core.cut;

import java.util.OptionalLong;

/**
 * Says which of a partition's missed boundaries may have come before records that are now deleted.
 * Those are cut one offset before the log's start, where readers and bills will meet the loss.
 *
 * <p>Only the oldest surviving records can date the deleted ones, and they may be late. So they are
 * not believed if they are very few, if they are all that lies before the first missed boundary, or
 * if they would make the window after their own empty.
 */
public final class DeletedStretch {
  private final long logStart;

  /** The boundaries that fall at or before this offset are moved back. Empty until it is known. */
  private OptionalLong reach;

  private boolean mayReachToGap;

  private DeletedStretch(long logStart, OptionalLong reach) {
    this.logStart = logStart;
    this.reach = reach;
    mayReachToGap = reach.isEmpty();
  }

  /** For the boundaries that follow some cuts. */
  public static DeletedStretch after(PartitionCuts cuts, long logStart) {
    // The last cut may have been moved back already, and that must not go on for ever.
    boolean wasMoved =
        !cuts.isEmpty() && cuts.lastOffset() == logStart - 1 && !cuts.wasReadAt(cuts.lastMs());
    return new DeletedStretch(
        logStart,
        wasMoved
            ? OptionalLong.of(logStart + BoundaryOffsetSearch.NEIGHBOURS)
            : OptionalLong.empty());
  }

  /**
   * For a job's first boundary and those after it. Older records are the rule there, so they are
   * believed, unless they are very few and the job starts in the past.
   */
  public static DeletedStretch ofNewJob(long logStart, boolean startsInThePast) {
    long few = startsInThePast ? BoundaryOffsetSearch.NEIGHBOURS : 0;
    return new DeletedStretch(logStart, OptionalLong.of(logStart + few));
  }

  /** The same for a log that begins with markers which were written after the first boundary. */
  public DeletedStretch withMarkersUntil(long offset) {
    return new DeletedStretch(logStart, OptionalLong.of(Math.max(reach.orElse(0), offset)));
  }

  /**
   * The offset at which to cut the next missed boundary.
   *
   * @param at where timestamps put it
   * @param placed the offsets before this are known to lie before it, even if deleted
   * @param isBeforeGap whether timestamps make the window that begins there empty
   */
  public long cut(long at, long placed, boolean isBeforeGap) {
    long few = logStart + BoundaryOffsetSearch.NEIGHBOURS;
    reach = OptionalLong.of(reach.orElse(Math.max(at, few)));
    if (mayReachToGap && at > few) {
      mayReachToGap = false;
      reach = isBeforeGap ? OptionalLong.of(at) : reach;
    }
    return at <= reach.getAsLong() && placed < logStart ? logStart - 1 : at;
  }
}
