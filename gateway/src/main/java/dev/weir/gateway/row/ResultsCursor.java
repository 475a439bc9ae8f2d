package dev.weir.gateway.row;

import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * A place in the results topic: an offset in each shard's partition. It stands for the set of
 * windows whose results all lie at or before it, and that set is the same on every gateway, in
 * whatever order each happened to read the partitions. It may be shorter than the topic, whose
 * shards can be raised, and is then at the start of the rest. Immutable.
 */
public final class ResultsCursor {

  private final long[] offsets;

  public ResultsCursor(long... offsets) {
    this.offsets = offsets.clone();
  }

  /** The cursor before the first record of every shard. */
  public static ResultsCursor start(int shards) {
    long[] offsets = new long[shards];
    Arrays.fill(offsets, -1);
    return new ResultsCursor(offsets);
  }

  /** The inverse of {@link #toString}; throws {@link IllegalArgumentException} on anything else. */
  public static ResultsCursor parse(String text, int mostShards) {
    long[] offsets = Arrays.stream(text.split("\\.", -1)).mapToLong(Long::parseLong).toArray();
    if (offsets.length > mostShards) {
      throw new IllegalArgumentException("Expected at most " + mostShards + " offsets");
    }
    return new ResultsCursor(offsets);
  }

  public long offset(int shard) {
    return shard < offsets.length ? offsets[shard] : -1;
  }

  public ResultsCursor with(int shard, long offset) {
    long[] moved = new long[Math.max(offsets.length, shard + 1)];
    Arrays.setAll(moved, each -> each == shard ? offset : offset(each));
    return new ResultsCursor(moved);
  }

  /** This cursor, moved forward to an offset in one shard unless it is past that already. */
  public ResultsCursor atLeast(int shard, long offset) {
    return with(shard, Math.max(offset(shard), offset));
  }

  /** This cursor, moved back in each shard in which it is past another. */
  public ResultsCursor atMost(ResultsCursor other) {
    ResultsCursor moved = new ResultsCursor(offsets);
    Arrays.setAll(moved.offsets, shard -> Math.min(offsets[shard], other.offset(shard)));
    return moved;
  }

  public boolean covers(ShardResult result) {
    return result.offset() <= offset(result.shard());
  }

  public boolean covers(ResultsCursor other) {
    for (int shard = 0; shard < other.offsets.length; shard++) {
      if (other.offsets[shard] > offset(shard)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ResultsCursor cursor && Arrays.equals(offsets, cursor.offsets);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(offsets);
  }

  @Override
  public String toString() {
    return Arrays.stream(offsets).mapToObj(Long::toString).collect(Collectors.joining("."));
  }
}
