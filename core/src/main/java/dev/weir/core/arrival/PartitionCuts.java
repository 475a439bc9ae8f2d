package dev.weir.core.arrival;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.scan.EventBatch;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * One partition's cuts, in order of time and of offset. Boundaries between which nothing arrived
 * share an entry.
 *
 * <p>It is immutable, so any thread may read one. Successive versions share an array, which only
 * the thread that adds cuts writes to, and only beyond what earlier versions can see.
 */
public final class PartitionCuts {
  static final PartitionCuts NONE = new PartitionCuts(new Entry[0], 0, null, Long.MAX_VALUE);

  /**
   * The offset at every boundary later than the previous entry's, up to and including {@code
   * untilMs}.
   *
   * @param followsLoss whether records or cuts were lost since the previous entry
   */
  record Entry(
      long untilMs,
      long offset,
      int leaderEpoch,
      boolean byTimestamps,
      boolean followsLoss,
      CutDoubt doubt) {
    Entry {
      doubt = doubt.equals(CutDoubt.NONE) ? CutDoubt.NONE : doubt; // Nearly all share one object.
    }
  }

  /**
   * The offsets [from, to) that arrived in the window that starts at {@code windowMs}.
   *
   * @param to {@link Long#MAX_VALUE} if the window has not been cut off yet
   * @param leaderEpoch the latest that its records can have. A record with a later epoch has
   *     replaced one that the log lost.
   * @param isLost whether the offsets may be those of several windows, or of none
   */
  record Stretch(long windowMs, long from, long to, int leaderEpoch, boolean isLost) {}

  private final Entry[] earlier;
  private final int earlierCount;
  private final Entry last;

  /** When the first entry was made, or {@link Long#MAX_VALUE} if that is not known. */
  private final long begunMs;

  private PartitionCuts(Entry[] earlier, int earlierCount, Entry last, long begunMs) {
    this.earlier = earlier;
    this.earlierCount = earlierCount;
    this.last = last;
    this.begunMs = begunMs;
  }

  /** Returns these cuts with one more, unless that boundary has been cut already. */
  PartitionCuts plus(WindowBoundaryCut cut, WindowBoundaryCut.End end, boolean mayLackEvents) {
    if (isEmpty()) {
      Entry first =
          new Entry(
              cut.boundaryMs(),
              end.offset(),
              end.leaderEpoch(),
              cut.byTimestamps(),
              false,
              end.doubt());
      return new PartitionCuts(new Entry[0], 0, first, cut.takenAtMs());
    } else if (cut.boundaryMs() <= last.untilMs()) {
      return this;
    }
    // A writer that has not seen the last cut may have read an end that lies before it.
    long offset = end.truncated() ? end.offset() : Math.max(end.offset(), last.offset());
    boolean followsLoss = mayLackEvents || end.truncated() || cut.afterMs() > last.untilMs();
    CutDoubt doubt =
        CutDoubt.of(
            end.offset() - end.doubt().before(), offset, end.offset() + end.doubt().after());
    Entry next =
        new Entry(
            cut.boundaryMs(), offset, end.leaderEpoch(), cut.byTimestamps(), followsLoss, doubt);
    if (offset < last.offset()) {
      return range(0, firstWhere(entry -> entry.offset() > offset)).followedBy(next);
    }
    boolean isSame =
        offset == last.offset()
            && earlierCount > 0
            && doubtWithin(earlierCount).equals(doubt)
            && !followsLoss
            && !last.followsLoss()
            && doubt.equals(last.doubt())
            && cut.byTimestamps() == last.byTimestamps()
            && (!cut.byTimestamps() || end.leaderEpoch() == last.leaderEpoch());
    Entry extended =
        new Entry(cut.boundaryMs(), offset, last.leaderEpoch(), cut.byTimestamps(), false, doubt);
    return isSame ? new PartitionCuts(earlier, earlierCount, extended, begunMs) : followedBy(next);
  }

  static PartitionCuts startingWith(Entry first) {
    return new PartitionCuts(new Entry[0], 0, first, Long.MAX_VALUE);
  }

  private PartitionCuts followedBy(Entry next) {
    if (isEmpty()) {
      return startingWith(next);
    }
    Entry[] room = earlier;
    if (earlierCount == room.length || room[earlierCount] != null) {
      room = Arrays.copyOf(Arrays.copyOf(earlier, earlierCount), 2 * earlierCount + 1);
    }
    room[earlierCount] = last;
    return new PartitionCuts(room, earlierCount + 1, next, begunMs);
  }

  /** Returns these cuts without their oldest quarter if there are more than {@code entries}. */
  PartitionCuts limitedTo(int entries) {
    return size() <= entries ? this : range(size() / 4, size());
  }

  private PartitionCuts range(int from, int to) {
    return from == to
        ? NONE
        : new PartitionCuts(
            Arrays.copyOfRange(earlier, from, to - 1),
            to - 1 - from,
            get(to - 1),
            from == 0 ? begunMs : Long.MAX_VALUE);
  }

  public boolean isEmpty() {
    return last == null;
  }

  /** The latest boundary that has been cut. It must not be empty. */
  public long lastMs() {
    return last.untilMs();
  }

