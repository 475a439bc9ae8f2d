package dev.weir.core.exchange;

import static dev.weir.core.exchange.RunBlock.MOST_CELLS;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;

/**
 * Writes and reads what a block's counts and sums have beyond one event's worth. With many groups
 * most cells have one event, and so no excess. The others go in two lists, so that a few large
 * cells do not widen the columns of the small ones.
 *
 * <pre>
 * excesses = list list                 the small cells, and the large
 * list     = count places columns      places are bytes, a bitmap, or nothing if all are listed
 * </pre>
 */
final class Excesses {
  /** A small cell's first excess, which is that of its events, has at most so many bits. */
  private static final int SMALL_BITS = 3;

  private final PackedColumns packed = new PackedColumns();
  private final long[] any = new long[MOST_CELLS];
  private final long[] places = new long[MOST_CELLS];
  private final long[] largePlaces = new long[MOST_CELLS];
  private final long[] bitmap = new long[MOST_CELLS / Byte.SIZE];

  // By column of the block: every cell's excess, and those of the list in hand.
  private long[][] ofCells = {};
  private long[][] listed = {};

  private void reserve(RunBlock block) {
    if (listed.length < block.columns()) {
      ofCells = new long[block.columns()][MOST_CELLS];
      listed = new long[block.columns()][MOST_CELLS];
    }
  }

  /** Gives a count's cells without their excess: 0 or 1. */
  static void firstEvents(long[] counts, int cells, long[] into) {
    for (int cell = 0; cell < cells; cell++) {
      into[cell] = (counts[cell] | -counts[cell]) >>> 63;
    }
  }

  /** Takes, by column, the part of each count that has been sent. */
  void write(RunBlock block, long[][] firstEvents, WireWriter out) {
    reserve(block);
    int cells = block.size();
    Arrays.fill(any, 0);
    long[] first = any;
    for (int column = block.columns() - 1; column >= 0; column--) {
      ColumnRole role = block.role(column);
      if (role.hasExcess()) {
        long[] sent = role.largest() < 0 ? firstEvents[column] : block.column(role.largest());
        first = ofCells[column];
        subtract(block.column(column), sent, cells, first);
      }
    }
    int count = listAny(cells);
    int small = 0;
    for (int i = 0; i < count; i++) {
      long cell = places[i];
      places[small] = largePlaces[i - small] = cell;
      small += (int) (((first[(int) cell] >>> SMALL_BITS) - 1) >>> 63);
    }
    writeList(block, places, small, out);
    writeList(block, largePlaces, count - small, out);
  }

  private void subtract(long[] values, long[] sent, int cells, long[] excesses) {
    for (int cell = 0; cell < cells; cell++) {
      excesses[cell] = values[cell] - sent[cell];
    }
    for (int cell = 0; cell < cells; cell++) {
      any[cell] |= excesses[cell];
    }
  }

  private int listAny(int cells) {
    int count = 0;
    for (int cell = 0; cell < cells; cell++) {
      places[count] = cell;
      count += (int) ((any[cell] | -any[cell]) >>> 63);
    }
    return count;
  }

  private void writeList(RunBlock block, long[] list, int count, WireWriter out) {
    out.number(count);
    if (count == 0) {
      return;
    }
    int bitmapBytes = bitmapBytes(block);
    if (count < block.size() && count <= bitmapBytes) {
      out.lowBits(list, 0, count, Byte.SIZE);
    } else if (count < block.size()) {
      Arrays.fill(bitmap, 0);
      for (int i = 0; i < count; i++) {
        bitmap[(int) list[i] >> 3] |= 1L << (list[i] & 7);
      }
      out.lowBits(bitmap, 0, bitmapBytes, Byte.SIZE);
    }
    for (int column = 0; column < block.columns(); column++) {
      if (block.role(column).hasExcess()) {
        gather(ofCells[column], list, count, listed[column]);
        packed.add(listed[column]);
      }
    }
    packed.write(count, out);
  }

  private static int bitmapBytes(RunBlock block) {
    return (block.size() + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static void gather(long[] excesses, long[] list, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = excesses[(int) list[i]];
    }
  }

  /** Completes a block that has all its other columns, and its counts without their excess. */
  void read(WireReader in, RunBlock block) {
    reserve(block);
    for (int column = 0; column < block.columns(); column++) {
      int largest = block.role(column).largest();
      if (largest >= 0) {
        System.arraycopy(block.column(largest), 0, block.column(column), 0, block.size());
      }
    }
    readList(in, block);
    readList(in, block);
  }

  private void readList(WireReader in, RunBlock block) {
    int count = Objects.checkIndex(in.integer(), block.size() + 1);
    if (count == 0) {
      return;
    }
    readPlaces(in, block, count);
    packed.clear();
    for (int column = 0; column < block.columns(); column++) {
      if (block.role(column).hasExcess()) {
        packed.add(listed[column]);
      }
    }
    packed.read(count, in);
    for (int column = 0; column < block.columns(); column++) {
      if (block.role(column).hasExcess()) {
        scatter(listed[column], count, block.column(column), block.size());
      }
    }
  }

  private void readPlaces(WireReader in, RunBlock block, int count) {
    int bitmapBytes = bitmapBytes(block);
    if (count == block.size()) {
      for (int i = 0; i < count; i++) {
        places[i] = i;
      }
    } else if (count <= bitmapBytes) {
      in.lowBits(places, 0, count, Byte.SIZE);
    } else {
      int found = 0;
      for (int from = 0; from < bitmapBytes; from += Long.BYTES) {
        in.lowBits(bitmap, 0, 1, Byte.SIZE * Math.min(Long.BYTES, bitmapBytes - from));
        for (long bits = bitmap[0]; bits != 0; bits &= bits - 1) {
          places[found++] = (long) Byte.SIZE * from + Long.numberOfTrailingZeros(bits);
        }
      }
      if (found != count) {
        throw new IllegalArgumentException("A bitmap does not have as many cells as its list");
      }
    }
  }

  private void scatter(long[] excesses, int count, long[] column, int cells) {
    for (int i = 0; i < count; i++) {
      column[Objects.checkIndex((int) places[i], cells)] += excesses[i];
    }
  }
}
