package dev.weir.core.job;

import java.util.List;

/**
 * The fields of a block of events, with a column for each field and a row for each event. A row
 * that is not {@linkplain #isValid valid} holds nothing of use. One thread owns an instance.
 */
public final class EventColumns {
  public static final int MOST_ROWS = 256;

  private static final long NULL = Long.MIN_VALUE;
  private static final int MOST_COPIED_BYTES = 64 * MOST_ROWS;

  private final boolean[] isText;

  /** A text is its start and then its length. The start is inverted if it is among the copies. */
  private final long[] values;

  private final boolean[] valid = new boolean[MOST_ROWS];
  private byte[] buffer;

  /** The texts that are not in the buffer as they stand, such as those with escapes. */
  private final byte[] copies = new byte[MOST_COPIED_BYTES + Decoder.PADDING];

  private int copiedBytes;

  public EventColumns(List<Field> fields) {
    isText = new boolean[fields.size()];
    for (int field = 0; field < isText.length; field++) {
      isText[field] = fields.get(field).isText();
    }
    values = new long[isText.length * MOST_ROWS];
  }

  /** Forgets all rows, and says where the next events lie. */
  public void begin(byte[] ofEvents) {
    buffer = ofEvents;
    copiedBytes = 0;
  }

  public boolean isValid(int row) {
    return valid[row];
  }

  public void setValid(int row, boolean isValid) {
    valid[row] = isValid;
  }

  /** The number must not be {@link Long#MIN_VALUE}. */
  public void setNumber(int field, int row, long number) {
    values[field * MOST_ROWS + row] = number;
  }

  /** Sets a text that lies in the events' buffer. */
  public void setText(int field, int row, int start, int length) {
    values[field * MOST_ROWS + row] = (long) start << Integer.SIZE | length;
  }

  /** Takes a field from an event, or makes the row invalid if it cannot hold the value. */
  public void set(int field, int row, Event from) {
    if (!from.has(field)) {
      values[field * MOST_ROWS + row] = NULL;
    } else if (from.isNumber(field)) {
      setNumber(field, row, from.number(field));
      valid[row] &= from.number(field) != NULL;
    } else if (from.textBuffer(field) == buffer) {
      setText(field, row, from.textStart(field), from.textLength(field));
    } else if (from.textLength(field) <= MOST_COPIED_BYTES - copiedBytes) {
      int length = from.textLength(field);
      System.arraycopy(from.textBuffer(field), from.textStart(field), copies, copiedBytes, length);
      setText(field, row, ~copiedBytes, length);
      copiedBytes += length;
    } else {
      valid[row] = false;
    }
  }

  /** Makes invalid each of some rows in which one of some fields is null. */
  public void require(int[] fields, int firstRow, int count) {
    for (int field : fields) {
      for (int row = firstRow; row < firstRow + count; row++) {
        valid[row] &= values[field * MOST_ROWS + row] != NULL;
      }
    }
  }

  /** An integer field's value, or 0 if it is null. */
  public long number(int field, int row) {
    long value = values[field * MOST_ROWS + row];
    return value == NULL ? 0 : value;
  }

  /** Sets every field of an event to a row's. */
  public void copyTo(int row, Event into) {
    for (int field = 0; field < isText.length; field++) {
      long value = values[field * MOST_ROWS + row];
      if (value == NULL) {
        into.setNull(field);
      } else if (isText[field]) {
        into.setText(field, bufferOf(value), startOf(value), (int) value);
      } else {
        into.setNumber(field, value);
      }
    }
  }

  /** As {@link Stratum#spell(int[], Event, byte[], int, int)}, for a row. */
  public int spell(int[] fields, int row, byte[] into, int from, int limit) {
    int at = from;
    for (int i = 0; i < fields.length && at >= 0; i++) {
      long value = values[fields[i] * MOST_ROWS + row];
      at =
          isText[fields[i]]
              ? Stratum.append(bufferOf(value), startOf(value), (int) value, into, at, limit)
              : Stratum.append(value, into, at, limit);
    }
    return at;
  }

  private byte[] bufferOf(long text) {
    return text < 0 ? copies : buffer;
  }

  private static int startOf(long text) {
    int start = (int) (text >> Integer.SIZE);
    return text < 0 ? ~start : start;
  }
}
