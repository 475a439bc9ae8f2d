package dev.weir.lab.sim.study;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The ways in which readers skip ranges of the log in the {@link SkippingStudy}. */
enum SkippingPattern {
  KEEP_90,
  KEEP_50,
  KEEP_20,
  KEEP_5,
  /** A fifth is read, and of that only a sample is decoded. */
  KEEP_20_SAMPLED,
  /** Light partitions are read in full and heavy ones thinly, for three tenths in all. */
  LIGHT_FIRST,
  /** One partition reads three tenths, and the others everything. All decode a sample. */
  SLOW_NODE,
  /** Each partition's keep probability jumps between 0.02 and 1 three times a second. */
  ERRATIC,
  /** Skipping begins 200 ms before each close, so each partition has one sampled range. */
  LAST_MOMENT,
  /** A quarter of the partitions have their last half second sampled, as after a death. */
  RESCUE,
  /** Each partition opens four ranges and sends one partial, as in a very short window. */
  FEW_RANGES;

  private static final List<Integer> READERS = List.of(1, 4, Integer.MAX_VALUE >> 1);
  private static final double[] ERRATIC_KEEPS = {0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.8, 1};

  /** Whether a partition is sampled in dozens of ranges, as in steady overload. */
  boolean isSteady() {
    return compareTo(ERRATIC) < 0;
  }

  /** Draws take turns at having one reader, a few, and one for each partition. */
  SamplingPipeline.Shape shape(int draw) {
    int readers = READERS.get(draw % READERS.size());
    return this == FEW_RANGES
        ? new SamplingPipeline.Shape(readers, 4, 1)
        : new SamplingPipeline.Shape(readers, 50, 10);
  }

  /** The budgets for a window whose partitions have so many offsets each. */
  SamplingPipeline.Budgets budgets(List<Double> offsets, long seed) {
    double level = level(0.3, offsets);
    boolean samples = this == KEEP_20_SAMPLED || this == LIGHT_FIRST || this == SLOW_NODE;
    return (partition, timeMs) -> {
      long leftMs = SimulatedJobs.WINDOW_MS - timeMs % SimulatedJobs.WINDOW_MS;
      long turn = Math.floorMod(seed + partition, offsets.size());
      long luck = Hashing.komihash5_0(seed).hashLongLongToLong(partition, timeMs / 300);
      double keep =
          switch (this) {
            case KEEP_90 -> 0.9;
            case KEEP_50 -> 0.5;
            case KEEP_20, KEEP_20_SAMPLED, FEW_RANGES -> 0.2;
            case KEEP_5 -> 0.05;
            case LIGHT_FIRST -> Math.min(1, level / offsets.get(partition));
            case SLOW_NODE -> turn == 0 ? 0.3 : 1;
            case ERRATIC -> ERRATIC_KEEPS[(int) (luck >>> 61)];
            case LAST_MOMENT -> leftMs <= 200 ? 0.2 : 1;
            case RESCUE -> turn % 4 == 0 && leftMs <= 500 ? 0.1 : 1;
          };
      return new ReadBudget(keep, samples ? 1 : Double.POSITIVE_INFINITY);
    };
  }

  /** The most offsets that any partition reads, if together they read a share of all. */
  private static double level(double share, List<Double> offsets) {
    double[] sorted = offsets.stream().mapToDouble(each -> each).sorted().toArray();
    double left = share * Arrays.stream(sorted).sum();
    int whole = 0;
    while (whole < sorted.length - 1 && sorted[whole] * (sorted.length - whole) < left) {
      left -= sorted[whole++];
    }
    return left / (sorted.length - whole);
  }

  /**
   * Budgets that read a share of a window, and decode all of that.
   *
   * @param lightFirst whether light partitions are favoured, as they are when keys are hashed
   */
  static SamplingPipeline.Budgets keeping(double share, boolean lightFirst, List<Double> offsets) {
    double level = level(share, offsets);
    return (partition, timeMs) ->
        new ReadBudget(
            lightFirst ? Math.min(1, level / offsets.get(partition)) : share,
            Double.POSITIVE_INFINITY);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
