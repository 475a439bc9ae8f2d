package dev.weir.core.merge;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SampledRange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * What became of a window's offsets in each partition. An offset is <i>covered</i> if a partial
 * read or skipped it, and missing otherwise. A missing offset is <i>unread</i> if it has been
 * counted and is known to be safe in the log.
 */
final class OffsetCoverage {

  // By partition.
  private final long[] covered;
  private final long[] skipped;
  private final long[] gaps;
  private final long[] unread;

  private final long allCovered;
  private final long allRead;
  private final long allGaps;
  private final long allUnread;
  private final double mostSkippedShare;

  /** The partitions in which even the number of missing offsets is unknown. */
  private final BitSet uncounted = new BitSet();

  /**
   * By partition, the offsets after ends that are not confirmed, any of which may be in the window.
   */
  private final long[] beyondEnds;

  /**
   * Counts each partition's offsets.
   *
   * @param learns whether any offset may count as unread, and so add to estimates
   */
  OffsetCoverage(List<Partial> partials, List<MergeDecision.Used> used, boolean learns) {
    int partitions = used.stream().mapToInt(MergeDecision.Used::partition).max().orElse(-1) + 1;
    for (Partial partial : partials) {
      partitions = Math.max(partitions, partial.header().partitions());
    }
    covered = new long[partitions];
    skipped = new long[partitions];
    gaps = new long[partitions];
    unread = new long[partitions];
    beyondEnds = new long[partitions];
    long[] first = addUp(partials);
    for (MergeDecision.Used each : used) {
      int p = each.partition();
      PartitionWindowOffsets extent = each.extent();
      long from = extent.hasStart() ? extent.from() : first[p];
      // After a loss, a partition's spans may belong to two different logs, so the distance between
      // them is meaningless.
      gaps[p] =
          each.lossy() || from > extent.to() ? 0 : Math.max(0, extent.to() - from - covered[p]);
      unread[p] = learns && each.isSafe() ? gaps[p] : 0;
      beyondEnds[p] = Math.max(0, each.mayReach() - extent.to());
      uncounted.set(p, each.lossy() || !(extent.isBounded() || each.mayReach() > 0));
    }
    allCovered = Arrays.stream(covered).sum();
    allRead = allCovered - Arrays.stream(skipped).sum();
    allGaps = Arrays.stream(gaps).sum();
    allUnread = Arrays.stream(unread).sum();
    mostSkippedShare =
        IntStream.range(0, partitions)
            .mapToDouble(p -> skipped[p] / (double) Math.max(1, covered[p]))
            .max()
            .orElse(0);
  }

  /** Gives each partition's first offset in any span. */
  private long[] addUp(List<Partial> partials) {
    long[] first = new long[covered.length];
    Arrays.fill(first, Long.MAX_VALUE);
    for (Partial partial : partials) {
      for (OffsetSpan span : partial.spans()) {
        int p = span.partition();
        covered[p] += span.length();
        first[p] = Math.min(first[p], span.from());
      }
      for (SampledRange range : partial.ranges()) {
        skipped[range.partition()] += range.skipped();
      }
    }
    return first;
  }

  int partitions() {
    return covered.length;
  }

  long covered(int partition) {
    return covered[partition];
  }

  long covered() {
    return allCovered;
  }

  long read(int partition) {
    return covered[partition] - skipped[partition];
  }

  long read() {
    return allRead;
  }

  /** How many covered offsets each one that was read stands for, in all partitions but one. */
  double oneReadStandsForOutside(int partition) {
    return (double) (allCovered - covered[partition]) / Math.max(1, allRead - read(partition));
  }

  /** The highest share of any one partition that was skipped. Strays may all have gone there. */
  double mostSkippedShare() {
    return mostSkippedShare;
  }

  /** A partition's skipped offsets for each that was read, on average over those skipped. */
  double oddsOfSkipping() {
    double weighted = 0;
    for (int p = 0; p < skipped.length; p++) {
      weighted += (double) skipped[p] * (double) skipped[p] / (double) Math.max(1, read(p));
    }
    return weighted / (double) (allCovered - allRead);
  }

  long unread(int partition) {
    return unread[partition];
  }

  long unread() {
    return allUnread;
  }

  /** The offsets that are known to be in the window and are not covered. */
  long gaps() {
    return allGaps;
  }

  /** Empty if even their number is unknown. */
  OptionalLong missing() {
    return uncounted.isEmpty()
        ? OptionalLong.of(allGaps + Arrays.stream(beyondEnds).sum())
        : OptionalLong.empty();
  }

  /** What it knows of a partition. The events that partials counted are not in that. */
  InputCounts countsOf(int p) {
    OptionalLong missing =
        uncounted.get(p) ? OptionalLong.empty() : OptionalLong.of(gaps[p] + beyondEnds[p]);
    return new InputCounts(gaps[p], 0, SkippedEvents.NONE, missing, unread[p], covered[p], 0);
  }

  /** The offsets that each partition is known to have. */
  long[] offsets() {
    long[] offsets = new long[covered.length];
    Arrays.setAll(offsets, p -> covered[p] + gaps[p]);
    return offsets;
  }
}
