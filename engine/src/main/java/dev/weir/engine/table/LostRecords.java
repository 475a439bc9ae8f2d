package dev.weir.engine.table;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The gaps that a copier has met on its way to a topic's end, where records were removed before
 * anyone copied them. Compaction removes a record only for a later one of the same key and
 * partition. So a key's row is unknown from the first gap after one of its records until its next.
 *
 * <p>A gap lies between the timestamps of the records around it. One thread owns an instance.
 */
final class LostRecords {

  private static final class Partition {
    /** The keys met since the first gap, and how many gaps came before the last record of each. */
    final GroupDictionary keys = new GroupDictionary();

    int[] gapsBefore = {};
    long[] sinceMs = {};
    int gaps;
    boolean endsInGap;
  }

  private final List<Long> offsetsBefore;
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private long firstMs = Long.MAX_VALUE;
  private long lastMs;
  private long anyJoinKeyUntilMs;

  LostRecords(List<Long> offsetsBefore) {
    this.offsetsBefore = offsetsBefore;
  }

  /** From where another copier would meet all these gaps again. */
  List<Long> offsetsBefore() {
    return offsetsBefore;
  }

  /** Takes a gap, and the timestamp of the record before it, or 0 if that is unknown. */
  void addGap(int partition, long sinceMs) {
    Partition in = partitions.computeIfAbsent(partition, any -> new Partition());
    if (!in.endsInGap) {
      in.endsInGap = true;
      in.sinceMs = FlatArrays.reserve(in.sinceMs, in.gaps + 1);
      in.sinceMs[in.gaps++] = sinceMs;
      firstMs = Math.min(firstMs, sinceMs);
    }
  }

  /** Takes a record, and says since when its key's row was unknown, or {@link Long#MAX_VALUE}. */
  long addRecord(int partition, byte[] key, long stampMs) {
    Partition in = partitions.get(partition);
    if (in == null) {
      return Long.MAX_VALUE;
    }
    if (in.endsInGap) {
      in.endsInGap = false;
      lastMs = Math.max(lastMs, Math.max(stampMs, in.sinceMs[in.gaps - 1]));
      if (stampMs < in.sinceMs[in.gaps - 1]) { // Clocks that disagree cannot date the gap.
        firstMs = in.sinceMs[in.gaps - 1] = 0;
      }
    }
    int number = in.keys.add(key);
    in.gapsBefore = FlatArrays.reserve(in.gapsBefore, in.keys.size());
    int gap = in.gapsBefore[number];
    in.gapsBefore[number] = in.gaps;
    return gap < in.gaps ? in.sinceMs[gap] : Long.MAX_VALUE;
  }

  /** No lost record is older than this. */
  long firstMs() {
    return firstMs;
  }

  /** No lost record is newer than this. */
  long lastMs() {
    return partitions.values().stream().anyMatch(in -> in.endsInGap) ? Long.MAX_VALUE : lastMs;
  }

  /** Notes that until some time, a lost record may have been the row of any event. */
  void allowAnyJoinKeyUntil(long untilMs) {
    anyJoinKeyUntilMs = Math.max(anyJoinKeyUntilMs, untilMs);
  }

  long anyJoinKeyUntilMs() {
    return anyJoinKeyUntilMs;
  }
}
