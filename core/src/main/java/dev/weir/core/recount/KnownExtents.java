package dev.weir.core.recount;

import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Extent;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What the results of a run of windows say about its input. The log alone cannot show that it has
 * lost its tail, but it can be held to the offsets that readers saw at the time.
 */
public final class KnownExtents {

  private final long firstWindowMs;
  private final long lastWindowMs;
  private final NavigableMap<Integer, Extent> byPartition = new TreeMap<>();
  private OptionalLong lossyWindowMs = OptionalLong.empty();

  public KnownExtents(long firstWindowMs, long lastWindowMs) {
    this.firstWindowMs = firstWindowMs;
    this.lastWindowMs = lastWindowMs;
  }

  /** Takes a merger's decision, and says whether it is about one of these windows. */
  public boolean add(Decision decision) {
    long windowMs = decision.windowMs();
    if (windowMs < firstWindowMs || windowMs > lastWindowMs) {
      return false;
    }
    for (Decision.Used used : decision.used()) {
      Extent own = used.extent();
      long from = windowMs == firstWindowMs ? own.from() : Extent.UNKNOWN_START;
      Extent ofRun = new Extent(from, own.to(), own.closed() && windowMs == lastWindowMs);
      byPartition.merge(used.partition(), ofRun, Extent::with);
      if (used.lossy()) {
        lossyWindowMs = OptionalLong.of(windowMs);
      }
    }
    return true;
  }

  public Extent of(int partition) {
    return byPartition.getOrDefault(partition, Extent.UNKNOWN);
  }

  /** How many partitions the input had; 0 if no decision was found. */
  public int partitions() {
    return byPartition.isEmpty() ? 0 : byPartition.lastKey() + 1;
  }

  /** A window in which a reader found that input was gone for good. */
  public OptionalLong lossyWindowMs() {
    return lossyWindowMs;
  }
}
