package dev.weir.core.aggregate;

import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads one message of {@link NameColumns} after another, in the same memory. */
public final class NameColumnReader {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORT_VALUE = 2 * Long.BYTES;

  /** One field of the message in hand. */
  static final class Column {
    /** Its distinct values end to end, and some padding. */
    byte[] values = {};

    int[] valueStarts = {0};
    int distinct;

    /** By name, the number of its value. */
    int[] valueOf = {};

    private void readValues(WireReader in) {
      int length = in.count();
      if (values.length < length + GroupNames.PADDING) {
        values = new byte[GroupColumn.grown(values.length, length + GroupNames.PADDING)];
      }
      in.copyTo(values, length);
      if (length == 0 || values[length - 1] != GroupNames.END) {
        throw new IllegalArgumentException("A value has no end");
      }
      distinct = 0;
      for (int end = 0; end < length; ) {
        end = Stratum.endOfValue(values, end) + 1;
        if (++distinct == valueStarts.length) {
          valueStarts = FlatArrays.reserve(valueStarts, distinct + 1);
        }
        valueStarts[distinct] = end;
      }
    }

    /** Whether a value is new cannot be predicted, so no branch depends on it. */
    private void decode(long[] codes, int count) {
      valueOf = FlatArrays.reserve(valueOf, count);
      int[] numbers = valueOf;
      long negativeIfBad = 0;
      int met = 0;
      for (int i = 0; i < count; i++) {
        negativeIfBad |= codes[i] | (met - codes[i]);
        int known = (int) codes[i] - 1;
        int ifNew = known >> 31;
        met -= ifNew;
        numbers[i] = known + (met & ifNew);
      }
      if (negativeIfBad < 0 || met > distinct) {
        throw new IllegalArgumentException("A code stands for no value");
      }
    }
  }

  final Column[] columns;
  private long[] codes = {};
  private byte[] block = new byte[1024];

  public NameColumnReader(int fields) {
    columns = new Column[fields];
    Arrays.setAll(columns, field -> new Column());
  }

  /** Takes a message of so many names, at least one. */
  public void read(int count, WireReader in) {
    codes = FlatArrays.reserve(codes, count);
    for (Column column : columns) {
      column.readValues(in);
      in.part(in.count()).numbers(codes, count);
      column.decode(codes, count);
    }
  }

  /**
   * Spells some of a list of its names, and gives a buffer that holds them until it is called
   * again.
   */
  public byte[] spell(int[] listed, int from, int count, int[] starts, int[] lengths) {
    int at = 0;
    for (int i = 0; i < count; i++) {
      starts[i] = at;
      for (Column column : columns) {
        at = append(column, column.valueOf[listed[from + i]], at);
      }
      lengths[i] = at - starts[i];
    }
    return block;
  }

  private int append(Column column, int value, int at) {
    int start = column.valueStarts[value];
    int length = column.valueStarts[value + 1] - start;
    if (at + length + GroupNames.PADDING > block.length) {
      block = Arrays.copyOf(block, 2 * (at + length) + GroupNames.PADDING);
    }
    if (length <= SHORT_VALUE) {
      WORD.set(block, at, (long) WORD.get(column.values, start));
      WORD.set(block, at + Long.BYTES, (long) WORD.get(column.values, start + Long.BYTES));
    } else {
      System.arraycopy(column.values, start, block, at, length);
    }
    return at + length;
  }
}
