package dev.weir.core.exchange;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Writes and reads some columns, each in its low bits up to the highest that varies. The bits above
 * those are sent once. As many columns as fit share a word for each cell, of which only the bits in
 * use are sent. So packing a column is a shift of one array into another, which the compiler does
 * with vectors.
 */
final class PackedColumns {

  // Many columns hold nothing else, and copying is the fastest way to fill them.
  static final long[] ZEROS = new long[RunBlock.MOST_CELLS];
  private static final long[] ONES = LongStream.generate(() -> 1).limit(ZEROS.length).toArray();

  private final long[] words = new long[RunBlock.MOST_CELLS];
  private long[][] columns = {};
  private int[] widths = {};
  private long[] highBits = {};
  private int size;

  /** Lists a column for the next {@link #write} or {@link #read}, which empties the list. */
  void add(long[] column) {
    if (size == columns.length) {
      columns = Arrays.copyOf(columns, 2 * size + 1);
      widths = new int[columns.length];
      highBits = new long[columns.length];
    }
    columns[size++] = column;
  }

  void clear() {
    size = 0;
  }

  void write(int cells, WireWriter out) {
    for (int i = 0; i < size; i++) {
      widths[i] = width(columns[i], cells);
      long high = columns[i][0] & ~mask(widths[i]);
      out.number(2L * widths[i] + (high == 0 ? 0 : 1));
      if (high != 0) {
        out.number(high >>> widths[i]);
      }
    }
    for (int from = 0, to; from < size; from = to) {
      to = endOfWord(from);
      Arrays.fill(words, 0, cells, 0);
      int shift = 0;
      for (int i = from; i < to; shift += widths[i++]) {
        if (widths[i] > 0) {
          shiftIn(columns[i], mask(widths[i]), shift, words, cells);
        }
      }
      out.lowBits(words, 0, cells, shift);
    }
    clear();
  }

  void read(int cells, WireReader in) {
    for (int i = 0; i < size; i++) {
      int head = in.integer();
      widths[i] = Objects.checkIndex(head >> 1, Long.SIZE + 1);
      highBits[i] = (head & 1) == 0 ? 0 : in.number() << widths[i];
    }
    for (int from = 0, to; from < size; from = to) {
      to = endOfWord(from);
      int bits = 0;
      for (int i = from; i < to; i++) {
        bits += widths[i];
      }
      in.lowBits(words, 0, cells, bits);
      for (int i = from, shift = 0; i < to; shift += widths[i++]) {
        if (widths[i] == 0 && highBits[i] >>> 1 == 0) {
          System.arraycopy(highBits[i] == 0 ? ZEROS : ONES, 0, columns[i], 0, cells);
        } else {
          shiftOut(words, shift, mask(widths[i]), highBits[i], columns[i], cells);
        }
      }
    }
    clear();
  }

  /** The first column that does not fit in a word with those from one on. */
  private int endOfWord(int from) {
    int to = from + 1;
    for (int bits = widths[from];
        to < size && bits + widths[to] <= WireWriter.MOST_PACKED_BITS;
        to++) {
      bits += widths[to];
    }
    return to;
  }

  private static long mask(int width) {
    return width == 0 ? 0 : -1L >>> (Long.SIZE - width);
  }

  /** How many bits each of a column's cells would take. */
  static int width(long[] column, int cells) {
    long first = column[0];
    long varying = 0;
    for (int cell = 0; cell < cells; cell++) {
      varying |= column[cell] ^ first;
    }
    return Long.SIZE - Long.numberOfLeadingZeros(varying);
  }

  private static void shiftIn(long[] column, long mask, int shift, long[] words, int cells) {
    for (int cell = 0; cell < cells; cell++) {
      words[cell] |= (column[cell] & mask) << shift;
    }
  }

  private static void shiftOut(
      long[] words, int shift, long mask, long high, long[] column, int cells) {
    for (int cell = 0; cell < cells; cell++) {
      column[cell] = ((words[cell] >>> shift) & mask) | high;
    }
  }
}
