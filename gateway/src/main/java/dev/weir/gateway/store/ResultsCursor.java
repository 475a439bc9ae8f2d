package dev.weir.gateway.store;

import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * A place in the results topic: an offset in each shard's partition. It stands for the set of
 * windows whose results all lie at or before it, and that set is the same on every gateway, in
 * whatever order each happened to read the partitions. Immutable.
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
  public static ResultsCursor parse(String text, int shards) {
    long[] offsets = Arrays.stream(text.split("\\.", -1)).mapToLong(Long::parseLong).toArray();
    if (offsets.length != shards) {
      throw new IllegalArgumentException("Expected " + shards + " offsets");
    }
    return new ResultsCursor(offsets);
  }

  public long offset(int shard) {
    return offsets[shard];
  }

  ResultsCursor with(int shard, long offset) {
    ResultsCursor moved = new ResultsCursor(offsets);
    moved.offsets[shard] = offset;
    return moved;
  }

  /** This cursor, moved forward to an offset in one shard unless it is past that already. */
  ResultsCursor atLeast(int shard, long offset) {
    return with(shard, Math.max(offsets[shard], offset));
  }

  /** This cursor, moved back in each shard in which it is past another. */
  ResultsCursor atMost(ResultsCursor other) {
    ResultsCursor moved = new ResultsCursor(offsets);
    Arrays.setAll(moved.offsets, shard -> Math.min(offsets[shard], other.offsets[shard]));
    return moved;
  }

  boolean covers(ShardResult result) {
    return result.offset() <= offsets[result.shard()];
  }

  boolean covers(ResultsCursor other) {
    for (int shard = 0; shard < offsets.length; shard++) {
      if (other.offsets[shard] > offsets[shard]) {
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
