package dev.weir.core.adhoc;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Deals all the offsets of some partitions into <i>rounds</i>. Each partition is cut into as many
 * blocks as there are rounds, and gives each round one, by a seeded shuffle of its own. So the
 * first rounds are a simple random sample of all of them, however the events cluster, and all
 * rounds together hold each offset once.
 *
 * <p>Every round has the same share of each partition, so hashed keys add no variance. A partition
 * that is too short to fill its blocks has fewer, and gives nothing to the other rounds. One thread
 * owns an instance.
 */
public final class RoundPlan {

  /** With more partitions, blocks get shorter or fewer, so that a round still takes little time. */
  private static final int MOST_WHOLE_BLOCKS = 32;

  private final List<OffsetStretch> partitions;
  private final long shortestBlock;
  private final long offsets;
  private final long rounds;
  private final SplittableRandom random;

  /** For each partition, the entries of a Fisher-Yates shuffle that are not in their own place. */
  private final List<Map<Long, Long>> moved = new ArrayList<>();

  private long dealt;

  /** A partition of average length has blocks of about {@code blockOffsets}. */
  public RoundPlan(List<OffsetStretch> all, int blockOffsets, long seed) {
    partitions = all.stream().filter(each -> each.length() > 0).toList();
    partitions.forEach(any -> moved.add(new HashMap<>()));
    shortestBlock = Math.max(1, blockOffsets / 4);
    offsets = partitions.stream().mapToLong(OffsetStretch::length).sum();
    long roundOffsets = (long) blockOffsets * blocksInARound();
    rounds = (offsets + roundOffsets - 1) / roundOffsets;
    random = new SplittableRandom(seed);
  }

  /** How many blocks of the usual length a round is worth. */
  int blocksInARound() {
    return Math.max(1, Math.min(partitions.size(), MOST_WHOLE_BLOCKS));
  }

  public long offsets() {
    return offsets;
  }

  public long rounds() {
    return rounds;
  }

  /** The blocks of the next round, of which there must be one. */
  public List<OffsetStretch> next() {
    List<OffsetStretch> round = new ArrayList<>();
    for (int i = 0; i < partitions.size(); i++) {
      OffsetStretch whole = partitions.get(i);
      long blocks = Math.max(1, Math.min(rounds, whole.length() / shortestBlock));
      long block = draw(moved.get(i));
      if (block < blocks) {
        round.add(
            new OffsetStretch(
                whole.partition(),
                startOf(whole, block, blocks),
                startOf(whole, block + 1, blocks)));
      }
    }
    dealt++;
    return round;
  }

  private static long startOf(OffsetStretch whole, long block, long blocks) {
    long length = whole.length();
    return whole.from() + length / blocks * block + Math.min(block, length % blocks);
  }

  private long draw(Map<Long, Long> shuffle) {
    long place = random.nextLong(dealt, rounds);
    long drawn = shuffle.getOrDefault(place, place);
    shuffle.put(place, shuffle.getOrDefault(dealt, dealt));
    shuffle.remove(dealt);
    return drawn;
  }
}
