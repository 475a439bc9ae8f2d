package dev.weir.gateway.store;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.gateway.totals.TotalsRules;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;

/**
 * Knows which windows' results lack {@link Stragglers}. Only the next window says so, and that may
 * be of another version of the job, so all queries share one instance. Guarded by the {@link
 * ResultStore}.
 */
final class ShortWindows {

  /** For a window's start, how many stragglers were found before it. */
  private final NavigableMap<Long, Long> foundBefore = new TreeMap<>();

  /**
   * For the position of a composed window that says only that one of its panes follows stragglers,
   * the times at which those panes may start. A notice of the very boundary takes its place.
   */
  private final NavigableMap<Long, Panes> suspectedBefore = new TreeMap<>();

  /** The boundaries before which a window was read by the wrong schema. */
  private final NavigableSet<Long> misreadBefore = new TreeSet<>();

  private record Panes(long fromMs, long toMs) {}

  /** Takes what the window that starts at a time says, and returns whether that was news. */
  boolean note(long startMs, long offsets) {
    boolean isNews = offsets > foundBefore.getOrDefault(startMs, 0L);
    if (isNews) {
      foundBefore.put(startMs, offsets);
    }
    return isNews;
  }

  /** The same for a notice. */
  boolean note(StragglerNotice notice) {
    boolean isNews = notice.isMisread() && misreadBefore.add(notice.boundaryMs());
    return note(notice.boundaryMs(), notice.offsets()) || isNews;
  }

  /** Whether a window that is {@linkplain #in short} may also have too much. */
  boolean isMisread(TotalsRules rules, long positionMs) {
    long closedByMs = positionMs + rules.schedule().slideMs() + rules.schedule().latenessMs();
    return !misreadBefore
        .subSet(positionMs - earlinessMs(rules), false, closedByMs, true)
        .isEmpty();
  }

  private static long earlinessMs(TotalsRules rules) {
    return rules
        .query()
        .composition()
        .flatMap(ComposedQuery::eventTime)
        .map(EventTime::earlinessMs)
        .orElse(0L);
  }

  /** As {@link #note(long, long)}, for a window of any query. */
  boolean note(TotalsRules rules, long positionMs, long offsets) {
    Optional<ComposedQuery> composition = rules.query().composition();
    if (composition.isEmpty() || offsets == 0) {
      return note(positionMs, offsets);
    }
    long endMs = positionMs + rules.schedule().slideMs();
    long fromMs = rules.paneOf(composition.get().openMs(endMs));
    var panes = new Panes(fromMs, composition.get().closeMs(endMs));
    return suspectedBefore.putIfAbsent(positionMs, panes) == null;
  }

  boolean isEmpty() {
    return foundBefore.isEmpty() && suspectedBefore.isEmpty();
  }

  void clear() {
    foundBefore.clear();
    misreadBefore.clear();
    suspectedBefore.clear();
  }

  /**
   * The positions of a query's windows in a range whose best rows lack stragglers. In event time
   * that is any window which was taking events, and it must have those of all its panes.
   *
   * @param included gives the stragglers that a window has, by its position
   */
  NavigableSet<Long> in(TotalsRules rules, long fromMs, long toMs, LongUnaryOperator included) {
    if (toMs <= fromMs) { // As in a version that has not begun.
      return new TreeSet<>();
    }
    ResultSchedule schedule = rules.schedule();
    long earlinessMs = earlinessMs(rules);
    long openAfterMs = fromMs - earlinessMs;
    long closedByMs = toMs + schedule.latenessMs();
    NavigableMap<Long, Long> owed = new TreeMap<>();
    BiConsumer<Long, Long> owe =
        (boundaryMs, offsets) -> {
          long firstMs = schedule.roundUp(boundaryMs - schedule.latenessMs()) - schedule.slideMs();
          for (long ms = Math.max(fromMs, firstMs);
              ms < Math.min(toMs, boundaryMs + earlinessMs);
              ms += schedule.slideMs()) {
            owed.merge(ms, offsets, Long::sum);
          }
        };
    foundBefore.subMap(openAfterMs, false, closedByMs, true).forEach(owe);
    suspectedBefore
        .subMap(openAfterMs, false, closedByMs, true)
        .forEach(
            (positionMs, panes) -> {
              if (foundBefore.subMap(panes.fromMs(), panes.toMs()).isEmpty()) {
                owe.accept(positionMs, 1L);
              }
            });
    owed.entrySet().removeIf(window -> included.applyAsLong(window.getKey()) >= window.getValue());
    return owed.navigableKeySet();
  }
}
