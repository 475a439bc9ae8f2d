package dev.weir.query.json;

import java.util.List;

/**
 * Tells which of up to 64 names a JSON string spells. No name has a character that must be escaped.
 */
final class FieldNameMatcher {

  static final int NONE = -1;

  /** Each name with its closing quote. */
  private final ByteLiteral[] names;

  /** For a hash of a string's first two bytes, a bit for each name that it could spell. */
  private final long[] candidates = new long[256];

  FieldNameMatcher(List<String> plainNames) {
    names =
        plainNames.stream().map(name -> new ByteLiteral(name + '"')).toArray(ByteLiteral[]::new);
    for (int i = 0; i < names.length; i++) {
      candidates[hash(names[i].byteAt(0), names[i].byteAt(1))] |= 1L << i;
      candidates[hash(names[i].byteAt(0), '\\')] |= 1L << i;
      candidates[hash('\\', 'u')] |= 1L << i;
    }
  }

  /** The index of the name that the string at an opening quote spells, or {@link #NONE}. */
  int find(byte[] buffer, int quote, int end) {
    int start = quote + 1;
    for (long left = candidates[hash(buffer[start], buffer[start + 1])];
        left != 0;
        left &= left - 1) {
      int index = Long.numberOfTrailingZeros(left);
      if (names[index].isAt(buffer, start, end) || isEscapedAt(names[index], buffer, start, end)) {
        return index;
      }
    }
    return NONE;
  }

  private static boolean isEscapedAt(ByteLiteral name, byte[] buffer, int start, int end) {
    int at = start;
    for (int i = 0; i < name.length() - 1; i++) {
      if (at < end && buffer[at] == name.byteAt(i)) {
        at++;
      } else if (at < end
          && buffer[at] == '\\'
          && JsonEscapes.unit(buffer, at, end) == name.byteAt(i)) {
        at += JsonEscapes.length(buffer, at);
      } else {
        return false;
      }
    }
    return at < end && buffer[at] == '"';
  }

  private static int hash(int first, int second) {
    return (first * 31 + second) & 0xFF;
  }
}
