package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.job.Field;
import java.util.List;

/** Finds which of a job's fields a member's name stands for. Field names are printable ASCII. */
final class FieldNames {

  static final int NONE = -1;

  private final byte[][] names;

  /** For each first byte of a spelling, a bit for each field that it could begin. */
  private final long[] byFirstByte = new long[256];

  FieldNames(List<Field> fields) {
    names = fields.stream().map(field -> field.name().getBytes(US_ASCII)).toArray(byte[][]::new);
    for (int field = 0; field < names.length; field++) {
      byFirstByte[names[field][0]] |= 1L << field;
      byFirstByte['\\'] |= 1L << field;
    }
  }

  /** The field named by the string whose opening quote is at a position, or {@link #NONE}. */
  int find(byte[] buffer, int quote, int end) {
    for (long left = byFirstByte[buffer[quote + 1] & 0xFF]; left != 0; left &= left - 1) {
      int field = Long.numberOfTrailingZeros(left);
      if (match(names[field], buffer, quote, end) != Tokens.BAD) {
        return field;
      }
    }
    return NONE;
  }

  /** The position after a string that spells a name, with or without escapes; or else BAD. */
  static int match(byte[] name, byte[] buffer, int quote, int end) {
    int at = quote + 1;
    for (byte letter : name) {
      if (at < end && buffer[at] == letter) {
        at++;
      } else if (at < end && buffer[at] == '\\' && Escapes.unit(buffer, at, end) == letter) {
        at += Escapes.length(buffer, at);
      } else {
        return Tokens.BAD;
      }
    }
    return at < end && buffer[at] == '"' ? at + 1 : Tokens.BAD;
  }
}
