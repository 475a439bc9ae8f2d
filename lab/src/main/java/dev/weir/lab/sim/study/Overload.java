package dev.weir.lab.sim.study;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.control.PartitionBudgets;
import dev.weir.core.sample.Budget;
import dev.weir.lab.sim.model.Jobs;
import java.util.List;
import java.util.Locale;

/** The ways in which readers skip ranges of the log in the {@link SkippingStudy}. */
enum Overload {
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
  /** Skipping begins 200 ms before each close, so most partitions open no range or one. */
  LAST_MOMENT,
  /** A quarter of the partitions have their last half second sampled, as after a death. */
  RESCUE,
  /** Each partition opens four ranges and sends one partial, as in a very short window. */
  FEW_RANGES;

  private static final int RANGES_READ = 40;
  private static final double[] ERRATIC_KEEPS = {0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.8, 1};

  /** Whether a partition opens about {@value #RANGES_READ} ranges, as in steady overload. */
  boolean isSteady() {
    return compareTo(ERRATIC) < 0;
  }

  int partialsPerWindow() {
    return this == FEW_RANGES ? 1 : 10;
  }

  /** The budgets for a window whose partitions have so many offsets each. */
  Pipeline.Budgets budgets(List<Double> offsets, long seed) {
    PartitionBudgets favouring = PartitionBudgets.favouringLight(new Budget(0.3, 1), offsets, 0.03);
    boolean samples = this == KEEP_20_SAMPLED || this == LIGHT_FIRST || this == SLOW_NODE;
    return (partition, timeMs) -> {
      long leftMs = Jobs.WINDOW_MS - timeMs % Jobs.WINDOW_MS;
      long turn = Math.floorMod(seed + partition, offsets.size());
      long luck = Hashing.komihash5_0(seed).hashLongLongToLong(partition, timeMs / 300);
      double keep =
          switch (this) {
            case KEEP_90 -> 0.9;
            case KEEP_50 -> 0.5;
            case KEEP_20, KEEP_20_SAMPLED, FEW_RANGES -> 0.2;
            case KEEP_5 -> 0.05;
            case LIGHT_FIRST -> favouring.at(offsets.get(partition)).blockKeep();
            case SLOW_NODE -> turn == 0 ? 0.3 : 1;
            case ERRATIC -> ERRATIC_KEEPS[(int) (luck >>> 61)];
            case LAST_MOMENT -> leftMs <= 200 ? 0.2 : 1;
            case RESCUE -> turn % 4 == 0 && leftMs <= 500 ? 0.1 : 1;
          };
      double ranges = this == FEW_RANGES ? 4 : RANGES_READ;
      int length = (int) Math.max(16, keep * offsets.get(partition) / ranges);
      return new Budget(keep, samples ? 1 : Double.POSITIVE_INFINITY, length);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
