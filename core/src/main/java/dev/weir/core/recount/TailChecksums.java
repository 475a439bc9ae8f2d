package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The checksums of batches that were once the last in their partitions. Each partition's are in
 * order, and the older they are the further apart. Immutable.
 */
public record TailChecksums(String topicId, Map<Integer, List<Tail>> byPartition) {

  public static final TailChecksums NONE = new TailChecksums("", Map.of());

  /** These share a partition with {@link InputEnds}, whose versions count up from 1. */
  private static final int VERSION = 101;

  private static final int MOST_EACH = 20;

  /** At this time the log ended at this offset, with a batch that has this checksum. */
  public record Tail(int leaderEpoch, long end, long checksum, long seenMs) {}

  public List<Tail> of(int partition) {
    return byPartition.getOrDefault(partition, List.of());
  }

  public Optional<Tail> newest(int partition) {
    return of(partition).stream().reduce((older, newer) -> newer);
  }

  /** With a tail that replaces all that reach as far. */
  TailChecksums plus(int partition, Tail tail) {
    List<Tail> tails = new ArrayList<>(of(partition));
    tails.removeIf(older -> older.end() >= tail.end());
    tails.add(tail);
    for (int i = tails.size() - 2; i > 0; i--) {
      long afterMs = tails.get(i + 1).seenMs();
      if (afterMs - tails.get(i - 1).seenMs() < tail.seenMs() - afterMs) {
        tails.remove(i);
      }
    }
    return with(partition, tails.subList(Math.max(0, tails.size() - MOST_EACH), tails.size()));
  }

  TailChecksums with(int partition, List<Tail> tails) {
    Map<Integer, List<Tail>> all = new TreeMap<>(byPartition);
    all.put(partition, List.copyOf(tails));
    return new TailChecksums(topicId, all);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).text(topicId).number(byPartition.size());
    byPartition.forEach(
        (partition, tails) ->
            out.number(partition)
                .list(
                    tails,
                    (tail, to) ->
                        to.number(tail.leaderEpoch)
                            .number(tail.end)
                            .number(tail.checksum)
                            .number(tail.seenMs)));
    return out.seal();
  }

  public static Optional<TailChecksums> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static TailChecksums read(WireReader in) {
    String topicId = in.text();
    Map<Integer, List<Tail>> all = new TreeMap<>();
    for (int partitions = in.count(); partitions > 0; partitions--) {
      List<Tail> tails = new ArrayList<>();
      all.put(in.integer(), tails);
      for (int left = in.count(); left > 0; left--) {
        tails.add(new Tail(in.integer(), in.number(), in.number(), in.number()));
      }
    }
    return new TailChecksums(topicId, all);
  }
}
