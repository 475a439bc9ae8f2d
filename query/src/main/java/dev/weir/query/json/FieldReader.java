package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import java.util.Arrays;

/**
 * Sets one field of an {@link Event} from raw bytes, if they hold a legal value for it. Nothing is
 * assumed about the bytes. One thread owns an instance.
 */
public final class FieldReader {

  private final int index;
  private final Field field;
  private final byte[][] values;

  /** Holds text that had escapes. It grows to the longest such text and is then reused. */
  private byte[] unescaped = new byte[64];

  public FieldReader(int index, Field field) {
    this.index = index;
    this.field = field;
    this.values = field.values().stream().map(v -> v.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** Reads the JSON value that begins at a position, in an event that stops at {@code end}. */
  public boolean readJson(byte[] buffer, int at, int end, Event into) {
    if (at >= end) {
      return false;
    }
    if (field.type() == Field.Type.TEXT) {
      return buffer[at] == '"' && readString(buffer, at, end, into);
    }
    int after = Tokens.integer(buffer, at, end);
    if (after == Tokens.BAD || after == end) {
      return false;
    }
    boolean whole = buffer[after] != '.' && buffer[after] != 'e' && buffer[after] != 'E';
    return whole && setInteger(buffer, at, after, into);
  }

  /** Reads a part of a key, which has no quotes or escapes. */
  public boolean readBare(byte[] buffer, int start, int end, boolean ascii, Event into) {
    if (field.type() == Field.Type.TEXT) {
      return (ascii || Utf8.isValid(buffer, start, end)) && setText(buffer, start, end, into);
    }
    return Tokens.integer(buffer, start, end) == end && setInteger(buffer, start, end, into);
  }

  private boolean readString(byte[] buffer, int quote, int end, Event into) {
    int after = Tokens.string(buffer, quote, end);
    if (after == Tokens.BAD) {
      return false;
    }
    int start = quote + 1;
    int stop = after - 1;
    if (!hasBackslash(buffer, start, stop)) {
      return setText(buffer, start, stop, into);
    }
    int room = stop - start + Decoder.PADDING;
    if (unescaped.length < room) {
      unescaped = new byte[Math.max(room, 2 * unescaped.length)];
    }
    return setText(unescaped, 0, Escapes.unescape(buffer, start, stop, unescaped), into);
  }

  private static boolean hasBackslash(byte[] buffer, int start, int end) {
    for (int at = start; at < end; at += Long.BYTES) {
      long marks = Words.firstEqual(Words.load(buffer, at), '\\');
      if (marks != 0) {
        return at + Words.first(marks) < end;
      }
    }
    return false;
  }

  private boolean setText(byte[] buffer, int start, int end, Event into) {
    if (end <= start || !isListed(buffer, start, end)) {
      return false;
    }
    into.setText(index, buffer, start, end - start);
    return true;
  }

  private boolean isListed(byte[] buffer, int start, int end) {
    for (byte[] value : values) {
      if (Arrays.equals(value, 0, value.length, buffer, start, end)) {
        return true;
      }
    }
    return values.length == 0;
  }

  private boolean setInteger(byte[] buffer, int start, int end, Event into) {
    boolean negative = buffer[start] == '-';
    int first = negative ? start + 1 : start;
    if (end - first > 19) {
      return false;
    }
    long magnitude = 0; // Nineteen digits fit in 64 bits, unsigned.
    for (int at = first; at < end; at++) {
      magnitude = magnitude * 10 + (buffer[at] - '0');
    }
    long value = negative ? -magnitude : magnitude;
    boolean overflowed = negative ? value > 0 : value < 0;
    if (overflowed || value < field.min() || value > field.max()) {
      return false;
    }
    into.setNumber(index, value);
    return true;
  }
}
