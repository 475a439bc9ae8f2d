package dev.weir.core.arrival.edge;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Says whether a repeated id is a copy, in one source that has windows by arrival, and whether
 * unsound cuts leave that in doubt. One thread owns an instance, and takes windows in order.
 *
 * <p>The cuts decide what is dropped. They also limit the windows in which a window's events can
 * really have come. A repeated id is beyond doubt if it is surely further than {@code within} from
 * its last use, or else is surely within that and either surely came later or is the same record.
 * The uses of an id between two sure gaps keep at least one event whatever the truth, and never one
 * that surely follows another. So with <i>n</i> uses in doubt, the truth has at most <i>n</i>
 * events that the cuts drop, and lacks at most <i>n</i> that they keep.
 */
public final class CopyJudge {

  /** Ids are kept for at most this much longer than {@code within}. */
  private static final long MOST_ADDED_MS = 24 * 3_600_000;

  private static final int REMEMBERED_BOUNDARIES = 512;

  /** A source's windows. */
  public interface Windows {
    /** Nothing came before this. */
    long firstMs();

    long startOf(long timeMs);

    long endOf(long windowMs);

    /** By partition. Empty for a boundary that is yet to come. */
    List<CutPlace> cutsAt(long boundaryMs);
  }

  /** The first and the last window in which the events that were cut into one may have come. */
  private record Span(long earliestMs, long latestMs) {}

  private final Windows windows;
  private final long withinMs;
  private final Map<Long, List<CutPlace>> cuts =
      new LinkedHashMap<>(REMEMBERED_BOUNDARIES, 1, true);

  /** Of the windows that it has begun, and that lie beside an unsound cut. */
  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  // The last answers of its searches. All the windows of one outage share them.
  private long lastEarliestMs;
  private long lastNeededMs;
  private long lastEndMs;

  // Of the window in hand.
  private long windowMs = -1;
  private long oldestMs;
  private boolean lacksIds;

  public CopyJudge(Windows windows, long withinMs) {
    this.windows = windows;
    this.withinMs = withinMs;
  }

  /** Whether both of a window's cuts are sound. Any other's records must be told apart. */
  public boolean isSound(long startMs) {
    return List.of(cutsAt(startMs), cutsAt(windows.endOf(startMs))).stream()
        .flatMap(List::stream)
        .allMatch(cut -> cut.doubt().equals(CutDoubt.NONE));
  }

  /** The first window whose ids it wants for judging another. */
  public long firstWantedFor(long startMs) {
    return Math.max(firstNeededFor(startMs), reachOf(startMs - MOST_ADDED_MS));
  }

  /**
   * Turns to a window, unless it has it in hand.
   *
   * @param heldFromMs the caller has seen every id from this time on
   * @return the time before which ids may be forgotten
   */
  public long begin(long startMs, long heldFromMs) {
    if (startMs != windowMs) {
      windowMs = startMs;
      oldestMs = firstWantedFor(startMs);
      lacksIds = firstNeededFor(startMs) < Math.max(oldestMs, heldFromMs);
      spans.headMap(oldestMs).clear();
      if (!isSound(startMs)) {
        spans.put(startMs, new Span(earliestIn(startMs), latestIn(startMs)));
      }
    }
    return oldestMs;
  }

  /** Whether an id that seems new may be a copy all the same. */
  public boolean lacksIds() {
    return lacksIds;
  }

  /** As the cuts have it, for an id that was last used in a window. */
  public boolean isCopy(long lastMs) {
    return lastMs >= reachOf(windowMs);
  }

  /**
   * Whether the truth may be otherwise.
   *
   * @param isSameRecord is only looked at if neither window {@link #isSound}
   */
  public boolean isInDoubt(long lastMs, boolean isSameRecord) {
    Span own = spanOf(windowMs);
    Span last = spanOf(lastMs);
    if (last.latestMs < reachOf(own.earliestMs)) {
      return false;
    }
    boolean isNear =
        last.earliestMs >= reachOf(own.latestMs) && own.earliestMs >= reachOf(last.latestMs);
    boolean isInOrder =
        last.latestMs < own.earliestMs
            || !spans.containsKey(lastMs)
            || !spans.containsKey(windowMs);
    return !(isNear && (isInOrder || isSameRecord));
  }

  private Span spanOf(long startMs) {
    return spans.getOrDefault(startMs, new Span(startMs, startMs));
  }

  /** The first window that is at most {@code within} before another. */
  private long reachOf(long startMs) {
    return windows.startOf(Math.max(0, startMs - withinMs));
  }

  private long firstNeededFor(long startMs) {
    long reachMs = reachOf(earliestIn(startMs));
    lastNeededMs =
        lastBoundary(reachMs, lastNeededMs, ms -> everywhere(reachMs, ms, CutPlace::surelyFollows));
    return lastNeededMs;
  }

  private long earliestIn(long startMs) {
    lastEarliestMs =
        lastBoundary(
            startMs, lastEarliestMs, ms -> everywhere(ms, startMs, CutPlace::surelyPrecedes));
    return lastEarliestMs;
  }

  private long latestIn(long startMs) {
    long endMs = windows.endOf(startMs);
    lastEndMs = Math.max(lastEndMs, endMs);
    while (!everywhere(lastEndMs, endMs, CutPlace::surelyFollows)) {
      lastEndMs = windows.endOf(lastEndMs);
    }
    return windows.startOf(lastEndMs - 1);
  }

  /** The last one up to a time that passes a test. An outage may have very many that fail. */
  private long lastBoundary(long mostMs, long guessMs, LongPredicate test) {
    LongPredicate passes = ms -> ms <= windows.firstMs() || test.test(ms);
    if (passes.test(mostMs)) {
      return mostMs;
    }
    long goodMs = Math.max(windows.firstMs(), guessMs);
    if (goodMs < mostMs && passes.test(goodMs) && !passes.test(windows.endOf(goodMs))) {
      return goodMs;
    }
    long badMs = mostMs;
    goodMs = mostMs;
    for (long stepMs = windows.endOf(mostMs) - mostMs; !passes.test(goodMs); stepMs *= 2) {
      badMs = goodMs;
      goodMs = windows.startOf(Math.max(windows.firstMs(), goodMs - stepMs));
    }
    while (windows.endOf(goodMs) < badMs) {
      long middleMs = Math.max(windows.endOf(goodMs), windows.startOf((goodMs + badMs) / 2));
      if (passes.test(middleMs)) {
        goodMs = middleMs;
      } else {
        badMs = middleMs;
      }
    }
    return goodMs;
  }

  private boolean everywhere(long oneMs, long otherMs, BiPredicate<CutPlace, CutPlace> test) {
    List<CutPlace> one = cutsAt(oneMs);
    List<CutPlace> other = cutsAt(otherMs);
    return IntStream.range(0, one.size())
        .allMatch(p -> test.test(one.get(p), p < other.size() ? other.get(p) : CutPlace.NOWHERE));
  }

  private List<CutPlace> cutsAt(long boundaryMs) {
    List<CutPlace> found = cuts.get(boundaryMs);
    if (found == null) {
      found = boundaryMs < windows.firstMs() ? List.of() : windows.cutsAt(boundaryMs);
      if (!found.isEmpty() && found.stream().allMatch(CutPlace::isKnown)) {
        cuts.put(boundaryMs, found);
      }
      if (cuts.size() > REMEMBERED_BOUNDARIES) {
        cuts.remove(cuts.keySet().iterator().next());
      }
    }
    return found;
  }
}
