package dev.weir.core.aggregate;

import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The wire form of many names that have the same fields and no nulls. Each field is a list of its
 * distinct values, and a column of codes: 0 for the next new value, or else a value's number plus
 * one. A message stands alone, so no dictionary has to survive a failover, and yet a name takes
 * under two bytes more than a shared number would. See journal/million-groups.md.
 */
public final class NameColumns {
  private NameColumns() {}

  /** Writes one message after another, in the same memory. */
  public static final class Writer {
    /** So many names stay in the cache while each of their fields takes its pass. */
    private static final int BLOCK = 128;

    private final ValueCoder[] coders;
    private final int[] starts = new int[BLOCK];
    private final long[] scratch = new long[BLOCK];

    public Writer(int fields) {
      coders = Stream.generate(ValueCoder::new).limit(fields).toArray(ValueCoder[]::new);
    }

    public void write(GroupNames names, int[] numbers, WireWriter out) {
      for (int from = 0; from < numbers.length; from += BLOCK) {
        int count = Math.min(BLOCK, numbers.length - from);
        locate(names, numbers, from, count);
        for (ValueCoder coder : coders) {
          coder.addAll(names.buffer(), starts, count, scratch);
        }
      }
      for (ValueCoder coder : coders) {
        coder.drainTo(out);
      }
    }

    /** It also loads the names, whose cache misses overlap in so short a loop. */
    private void locate(GroupNames names, int[] numbers, int from, int count) {
      byte[] buffer = names.buffer();
      for (int i = 0; i < count; i++) {
        starts[i] = names.start(numbers[from + i]);
        scratch[i] = buffer[starts[i]] ^ buffer[starts[i] + GroupNames.PADDING - 1];
      }
    }
  }

  /** Spells what a {@link Writer} wrote, a block of names at a time. */
  public static final class Speller {
    private final WireReader[] codes;
    private final byte[][] values;
    private final int[][] valueStarts;
    private final int[] valuesMet;
    private byte[] block = new byte[1024];

    /** Leaves the reader after the names. */
    public Speller(int fields, WireReader in) {
      codes = new WireReader[fields];
      values = new byte[fields][];
      valueStarts = new int[fields][1];
      valuesMet = new int[fields];
      for (int field = 0; field < fields; field++) {
        values[field] = in.bytes();
        codes[field] = new WireReader(in.bytes());
      }
    }

    /** Gives a buffer that holds the next names until it is called again. */
    public byte[] next(int count, int[] starts, int[] lengths) {
      int at = 0;
      for (int i = 0; i < count; i++) {
        starts[i] = at;
        for (int field = 0; field < codes.length; field++) {
          at = append(field, nextValue(field), at);
        }
        lengths[i] = at - starts[i];
      }
      return block;
    }

    private int nextValue(int field) {
      int code = codes[field].integer();
      if (code != 0) {
        return Objects.checkIndex(code - 1, valuesMet[field]);
      }
      int value = valuesMet[field]++;
      int[] starts = FlatArrays.reserve(valueStarts[field], value + 2);
      starts[value + 1] = Stratum.endOfValue(values[field], starts[value]) + 1;
      valueStarts[field] = starts;
      return value;
    }

    private int append(int field, int value, int at) {
      int start = valueStarts[field][value];
      int length = valueStarts[field][value + 1] - start;
      if (at + length + GroupNames.PADDING > block.length) {
        block = Arrays.copyOf(block, 2 * (at + length) + GroupNames.PADDING);
      }
      System.arraycopy(values[field], start, block, at, length);
      return at + length;
    }
  }
}
