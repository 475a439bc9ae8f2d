package dev.weir.core.merge;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.estimate.BlockVarianceEstimator;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SampledRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Arranges a window's sampled ranges into series of blocks, each with a {@link
 * BlockVarianceEstimator}, and numbers all their blocks in one array of slots. There are two kinds
 * of series. A stratum that lives in one partition uses the series of that partition's ranges. Any
 * other stratum uses one series for each reader, in which a block is all the ranges that the reader
 * drew at one time.
 */
final class SampledBlockLayout {

  static final int NONE = -1;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /**
   * One partial's blocks in one series, by their numbers. A window has some 50,000 ranges, and each
   * shard lays them out during its close, so neither a range nor a block is an object.
   */
  private static final class Part {
    /** Orders the partials of a series. */
    final long position;

    /** Of the partial. It is the same in every shard. */
    final long hash;

    /** {@link #NONE} for a block that has no range here. */
    final int[] slots;

    // As in a BlockVarianceEstimator.Block.
    final double[] skipped;
    final double[] weightedOdds;

    Part(long position, long hash, int blocks) {
      this.position = position;
      this.hash = hash;
      slots = new int[blocks];
      Arrays.fill(slots, NONE);
      skipped = new double[blocks];
      weightedOdds = new double[blocks];
    }

    void add(SampledRange range) {
      var its = BlockVarianceEstimator.Block.ofRange(range.read(), range.skipped());
      slots[range.block()] = 0; // Its series gives it the real one.
      skipped[range.block()] += its.skipped();
      weightedOdds[range.block()] += its.weightedOdds();
    }

    IntStream numbers() {
      return IntStream.range(0, slots.length).filter(number -> slots[number] != NONE);
    }

    Stream<BlockVarianceEstimator.Block> blocks() {
      return numbers().mapToObj(n -> new BlockVarianceEstimator.Block(skipped[n], weightedOdds[n]));
    }
  }

  /** A series of blocks. Its estimator is made only if some group needs it. */
  private static final class Series {
    /** {@link #NONE} for a reader's. */
    final int partition;

    final List<Part> parts;
    final int firstSlot;
    final int endSlot;
    final double skipped;
    final double exposure;
    BlockVarianceEstimator estimator;

    Series(int partition, List<Part> parts, int firstSlot) {
      this.partition = partition;
      this.parts = parts;
      this.firstSlot = firstSlot;
      parts.sort((one, other) -> Long.compare(one.position, other.position));
      int slot = firstSlot;
      double allSkipped = 0;
      double allOdds = 0;
      for (Part part : parts) {
        for (int number = 0; number < part.slots.length; number++) {
          part.slots[number] = part.slots[number] == NONE ? NONE : slot++;
          allSkipped += part.skipped[number];
          allOdds += part.weightedOdds[number];
        }
      }
      endSlot = slot;
      skipped = allSkipped;
      exposure = new BlockVarianceEstimator.Block(allSkipped, allOdds).exposure();
    }
  }

  private final List<Series> series = new ArrayList<>();
  private final Map<Integer, Integer> seriesOfPartition = new HashMap<>();

  // Indexed by the partial's position in the window's sums.
  private final int[][] readerSlots;

  /** By the same, and then by partition. Null where the partial has no range. */
  private final Part[][] partitionParts;

  private final int[] owners;
  private final double exposure;
  private final double usualLength;
  private final boolean areKeysHashed;

  SampledBlockLayout(List<Partial> partials, boolean areKeysHashed) {
    this.areKeysHashed = areKeysHashed;
    readerSlots = new int[partials.size()][];
    partitionParts = new Part[partials.size()][];
    Map<Long, List<Part>> byReader = new TreeMap<>();
    Map<Integer, List<Part>> byPartition = new TreeMap<>();
    for (int place = 0; place < partials.size(); place++) {
      enter(partials.get(place), place, byReader, byPartition);
    }
    usualLength =
        BlockVarianceEstimator.meanLength(
            blocksOf(byReader.values().stream().flatMap(List::stream).toList()));
    byReader.values().forEach(parts -> addSeries(parts, NONE));
    exposure =
        series.stream().mapToDouble(each -> each.exposure * each.skipped).sum()
            / series.stream().mapToDouble(each -> each.skipped).sum();
    byPartition.forEach((partition, parts) -> addSeries(parts, partition));
    owners = new int[slots()];
    for (int number = 0; number < series.size(); number++) {
      Arrays.fill(owners, series.get(number).firstSlot, series.get(number).endSlot, number);
    }
  }

