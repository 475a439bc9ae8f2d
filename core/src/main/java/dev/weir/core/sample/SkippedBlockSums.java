package dev.weir.core.sample;

import dev.weir.core.estimate.SkippedBlockEstimateCodec;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Each cell's Horvitz-Thompson estimate for the offsets that the current block has skipped. A block
 * is the sampled ranges, of all a scanner's partitions, that end in one stretch of time. So the
 * cost of ending one follows the number of strata, and not the number of partitions.
 */
final class SkippedBlockSums {

  private final int width;

  /** By cell, as in {@link EventsAwaitingWeights}. */
  private double[] sums = {};

  private boolean[] touched = {};

  SkippedBlockSums(int terms) {
    width = 2 * terms;
  }

  /** Makes sure that the cells numbered below this have sums. */
  void reserve(int cells) {
    if (touched.length < cells) {
      touched = Arrays.copyOf(touched, 2 * cells);
      sums = Arrays.copyOf(sums, 2 * cells * width);
    }
  }

  void add(int cell, float[] amounts, int from, double weight) {
    touched[cell] = true;
    for (int i = 0; i < width; i++) {
      sums[cell * width + i] += weight * amounts[from + i];
    }
  }

  /** Moves the sums into their cells, and gives the bytes that they take there. */
  long end(int block, List<StratumCell> cells) {
    long bytes = 0;
    for (int number = 0; number < Math.min(touched.length, cells.size()); number++) {
      if (touched[number]) {
        bytes += moveTo(cells.get(number), block);
      }
    }
    return bytes;
  }

  private int moveTo(StratumCell cell, int block) {
    int row = cell.number * width;
    WireWriter out = cell.blocks();
    int before = out.size();
    out.number(block);
    cell.eventsSkipped += sums[row] + sums[row + 1];
    for (int at = row; at < row + width; at += 2) {
      SkippedBlockEstimateCodec.write(out, sums[at], sums[at + 1]);
      sums[at] = sums[at + 1] = 0;
    }
    touched[cell.number] = false;
    return out.size() - before;
  }

  void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(touched, false);
  }
}
