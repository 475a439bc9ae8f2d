package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** How far each partition of the input was seen to reach. Immutable. */
public record InputEnds(String topicId, Map<Integer, End> byPartition) {

  public static final InputEnds NONE = new InputEnds("", Map.of());

  private static final int VERSION = 1;

  /** The leader of this epoch had acknowledged all before this offset by this time. */
  public record End(int leaderEpoch, long offset, long seenMs) {

    private End orLater(End other) {
      boolean isLater =
          other.leaderEpoch == leaderEpoch
              ? other.offset > offset
              : other.leaderEpoch > leaderEpoch;
      return isLater ? other : this;
    }
  }

  /** With the ends that are later. Those of another topic replace all. */
  public InputEnds plus(InputEnds newer) {
    Map<Integer, End> ends = new TreeMap<>(newer.topicId.equals(topicId) ? byPartition : Map.of());
    newer.byPartition.forEach((partition, end) -> ends.merge(partition, end, End::orLater));
    return new InputEnds(newer.topicId, ends);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).text(topicId);
    return out.list(
            List.copyOf(byPartition.entrySet()),
            (entry, to) -> {
              End end = entry.getValue();
              to.number(entry.getKey())
                  .number(end.leaderEpoch)
                  .number(end.offset)
                  .number(end.seenMs);
            })
        .seal();
  }

  public static Optional<InputEnds> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static InputEnds read(WireReader in) {
    String topicId = in.text();
    Map<Integer, End> ends = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      ends.put(in.integer(), new End(in.integer(), in.number(), in.number()));
    }
    return new InputEnds(topicId, ends);
  }
}
