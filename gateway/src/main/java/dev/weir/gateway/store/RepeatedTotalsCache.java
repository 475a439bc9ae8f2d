package dev.weir.gateway.store;

import dev.weir.core.job.RecordLimits;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.TotalsAccumulator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the early part of long totals for one value of the first group field, where too few
 * windows are exact for {@link MergedRuns} to help. A pacing bot asks for the same total after
 * every window, and hundreds ask in the same instant, but only the end of the range has changed.
 * The part that is remembered ends an hour or two ago, since most recounts are of windows later
 * than that. It is used only while none of its periods has changed.
 *
 * <p>Thread safe.
 */
final class RepeatedTotalsCache {

  private static final int MOST_KEYS = 1024;
  private static final int MOST_GROUPS = 32;
  private static final long HOUR_MS = 3_600_000;

  private record Key(
      String query, RecordLimits limits, GroupFilter filter, List<Integer> by, long fromMs) {}

  /** The sums are only ever copied. */
  private record Early(long toMs, long edition, TotalsAccumulator sums) {}

  private final Map<Key, Early> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * The time up to which a range's total is cached, or the range's start if none of it is worth
   * caching.
   */
  static long cutMs(long fromMs, long toMs, GroupFilter filter) {
    if (filter.restrictedPositions() != 1 || filter.allowedAt(0).map(Set::size).orElse(0) != 1) {
      return fromMs;
    }
    // A cut moves once an hour, and not at the same time for every filter.
    long offsetMs = Math.floorMod(filter.hashCode(), 4) * QuarterHourSums.LENGTH_MS;
    return Math.max(fromMs, (toMs - offsetMs) / HOUR_MS * HOUR_MS + offsetMs - HOUR_MS);
  }

  /** Some empty totals with the span of this range added, or a copy of such. */
  TotalsAccumulator running(
      String query, long fromMs, long toMs, RangeContributions span, TotalsAccumulator empty) {
    Key key = new Key(query, empty.limits(), empty.filter(), empty.by(), fromMs);
    Early early = get(key);
    if (early == null
        || early.toMs != toMs
        || early.edition != span.edition()
        || !early.sums.counts().equals(span.counts())) {
      empty.add(span);
      early = new Early(toMs, span.edition(), empty);
      if (early.sums.groups() > MOST_GROUPS) {
        return early.sums;
      }
      put(key, early);
    }
    return early.sums.copy();
  }

  private synchronized Early get(Key key) {
    return leastRecentFirst.get(key);
  }

  private synchronized void put(Key key, Early early) {
    leastRecentFirst.put(key, early);
    if (leastRecentFirst.size() > MOST_KEYS) {
      leastRecentFirst.remove(leastRecentFirst.keySet().iterator().next());
    }
  }
}
