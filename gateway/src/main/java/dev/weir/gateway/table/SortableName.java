package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.util.Arrays;

/**
 * Spells a group's values as bytes that sort as the values do, null first.
 *
 * <p>Each UTF-16 unit is written as UTF-8 would write it alone, which keeps Java's order and half a
 * surrogate pair. Each byte is then raised by two, which leaves 0 for null and 1 for a value's end.
 */
public final class SortableName {

  private static final byte NULL = 0;
  private static final byte END = 1;
  private static final int RAISED = 2;

  private SortableName() {}

  public static byte[] spell(String... values) {
    int most = 0;
    for (String value : values) {
      most += 1 + (value == null ? 0 : 3 * value.length());
    }
    byte[] name = new byte[most];
    int at = 0;
    for (String value : values) {
      for (int i = 0; value != null && i < value.length(); i++) {
        at = put(value.charAt(i), name, at);
      }
      name[at++] = value == null ? NULL : END;
    }
    return Arrays.copyOf(name, at);
  }

  private static int put(char unit, byte[] name, int at) {
    if (unit < 0x80) {
      name[at] = (byte) (RAISED + unit);
      return at + 1;
    }
    if (unit < 0x800) {
      name[at++] = (byte) (RAISED + (0xC0 | unit >> 6));
    } else {
      name[at++] = (byte) (RAISED + (0xE0 | unit >> 12));
      name[at++] = (byte) (RAISED + (0x80 | (unit >> 6 & 0x3F)));
    }
    name[at] = (byte) (RAISED + (0x80 | (unit & 0x3F)));
    return at + 1;
  }

  /** The same for one of the engine's names, without making strings. Null unless it is ASCII. */
  public static byte[] respell(GroupNames names, int number) {
    byte[] name = Arrays.copyOfRange(names.buffer(), names.start(number), names.start(number + 1));
    for (int at = 0; at < name.length; at++) {
      if (name[at] >= 0) {
        name[at] = (byte) (name[at] + RAISED);
      } else if (name[at] == GroupNames.END || name[at] == GroupNames.NULL) {
        name[at] = name[at] == GroupNames.END ? END : NULL;
      } else {
        return null;
      }
    }
    return name;
  }

  /** Eight bytes from a place on, as a number that sorts as they do, unsigned. */
  static long wordAt(byte[] name, int place) {
    long word = 0;
    for (int at = place; at < place + Long.BYTES; at++) {
      word = word << Byte.SIZE | (at < name.length ? Byte.toUnsignedInt(name[at]) : 0);
    }
    return word;
  }

  /** Where the value that begins at a place ends, which is where the next begins. */
  public static int endOfValue(byte[] name, int from, int limit) {
    int at = from;
    while (at < limit && Byte.toUnsignedInt(name[at]) > END) {
      at++;
    }
    return Math.min(limit, at + 1);
  }

  /** So many values. Any bytes give some, since a saved table may be junk. */
  public static String[] values(byte[] name, int from, int limit, int count) {
    String[] values = new String[count];
    for (int position = 0; position < count; position++) {
      int to = endOfValue(name, from, limit);
      values[position] = to == from || name[to - 1] == NULL ? null : text(name, from, to - 1);
      from = to;
    }
    return values;
  }

  private static String text(byte[] name, int from, int to) {
    char[] units = new char[to - from];
    int count = 0;
    for (int at = from; at < to; at++) {
      int bits = Byte.toUnsignedInt(name[at]) - RAISED;
      if ((bits & 0xC0) == 0x80 && count > 0) {
        units[count - 1] = (char) (units[count - 1] << 6 | (bits & 0x3F));
      } else {
        units[count++] = (char) (bits < 0x80 ? bits : bits & 0x1F);
      }
    }
    return new String(units, 0, count);
  }
}
