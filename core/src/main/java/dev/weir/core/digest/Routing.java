package dev.weir.core.digest;

import java.util.List;

/**
 * Which partition of the digests topic a digest goes by. A large one goes by its own. Small ones of
 * neighbouring partitions share one, because a record batch costs a producer and a broker as much
 * as tens of events, and many producers that each write a little everywhere make mostly small ones.
 *
 * @param width how many partitions the digests topic has
 */
public record Routing(int width) {

  private static final int SMALL_BYTES = 4 << 10;

  /** A reader may have to fetch the small digests of this many partitions for the sake of one. */
  private static final int NEIGHBOURS = 8;

  public int of(int partition, int digestBytes) {
    return (digestBytes < SMALL_BYTES ? partition - partition % NEIGHBOURS : partition) % width;
  }

  /** Wherever a partition's digests can be. */
  public List<Integer> of(int partition) {
    return List.of(of(partition, 0), of(partition, SMALL_BYTES));
  }
}
