package dev.weir.engine.table;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Where partitions have lost records, among the turns in which a {@link Sweep} meets those that are
 * left. A lost record may be later than any that is met before the next one of its partition.
 */
final class LostStretches {

  private record Stretch(long endOffset, long endTurn) {}

  private final Map<Integer, Stretch> lastByPartition = new HashMap<>();

  void add(int partition, long endOffset) {
    lastByPartition.merge(
        partition,
        new Stretch(endOffset, Long.MAX_VALUE),
        (known, added) -> known.endOffset >= added.endOffset ? known : added);
  }

  boolean isEmpty() {
    return lastByPartition.isEmpty();
  }

  void meet(int partition, long offset, long turn) {
    Stretch last = lastByPartition.get(partition);
    if (last != null && offset >= last.endOffset && turn < last.endTurn) {
      lastByPartition.put(partition, new Stretch(last.endOffset, turn));
    }
  }

  /** The other partitions that may have lost a later record than that of some turn. */
  IntStream after(int partition, long turn) {
    return lastByPartition.entrySet().stream()
        .filter(each -> each.getKey() != partition && each.getValue().endTurn > turn)
        .mapToInt(Map.Entry::getKey);
  }
}
