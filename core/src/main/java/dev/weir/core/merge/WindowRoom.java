package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.GroupKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How much of its room a window's sums have used. The unit is the heap of an ordinary stratum of
 * the {@linkplain WindowStrata head}, which holds about ten of the tail. One of a job with many
 * sums or queries takes more, since each query in which it begins a group gets a row. It depends
 * only on the job and on the order of the strata, so replay repeats it.
 */
public final class WindowRoom {

  /** The heap for one unit: a stratum's sums, a row or two, their JSON, and its plan. */
  public static final int BYTES_PER_UNIT = 3000;

  /** The heap has slack for a stratum of this size, so its job need not lose rows to a charge. */
  private static final int MOST_BYTES_UNCHARGED = 2 * BYTES_PER_UNIT;

  private static final int STRATUM_BYTES = 400;
  private static final int TERM_BYTES = 130;
  private static final int ROW_BYTES = 450;
  private static final int MEASURE_BYTES = 130;

  /** A breakdown's row, with the result that it may become, takes about a quarter of a unit. */
  private static final int BREAKDOWN_ROWS_PER_UNIT = 4;

  // In the tail, apart from names: a stratum's slots and columns, and those of a group and its row.
  private static final int TAIL_STRATUM_BYTES = 32;
  private static final int TAIL_GROUP_BYTES = 32;
  private static final int TAIL_MEASURE_BYTES = 3 * Double.BYTES;

  /**
   * A name is charged for once in the table and once for each query. But buffers grow by half, an
   * eviction and a result copy them, and the plan keeps the head's. A stratum's other charges have
   * slack for that only if its name is short. See
   * journal/bugs/publishing/long-names-fill-the-heap.md.
   */
  private static final int MORE_COPIES_OF_A_LONG_NAME = 2;

  private final int units;
  private final long tailBytes;
  private final int stratumBytes;
  private final int[] rowBytes;
  private final double unitsPerBreakdownRow;

  /** By query. Empty if the rows of this job are not charged for. */
  private final List<Set<GroupKey>> groups = new ArrayList<>();

  // Of the head.
  private long usedBytes;
  private long nameBytes;

  WindowRoom(CompiledJob compiled, int units) {
    this.units = units;
    tailBytes =
        TAIL_STRATUM_BYTES
            + (long) Long.BYTES * TailSums.cellsInRow(compiled)
            + compiled.outputs().stream().mapToLong(WindowRoom::bytesOfTailGroup).sum();
    stratumBytes = STRATUM_BYTES + TERM_BYTES * compiled.terms().size();
    rowBytes = new int[compiled.outputs().size()];
    long mostBytes = stratumBytes;
    long[] bytesByDivision = new long[compiled.divisions().size()];
    long widestDivision = 0;
    for (int query = 0; query < rowBytes.length; query++) {
      CompiledJob.Output output = compiled.outputs().get(query);
      rowBytes[query] = bytesOfRow(output.query().measures().size());
      mostBytes += rowBytes[query];
      if (output.breakdown()) {
        int division = output.sources().get(0).division();
        bytesByDivision[division] += rowBytes[query];
        widestDivision = Math.max(widestDivision, bytesByDivision[division]);
      }
    }
    while (mostBytes > MOST_BYTES_UNCHARGED && groups.size() < rowBytes.length) {
      groups.add(new HashSet<>());
    }
    // Only half is charged, since the rows of several strata most often become one of the result.
    unitsPerBreakdownRow =
        Math.max(1.0 / BREAKDOWN_ROWS_PER_UNIT, (double) widestDivision / 2 / BYTES_PER_UNIT);
  }

  /**
   * How many times the heap of its room a full window takes at its close. A breakdown's rows have
   * that room again. Its wholes also fill the head, whose strata may be larger than their charge.
   */
  public static double peakOverRoom(CompiledJob compiled) {
    if (compiled.outputs().stream().noneMatch(CompiledJob.Output::breakdown)) {
      return 1;
    }
    WindowRoom room = new WindowRoom(compiled, 0);
    long mostBytes = room.stratumBytes + Arrays.stream(room.rowBytes).asLongStream().sum();
    return 2 * Math.max(1, (double) Math.min(mostBytes, MOST_BYTES_UNCHARGED) / BYTES_PER_UNIT);
  }

  private static long bytesOfTailGroup(CompiledJob.Output output) {
    return TAIL_GROUP_BYTES
        + (long) Double.BYTES * output.sources().size()
        + (long) TAIL_MEASURE_BYTES * output.query().measures().size();
  }

  /** The heap for a row with short names, and for its JSON. */
  public static int bytesOfRow(int measures) {
    return ROW_BYTES + MEASURE_BYTES * measures;
  }

  /** Charges for a new stratum of the head, whose name alone makes it count as so many. */
  void enter(StratumToGroupCache.Member member, int unitsForName) {
    nameBytes += member.stratum().name().length;
    long bytes = stratumBytes;
    for (int query = 0; query < groups.size(); query++) {
      bytes += groups.get(query).add(member.key(query)) ? rowBytes[query] : 0;
    }
    usedBytes += Math.max(bytes, BYTES_PER_UNIT) + (unitsForName - 1L) * BYTES_PER_UNIT;
  }

  void clear() {
    usedBytes = nameBytes = 0;
    groups.forEach(Set::clear);
  }

  /** The units used with a tail of so many strata, given all names, the head's too. */
  long usedWith(int tailStrata, NamedRows names) {
    long ofLongNames = MORE_COPIES_OF_A_LONG_NAME * names.bytesBeyondShortNames();
    long ofNames = (names.nameBytes() - nameBytes + ofLongNames) * (1 + rowBytes.length);
    return (usedBytes + tailStrata * tailBytes + ofNames) / BYTES_PER_UNIT;
  }

  boolean isExceededBy(long breakdownRows) {
    return (double) breakdownRows * unitsPerBreakdownRow > units;
  }

  long neededFor(long breakdownRows) {
    return (long) ((double) breakdownRows * unitsPerBreakdownRow);
  }

  double tailStrataPerUnit() {
    return BYTES_PER_UNIT / (double) tailBytes;
  }

  int units() {
    return units;
  }
}
