package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a merger holds of a window that is not yet published. */
final class PendingWindow {

  private final List<Partial> partials = new ArrayList<>();
  private final Set<Long> ids = new HashSet<>();
  private final Map<Integer, Edges> edges = new HashMap<>();
  private Cover cover;

  /** The number of partitions for which {@link #finished} was worked out; negative if stale. */
  private int finishedFor = -1;

  private boolean finished;

  long firstOffset = Long.MAX_VALUE;
  long dueSinceMs = Long.MAX_VALUE;
  long bytes;

  /** When its edges were first asked for; 0 if they never were. */
  long askedMs;

  Merger.Draft draft;

  /** Says whether it keeps the partial. A finished window takes only news of a loss. */
  boolean add(Partial partial, long offset, int partitions) {
    boolean needless =
        finishedFor == partitions && finished && partial.spans().stream().noneMatch(Span::lossy);
    if (needless || !ids.add(partial.header().id())) {
      return false;
    }
    partials.add(partial);
    firstOffset = Math.min(firstOffset, offset);
    bytes += partial.bytes();
    cover = null;
    finishedFor = -1;
    draft = null;
    return true;
  }

  void hear(Map<Integer, Edges> found) {
    found.forEach(
        (partition, told) -> {
          if (!told.equals(edges.put(partition, told))) {
            draft = null;
          }
        });
  }

  List<Partial> partials() {
    return partials;
  }

  Cover cover() {
    if (cover == null) {
      cover = Cover.of(partials);
    }
    return cover;
  }

  boolean isFinished(int partitions) {
    if (finishedFor != partitions) {
      finishedFor = partitions;
      finished = cover().isFinished(partitions);
    }
    return finished;
  }

  /**
   * All that is known of a partition. What its leader said is used only if it agrees with what the
   * readers saw, since a record with a false stamp can mislead a search by time.
   *
   * @param before the extent of the window before, whose end is this one's start
   */
  Decision.Used used(int partition, Extent before) {
    Extent read = cover().extent(partition);
    Edges told = edges.get(partition);
    boolean lossy = cover().isLossy(partition);
    if (told == null || lossy || cover().isWhole(partition)) {
      return new Decision.Used(partition, lossy, read, false);
    }
    long from = read.hasStart() ? read.from() : before.closed() ? before.to() : told.from();
    boolean agrees =
        from != Extent.UNKNOWN_START
            && from <= Math.min(told.to(), cover().firstOffset(partition))
            && (read.closed() ? read.to() == told.to() : read.to() <= told.to());
    if (!agrees) {
      return new Decision.Used(partition, false, read, false);
    }
    boolean isSafe = told.isStable() && told.logStart() <= from;
    return new Decision.Used(partition, false, new Extent(from, told.to(), true), isSafe);
  }
}
