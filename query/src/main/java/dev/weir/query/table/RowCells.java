package dev.weir.query.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.aggregate.GroupNames;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;

/**
 * A row as bytes. It is spelt as a {@linkplain GroupNames group's name} is, but a cell may also be
 * bad, which is one more byte that UTF-8 never uses. Another such byte comes before a <i>lost</i>
 * row, of which not even the existence is known.
 */
final class RowCells {

  /** A cell whose value is missing or illegal. Any other is a {@code String} or null. */
  static final Object BAD = new Object();

  private static final byte BAD_MARK = (byte) 0xFD;
  private static final byte LOST_MARK = (byte) 0xFC;

  private RowCells() {}

  static byte[] spell(Object[] cells) {
    if (cells.length == 1 && cells[0] instanceof String text) { // Most join keys, for each event.
      return withEnd(text.getBytes(UTF_8));
    }
    ByteArrayOutputStream row = new ByteArrayOutputStream();
    for (Object cell : cells) {
      if (cell instanceof String text) {
        row.writeBytes(text.getBytes(UTF_8));
        row.write(GroupNames.END);
      } else {
        row.write(cell == null ? GroupNames.NULL : BAD_MARK);
      }
    }
    return row.toByteArray();
  }

  static byte[] asLost(byte[] row) {
    byte[] lost = new byte[row.length + 1];
    lost[0] = LOST_MARK;
    System.arraycopy(row, 0, lost, 1, row.length);
    return lost;
  }

  static boolean isLost(byte[] rows, int start) {
    return rows[start] == LOST_MARK;
  }

  /** Some bytes as a row of one cell. */
  static byte[] withEnd(byte[] bytes) {
    byte[] row = Arrays.copyOf(bytes, bytes.length + 1);
    row[bytes.length] = GroupNames.END;
    return row;
  }

  /** Where the cell begins that comes so many after the one at a place. */
  static int skip(byte[] rows, int start, int cells) {
    int at = isLost(rows, start) ? start + 1 : start;
    for (int left = cells; left > 0; at++) {
      left -= Byte.compareUnsigned(rows[at], BAD_MARK) >= 0 ? 1 : 0;
    }
    return at;
  }

  static Object cell(byte[] rows, int start, int column) {
    int from = skip(rows, start, column);
    int mark = skip(rows, from, 1) - 1;
    if (rows[mark] == GroupNames.END) {
      return new String(rows, from, mark - from, UTF_8);
    }
    return rows[mark] == BAD_MARK ? BAD : null;
  }

  /** Some cells of a row, as a row of their own. */
  static byte[] project(byte[] row, List<Integer> columns) {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    for (int column : columns) {
      int from = skip(row, 0, column);
      part.write(row, from, skip(row, from, 1) - from);
    }
    return part.toByteArray();
  }

  static boolean hasBad(byte[] row) {
    return has(row, BAD_MARK);
  }

  static boolean hasNull(byte[] row) {
    return has(row, GroupNames.NULL);
  }

  private static boolean has(byte[] row, byte mark) {
    for (byte each : row) {
      if (each == mark) {
        return true;
      }
    }
    return false;
  }
}
