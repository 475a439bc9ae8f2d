package dev.weir.tools.verify.truth;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.kafka.JsonRecords;
import dev.weir.tools.generate.AckedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Where windows by arrival lie, worked out afresh from the cuts topic. For each partition and
 * boundary the first record holds, and offsets never fall unless the log was truncated.
 */
public final class RecordedCuts {
  /** An end offset that was read any longer after its boundary does not show what had arrived. */
  private static final long NEAR_MS = 500;

  /** The offset at every boundary since the partition's cut before. */
  private record Position(long offset, boolean wasReadNearBoundary, long offsetsInDoubt) {}

  /** One partition's cuts, by boundary; and for each offset in them, its latest boundary. */
  private record Cuts(NavigableMap<Long, Position> byTime, NavigableMap<Long, Long> byOffset) {
    Cuts() {
      this(new TreeMap<>(), new TreeMap<>());
    }

    void put(long boundaryMs, Position position) {
      byOffset.tailMap(position.offset(), true).clear();
      byOffset.put(position.offset(), boundaryMs);
      byTime.put(boundaryMs, position);
    }
  }

  private final Map<Integer, Cuts> partitions = new HashMap<>();
  private String topicId;
  private long lastMs = -1;
  private long intactFromMs = -1;

  /** Takes the next record of the cuts topic. */
  public void add(byte[] record) {
    JsonNode cut = JsonRecords.parse(record, JsonNode.class).orElse(null);
    if (cut == null || cut.path("version").asInt() != 1) {
      return;
    }
    long boundaryMs = cut.path("boundary").asLong();
    if (!cut.path("topic_id").asText().equals(topicId)) {
      if (boundaryMs <= lastMs) {
        return;
      }
      topicId = cut.path("topic_id").asText();
      partitions.clear();
      intactFromMs = boundaryMs;
    }
    for (int added = partitions.size(); added < cut.path("partition_count").asInt(); added++) {
      partitions.put(added, new Cuts());
      if (lastMs >= 0) {
        partitions.get(added).put(lastMs, new Position(0, true, 0));
      }
    }
    lastMs = Math.max(lastMs, boundaryMs);
    for (int i = 0; i < cut.path("partitions").size(); i++) {
      add(cut, cut.path("partitions").get(i).asInt(), cut.path("offsets").path(i).asLong());
    }
  }

  private void add(JsonNode cut, int partition, long offset) {
    long boundaryMs = cut.path("boundary").asLong();
    Cuts cuts = partitions.get(partition);
    var last = cuts == null ? null : cuts.byTime().lastEntry();
    if (cuts == null || (last != null && boundaryMs <= last.getKey())) {
      return;
    }
    boolean truncated = cut.path("truncated").valueStream().anyMatch(p -> p.asInt() == partition);
    if (truncated || (last != null && cut.path("after").asLong() > last.getKey())) {
      intactFromMs = Math.max(intactFromMs, boundaryMs);
    }
    long delayMs = cut.path("taken_at").asLong() - boundaryMs;
    boolean isNear = !cut.path("by_timestamps").asBoolean() && delayMs >= 0 && delayMs <= NEAR_MS;
    long least = last == null || truncated ? 0 : last.getValue().offset();
    JsonNode doubt = cut.path("doubt").path(Integer.toString(partition));
    long inDoubt = doubt.path("before").asLong() + doubt.path("after").asLong();
    cuts.put(boundaryMs, new Position(Math.max(least, offset), isNear, inDoubt));
  }

  /** Windows before this have lost their input or their cuts. */
  public long intactFromMs() {
    return intactFromMs;
  }

  /** The first offset of the window that starts at a boundary, unless that is not cut yet. */
  public OptionalLong offsetAt(int partition, long boundaryMs) {
    var found = cutsOf(partition).byTime().ceilingEntry(boundaryMs);
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.getValue().offset());
  }

  /** The start of the window that holds an offset, or 0 if it came before the first cut. */
  public long windowOf(int partition, long offset) {
    var found = cutsOf(partition).byOffset().floorEntry(offset);
    return found == null ? 0 : found.getValue();
  }

  /** Whether some partition's cut at a boundary is not an end offset that was read near it. */
  public boolean isApproximate(long boundaryMs) {
    return partitions.values().stream()
        .map(cuts -> cuts.byTime().ceilingEntry(boundaryMs))
        .anyMatch(found -> found != null && !found.getValue().wasReadNearBoundary());
  }

  /** How many offsets may lie on the wrong side of a boundary's cuts. */
  public long offsetsInDoubt(long boundaryMs) {
    return partitions.values().stream()
        .map(cuts -> cuts.byTime().ceilingEntry(boundaryMs))
        .mapToLong(found -> found == null ? 0 : found.getValue().offsetsInDoubt())
        .sum();
  }

  /** The parts of an acknowledged range, each stamped with its window, and with no checksum. */
  public List<AckedRange> placed(AckedRange range) {
    List<AckedRange> parts = new ArrayList<>();
    int partition = range.partition();
    for (long from = range.start(), to; from < range.end(); from = to) {
      Long next = cutsOf(partition).byOffset().higherKey(from);
      to = next == null ? range.end() : Math.min(next, range.end());
      parts.add(new AckedRange(partition, from, to, 0, windowOf(partition, from), range.heardMs()));
    }
    return parts;
  }

  /** A partition that was added after the last cut was empty then. */
  private Cuts cutsOf(int partition) {
    Cuts cuts = partitions.get(partition);
    if (cuts == null) {
      cuts = new Cuts();
      cuts.put(Math.max(0, lastMs), new Position(0, true, 0));
    }
    return cuts;
  }
}
