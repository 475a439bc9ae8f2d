package dev.weir.core.merge;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where the last published window ended in each partition. The next window must begin there. If it
 * does not, events came for a window that was already final, or the log was cut back, and the next
 * result is the only one that can still say so. Immutable.
 *
 * @param byTime for the end of each run of published windows, its last window's extents
 */
public record PublishedEndOffsets(NavigableMap<Long, List<PartitionWindowOffsets>> byTime) {

  static final PublishedEndOffsets NONE = new PublishedEndOffsets(new TreeMap<>());

  /** There is more than one run only while a backlog is worked off, and seldom more than two. */
  private static final int MOST_RUNS = 8;

  /** One of an earlier window's extents, if any are known. A partition added since was empty. */
  static PartitionWindowOffsets extentIn(List<PartitionWindowOffsets> extents, int partition) {
    if (extents.isEmpty()) {
      return PartitionWindowOffsets.UNKNOWN;
    }
    return partition < extents.size()
        ? extents.get(partition)
        : PartitionWindowOffsets.BEFORE_FIRST_OFFSET;
  }

  /** With one more window's extents, and without those that no longer end a run. */
  PublishedEndOffsets plus(
      long windowEndMs, List<PartitionWindowOffsets> extents, Collection<Long> runEndsMs) {
    NavigableMap<Long, List<PartitionWindowOffsets>> next = new TreeMap<>(byTime);
    next.put(windowEndMs, extents);
    next.keySet().retainAll(runEndsMs);
    while (next.size() > MOST_RUNS) {
      next.remove(next.higherKey(next.firstKey()));
    }
    return new PublishedEndOffsets(next);
  }

  void write(WireWriter out) {
    out.number(byTime.size());
    byTime.forEach(
        (timeMs, extents) -> {
          out.number(timeMs).number(extents.size());
          extents.forEach(extent -> extent.write(out));
        });
  }

  static PublishedEndOffsets read(WireReader in) {
    NavigableMap<Long, List<PartitionWindowOffsets>> byTime = new TreeMap<>();
    for (int times = in.count(); times > 0; times--) {
      List<PartitionWindowOffsets> extents = new ArrayList<>();
      byTime.put(in.number(), extents);
      for (int partitions = in.count(); partitions > 0; partitions--) {
        extents.add(PartitionWindowOffsets.read(in));
      }
    }
    return new PublishedEndOffsets(byTime);
  }
}
