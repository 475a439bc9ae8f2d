package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.OffsetSpan.Doubt;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Partials of one window, no two of which share an offset or disagree about where the window begins
 * or ends.
 */
final class DisjointPartials {

  private static final PartitionSpans NONE = new PartitionSpans(true);

  private static final Comparator<OffsetSpan> IN_ORDER =
      Comparator.comparingLong(OffsetSpan::from)
          .thenComparing(span -> !span.opens())
          .thenComparingLong(OffsetSpan::to);

  private final Set<Integer> lossy;
  private final Set<Partial> partials = new LinkedHashSet<>();
  private final Map<Integer, PartitionSpans> spans = new HashMap<>();

  private long offsets;
  private long skipped;
  private long edges;
  private boolean hasDoubts;

  /**
   * In a partition that lost input, the window's start and end are not compared. Only overlapping
   * offsets conflict.
   */
  DisjointPartials(Set<Integer> lossy) {
    this.lossy = lossy;
  }

  /** Adds a partial if it fits, and says whether it did. */
  boolean add(Partial partial) {
    for (OffsetSpan span : partial.spans()) {
      if (of(span.partition()).anyClashesWith(span)) {
        return false;
      }
    }
    partials.add(partial);
    skipped += partial.counts().unopened().events();
    for (OffsetSpan span : partial.spans()) {
      spans
          .computeIfAbsent(span.partition(), p -> new PartitionSpans(!lossy.contains(p)))
          .add(span);
      offsets += span.length();
      hasDoubts |= span.doubt() != Doubt.NONE;
      edges += edgesOf(span);
    }
    return true;
  }

  /** Takes a partial out, if it has it. */
  void remove(Partial partial) {
    if (!partials.remove(partial)) {
      return;
    }
    skipped -= partial.counts().unopened().events();
    for (OffsetSpan span : partial.spans()) {
      spans.put(span.partition(), of(span.partition()).without(span));
      offsets -= span.length();
      edges -= edgesOf(span);
    }
  }

  private static int edgesOf(OffsetSpan span) {
    return (span.opens() ? 1 : 0) + (span.closes() ? 1 : 0);
  }

  boolean has(Partial partial) {
    return partials.contains(partial);
  }

  private PartitionSpans of(int partition) {
    return spans.getOrDefault(partition, NONE);
  }

  private List<OffsetSpan> spansOf(int partition) {
    return of(partition).all;
  }

  long offsets() {
    return offsets;
  }

  long offsetsRead() {
    return offsets - skipped;
  }

  long edges() {
    return edges;
  }

  PartitionWindowOffsets extent(int partition) {
    return of(partition).extent();
  }

  /** The lowest offset of a partition in any span, or {@code Long.MAX_VALUE} if there is none. */
  long firstOffset(int partition) {
    return of(partition).first();
  }

  /** Whether all that says where a partition's window begins is that the log begins there. */
  boolean followsDeleted(int partition) {
    if (!hasDoubts) {
      return false;
    }
    List<OffsetSpan> opening = spansOf(partition).stream().filter(OffsetSpan::opens).toList();
    return !opening.isEmpty()
        && opening.stream().allMatch(span -> span.doubt() == Doubt.FOLLOWS_DELETED);
  }

  /** Whether a stamp from the future closed a partition's window. */
  boolean wasClosedEarly(int partition) {
    return hasDoubts
        && spansOf(partition).stream().anyMatch(span -> span.doubt() == Doubt.CLOSED_EARLY);
  }

  /**
   * What its spans leave out of a partition's window, with or without offsets that could not be
   * decoded.
   */
  List<Gap> gaps(long windowMs, int partition, boolean withUnreadable) {
    List<Gap> gaps = new ArrayList<>();
    Gap rest = Gap.fromStart(windowMs, partition, Gap.END);
    long reached = Gap.START;
    for (OffsetSpan span : spansOf(partition).stream().sorted(IN_ORDER).toList()) {
      if (span.from() > reached && !span.opens() && (withUnreadable || !span.followsUnreadable())) {
        gaps.add(rest.before(span.from()));
      }
      if (span.closes()) {
        return gaps;
      }
      reached = Math.max(reached, span.to());
      // Until a batch of the window has been seen, whoever reads on must look for its start.
      if (span.to() == reached && (span.length() > 0 || !span.opens())) {
        rest = new Gap(windowMs, partition, reached, false, Gap.END, span.mark(), false);
      }
    }
    gaps.add(rest);
    return gaps;
  }

  boolean isWhole(int partition) {
    return of(partition).isWhole();
  }
}
