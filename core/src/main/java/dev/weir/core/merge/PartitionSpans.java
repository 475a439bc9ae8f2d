package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import java.util.ArrayList;
import java.util.List;

/**
 * Some spans of one partition and window. Nearly every span follows all that came before it, and
 * their extremes then show without a search that it clashes with none.
 */
final class PartitionSpans {

  final List<OffsetSpan> all = new ArrayList<>();

  private final boolean comparesEdges;
  private long first = Long.MAX_VALUE;
  private long last = -1;
  private boolean isOpened;
  private long earliestEnd = Long.MAX_VALUE;
  private long covered;

  /**
   * Has none yet.
   *
   * @param comparesEdges whether spans that disagree about the window's start or end clash too
   */
  PartitionSpans(boolean comparesEdges) {
    this.comparesEdges = comparesEdges;
  }

  void add(OffsetSpan span) {
    all.add(span);
    first = Math.min(first, span.from());
    last = Math.max(last, span.to());
    isOpened |= span.opens();
    earliestEnd = span.closes() ? Math.min(earliestEnd, span.to()) : earliestEnd;
    covered += span.length();
  }

  /** The same spans but for one of them. */
  PartitionSpans without(OffsetSpan span) {
    List<OffsetSpan> others = new ArrayList<>(all);
    others.remove(span);
    PartitionSpans rest = new PartitionSpans(comparesEdges);
    others.forEach(rest::add);
    return rest;
  }

  boolean anyClashesWith(OffsetSpan span) {
    if (span.from() >= last) {
      return comparesEdges && (span.to() > earliestEnd || (span.opens() && first < span.from()));
    }
    for (int i = all.size() - 1; i >= 0; i--) {
      if (clash(all.get(i), span)) {
        return true;
      }
    }
    return false;
  }

  boolean clash(OffsetSpan one, OffsetSpan other) {
    return Math.max(one.from(), other.from()) < Math.min(one.to(), other.to())
        || (comparesEdges && (excludes(one, other) || excludes(other, one)));
  }

  private static boolean excludes(OffsetSpan edge, OffsetSpan other) {
    return (edge.opens() && other.from() < edge.from())
        || (edge.closes() && other.to() > edge.to());
  }

  /** The lowest offset in any, or {@code Long.MAX_VALUE} if there is none. */
  long first() {
    return first;
  }

  PartitionWindowOffsets extent() {
    return new PartitionWindowOffsets(
        isOpened ? first : PartitionWindowOffsets.UNKNOWN_START,
        Math.max(0, last),
        earliestEnd != Long.MAX_VALUE);
  }

  /** Whether they reach from the window's start to its end, given that none overlap. */
  boolean isWhole() {
    return extent().isBounded() && covered == last - first;
  }
}
