package dev.weir.core.adhoc;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Deals all the offsets of some partitions into <i>rounds</i>. Each partition is cut into as many
 * blocks as there are rounds, and gives each round one, by a seeded shuffle of its own. So the
 * first rounds are a simple random sample of all of them, however the events cluster, and all
 * rounds together hold each offset once, but for those of the census.
 *
 * <p>Every round has the same share of each partition, so hashed keys add no variance. A short
 * partition may be a topic of rare and dear events, of which such a share would hold few or none.
 * So the shortest are read in full, in a <i>census</i> that comes before the rounds. One thread
 * owns an instance.
 */
public final class RoundPlan {

  /** With more partitions, blocks get shorter or fewer, so that a round still takes little time. */
  private static final int MOST_WHOLE_BLOCKS = 32;

  private final List<OffsetStretch> census = new ArrayList<>();

  /** Those that are sampled. */
  private final List<OffsetStretch> partitions = new ArrayList<>();

  private final long shortestBlock;
  private final long offsets;
  private final long meanLength;
  private final long rounds;
  private final SplittableRandom random;

  /** For each partition, the entries of a Fisher-Yates shuffle that are not in their own place. */
  private final List<Map<Long, Long>> moved = new ArrayList<>();

  private long dealt;

  /** The sampled partitions of which no block has been dealt. */
  private final BitSet unmet = new BitSet();

  private long roundsToMeetAll = Long.MAX_VALUE;

  /** A partition of average length has blocks of about {@code blockOffsets}. */
  public RoundPlan(List<OffsetStretch> all, int blockOffsets, long seed) {
    all.stream().filter(each -> each.length() > 0).forEach(partitions::add);
    shortestBlock = Math.max(1, blockOffsets / 4);
    offsets = offsetsOf(partitions);
    meanLength = offsets / Math.max(1, partitions.size());
    takeCensus(blockOffsets);
    partitions.forEach(any -> moved.add(new HashMap<>()));
    unmet.set(0, partitions.size());
    rounds = roundsOf(blockOffsets);
    random = new SplittableRandom(seed);
  }

  /** It takes any partition that has no offset for some rounds, and other short ones that fit. */
  private void takeCensus(int blockOffsets) {
    long leftOffsets = (long) MOST_WHOLE_BLOCKS * blockOffsets;
    long mostRounds = roundsOf(blockOffsets);
    for (OffsetStretch each :
        partitions.stream().sorted(Comparator.comparingLong(OffsetStretch::length)).toList()) {
      if (2 * each.length() < meanLength && each.length() < Math.max(leftOffsets, mostRounds)) {
        census.add(each);
        leftOffsets -= each.length();
      }
    }
    partitions.removeAll(Set.copyOf(census));
  }

  private long roundsOf(int blockOffsets) {
    long roundOffsets = (long) blockOffsets * blocksInARound();
    return (offsetsOf(partitions) + roundOffsets - 1) / roundOffsets;
  }

  private static long offsetsOf(List<OffsetStretch> stretches) {
    return stretches.stream().mapToLong(OffsetStretch::length).sum();
  }

  /** The partitions that are read in full, and are in no round. */
  public List<OffsetStretch> census() {
    return List.copyOf(census);
  }

  IntStream sampledPartitions() {
    return partitions.stream().mapToInt(OffsetStretch::partition);
  }

  /** Whether so many rounds, which have been dealt, hold a block of each sampled partition. */
  boolean meetsEveryPartitionIn(long firstRounds) {
    return firstRounds >= roundsToMeetAll;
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
      // A short partition is in as many rounds as an average one, however short its blocks.
      long wanted = Math.max(whole.length(), meanLength) / shortestBlock;
      long blocks = Math.max(1, Math.min(Math.min(rounds, whole.length()), wanted));
      long block = draw(moved.get(i));
      if (block < blocks) {
        unmet.clear(i);
        round.add(
            new OffsetStretch(
                whole.partition(),
                startOf(whole, block, blocks),
                startOf(whole, block + 1, blocks)));
      }
    }
    dealt++;
    if (unmet.isEmpty()) {
      roundsToMeetAll = Math.min(roundsToMeetAll, dealt);
    }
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