  private void enter(
      Partial partial,
      int place,
      Map<Long, List<Part>> byReader,
      Map<Integer, List<Part>> byPartition) {
    int blocks = 0;
    int partitions = 0;
    for (SampledRange range : partial.ranges()) {
      blocks = Math.max(blocks, range.block() + 1);
      partitions = Math.max(partitions, range.partition() + 1);
    }
    Map<Integer, Long> starts = new HashMap<>();
    long hash = partial.header().windowMs();
    for (OffsetSpan span : blocks == 0 ? List.<OffsetSpan>of() : partial.spans()) {
      hash = HASHER.hashLongLongLongToLong(hash, span.partition(), span.from());
      starts.putIfAbsent(span.partition(), span.from());
    }
    Part ofReader = new Part(place, hash, blocks);
    readerSlots[place] = ofReader.slots;
    if (blocks > 0) {
      byReader.computeIfAbsent(partial.header().source(), any -> new ArrayList<>()).add(ofReader);
    }
    Part[] parts = new Part[partitions];
    partitionParts[place] = parts;
    for (SampledRange range : partial.ranges()) {
      int partition = range.partition();
      if (parts[partition] == null) {
        parts[partition] = new Part(starts.getOrDefault(partition, 0L), hash, blocks);
        byPartition.computeIfAbsent(partition, any -> new ArrayList<>()).add(parts[partition]);
      }
      ofReader.add(range);
      parts[partition].add(range);
    }
  }

  /**
   * Each partition has draws of its own, so strata with different homes err independently, even if
   * a change of load gives them the same residuals. But unless keys are hashed, a stratum with a
   * home may share its batches with one that has none, and then their blocks must hash alike.
   */
  private long hashIn(int partition, Part part, int block) {
    long hash = HASHER.hashLongLongToLong(part.hash, block);
    return areKeysHashed && partition != NONE ? HASHER.hashLongLongToLong(hash, partition) : hash;
  }

  private static List<BlockVarianceEstimator.Block> blocksOf(List<Part> parts) {
    return parts.stream().flatMap(Part::blocks).toList();
  }

  private void addSeries(List<Part> parts, int partition) {
    if (partition != NONE) {
      seriesOfPartition.put(partition, series.size());
    }
    series.add(new Series(partition, parts, slots()));
  }

  int size() {
    return series.size();
  }

  BlockVarianceEstimator get(int number) {
    Series its = series.get(number);
    if (its.estimator == null) {
      its.estimator = estimatorOf(its);
    }
    return its.estimator;
  }

  private BlockVarianceEstimator estimatorOf(Series its) {
    List<BlockVarianceEstimator.Block> blocks = blocksOf(its.parts);
    return new BlockVarianceEstimator(
        blocks,
        its.parts.stream()
            .flatMapToLong(part -> part.numbers().mapToLong(n -> hashIn(its.partition, part, n)))
            .toArray(),
        its.firstSlot,
        its.partition == NONE ? usualLength : BlockVarianceEstimator.meanLength(blocks));
  }

  double skippedIn(int number) {
    return series.get(number).skipped;
  }

  double exposureOf(int number) {
    return series.get(number).exposure;
  }

  int slots() {
    return series.isEmpty() ? 0 : series.get(series.size() - 1).endSlot;
  }

  /** The number of the series to which a slot belongs. */
  int ownerOf(int slot) {
    return owners[slot];
  }

  /** The partition of a series, or {@link #NONE} if it is a reader's. */
  int partitionOf(int number) {
    return series.get(number).partition;
  }

  /** The number of a partition's series, or {@link #NONE} if it skipped nothing. */
  int seriesOf(int partition) {
    return seriesOfPartition.getOrDefault(partition, NONE);
  }

  /** For each block of a partial, its slot in the series of the reader. */
  int[] readerSlots(int place) {
    return readerSlots[place];
  }

  /**
   * For each block of a partial, its slot in a partition's series, or {@link #NONE} if the block
   * has no range of that partition. May be null.
   */
  int[] partitionSlots(int place, int partition) {
    Part[] parts = partitionParts[place];
    return partition >= parts.length || parts[partition] == null ? null : parts[partition].slots;
  }

  /**
   * The {@linkplain BlockVarianceEstimator#exposure exposure}, on average over the skipped offsets.
   */
  double exposure() {
    return exposure;
  }

  /** Whether that is far above a group's own, so that its bound has no room for strays. */
  boolean isFarAbove(double groupExposure) {
    return exposure > 2 * groupExposure;
  }
}
