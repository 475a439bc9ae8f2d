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
    private final GroupDictionary[] values;
    private final GroupNames gathered = new GroupNames();
    private final WireWriter codes = new WireWriter();

    public Writer(int fields) {
      values = Stream.generate(GroupDictionary::new).limit(fields).toArray(GroupDictionary[]::new);
    }

    public void write(GroupNames names, int[] numbers, WireWriter out) {
      // Each field takes a pass, and scattered names would miss the cache in every one.
      gathered.clear();
      int[] starts = new int[numbers.length];
      for (int i = 0; i < starts.length; i++) {
        starts[i] = gathered.start(i);
        gathered.add(names.buffer(), names.start(numbers[i]), names.length(numbers[i]));
      }
      for (GroupDictionary ofField : values) {
        writeField(ofField, starts, out);
      }
    }

    /** Moves each start on to the next field. */
    private void writeField(GroupDictionary distinct, int[] starts, WireWriter out) {
      distinct.clear();
      codes.cutTo(0);
      byte[] buffer = gathered.buffer();
      for (int i = 0; i < starts.length; i++) {
        int length = Stratum.endOfValue(buffer, starts[i]) + 1 - starts[i];
        int known = distinct.size();
        int value = distinct.add(buffer, starts[i], length);
        codes.number(value == known ? 0 : value + 1);
        starts[i] += length;
      }
      out.bytes(distinct.names().buffer(), 0, distinct.names().start(distinct.size()));
      out.number(codes.size()).append(codes);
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