  /** The offset at that boundary, or 0 if there is none. */
  public long lastOffset() {
    return isEmpty() ? 0 : last.offset();
  }

  Entry first() {
    return get(0);
  }

  /** No record before the last cut is of a later epoch. */
  public int lastLeaderEpoch() {
    return isEmpty() ? EventBatch.UNKNOWN_EPOCH : last.leaderEpoch();
  }

  /** Whether a boundary has been cut, though perhaps too long ago to be remembered. */
  public boolean reaches(long boundaryMs) {
    return !isEmpty() && boundaryMs <= last.untilMs();
  }

  /** The first offset of the window that starts at a boundary, if that is known. */
  public OptionalLong offsetAt(long boundaryMs) {
    return reaches(boundaryMs) && boundaryMs >= first().untilMs()
        ? OptionalLong.of(entryAt(boundaryMs).offset())
        : OptionalLong.empty();
  }

  /** How far a boundary's cut may be from where the log then ended. */
  public CutDoubt doubtAt(long boundaryMs) {
    if (offsetAt(boundaryMs).isEmpty()) {
      return CutDoubt.UNKNOWN;
    }
    int index = firstWhere(entry -> entry.untilMs() >= boundaryMs);
    return get(index).untilMs() == boundaryMs ? get(index).doubt() : doubtWithin(index);
  }

  /**
   * The same for the boundaries between an entry and the one before. A node that had not heard of a
   * change to the job may have passed some by, and the end that it read later says little of them.
   */
  private CutDoubt doubtWithin(int index) {
    Entry cut = get(index);
    if (cut.byTimestamps() || cut.followsLoss()) {
      return cut.doubt();
    }
    Entry previous = get(index - 1);
    long since = cut.offset() - previous.offset() + previous.doubt().before();
    return since > cut.doubt().before() ? new CutDoubt(since, cut.doubt().after()) : cut.doubt();
  }

  /** Whether the end was read near a boundary. */
  public boolean wasReadAt(long boundaryMs) {
    return offsetAt(boundaryMs).isPresent() && !entryAt(boundaryMs).byTimestamps();
  }

  /**
   * Whether a boundary was cut by timestamps, with no loss and no change of leader since the log's
   * end was last read at one. All that readers had seen was then still there when it was cut. If no
   * end was ever read, the first cut stands in for one, but only for boundaries that were still to
   * come. Cuts of earlier ones may replace lost ones, which readers had gone by.
   */
  boolean wasMissedWithoutLoss(long boundaryMs) {
    if (offsetAt(boundaryMs).isEmpty() || wasReadAt(boundaryMs)) {
      return false;
    }
    int index = firstWhere(entry -> entry.untilMs() >= boundaryMs);
    int epoch = get(index).leaderEpoch();
    for (int i = index; get(i).byTimestamps(); i--) {
      if (i == 0) {
        return epoch >= 0 && index > 0 && boundaryMs > begunMs;
      } else if (get(i).followsLoss() || get(i - 1).leaderEpoch() != epoch) {
        return false;
      }
    }
    return epoch >= 0;
  }

  private Entry entryAt(long boundaryMs) {
    return get(firstWhere(entry -> entry.untilMs() >= boundaryMs));
  }

  /**
   * Whether a cut is at an offset because the log ended there, and so between two batches. A first
   * cut with no epoch may be one that a load found in a mirror, which makes its own batches.
   */
  boolean logEndedAt(long offset) {
    int first = firstWhere(entry -> entry.offset() >= offset);
    return first < size()
        && get(first).offset() == offset
        && !get(first).byTimestamps()
        && (first > 0 || get(first).leaderEpoch() >= 0);
  }

  /** The window that an offset arrived in. It must not be empty. */
  Stretch stretchOf(long offset) {
    int after = firstWhere(entry -> entry.offset() > offset);
    if (after == size()) {
      return new Stretch(last.untilMs(), last.offset(), Long.MAX_VALUE, Integer.MAX_VALUE, false);
    }
    Entry end = get(after);
    int epoch = end.leaderEpoch() < 0 ? Integer.MAX_VALUE : end.leaderEpoch();
    if (after == 0) {
      return new Stretch(0, 0, end.offset(), epoch, true);
    }
    Entry start = get(after - 1);
    return new Stretch(start.untilMs(), start.offset(), end.offset(), epoch, end.followsLoss());
  }

  /** Whether the last cut found that records, or cuts before it, had been lost. */
  boolean endsInLoss() {
    return !isEmpty() && last.followsLoss();
  }

  /** Whether a loss was found at the end of any window that lies between two boundaries. */
  boolean hasLossIn(long fromMs, long toMs) {
    for (int i = firstWhere(entry -> entry.untilMs() > fromMs); i < size(); i++) {
      if (get(i).followsLoss() || get(i).untilMs() >= toMs) {
        return get(i).followsLoss();
      }
    }
    return false;
  }

  int size() {
    return isEmpty() ? 0 : earlierCount + 1;
  }

  private Entry get(int index) {
    return index == earlierCount ? last : earlier[index];
  }

  /** The index of the first entry that passes a test, which all later entries must pass too. */
  private int firstWhere(Predicate<Entry> test) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
