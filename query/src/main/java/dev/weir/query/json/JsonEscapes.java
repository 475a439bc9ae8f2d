package dev.weir.query.json;

/** The backslash escapes of JSON strings. */
final class JsonEscapes {

  private static final String LETTERS = "\"\\/bfnrt";
  private static final String MEANINGS = "\"\\/\b\f\n\r\t";
  private static final int REPLACEMENT = 0xFFFD;

  private JsonEscapes() {}

  /** The UTF-16 unit that the escape at a backslash stands for, or -1 if it is not an escape. */
  static int unit(byte[] buffer, int at, int end) {
    if (at + 2 > end) {
      return -1;
    }
    if (buffer[at + 1] != 'u') {
      int letter = LETTERS.indexOf(buffer[at + 1]);
      return letter < 0 ? -1 : MEANINGS.charAt(letter);
    }
    if (at + 6 > end) {
      return -1;
    }
    int unit = 0;
    for (int i = at + 2; i < at + 6; i++) {
      // A bad digit gives -1, which keeps the result negative.
      unit = (unit << 4) | Character.digit(buffer[i] & 0xFF, 16);
    }
    return Math.max(unit, -1);
  }

  /** The length of the well-formed escape at a backslash. */
  static int length(byte[] buffer, int at) {
    return buffer[at + 1] == 'u' ? 6 : 2;
  }

  /**
   * Writes the inside of a string as UTF-8, which is never longer. Half a surrogate pair is legal
   * JSON but has no UTF-8, and becomes U+FFFD.
   *
   * @param keepsHalves whether such a half gets three bytes of its own instead, as in WTF-8
   * @return the length written, or -1 at a bad escape
   */
  static int unescape(byte[] buffer, int start, int end, byte[] into, boolean keepsHalves) {
    int length = 0;
    for (int at = start; at < end; ) {
      if (buffer[at] != '\\') {
        into[length++] = buffer[at++];
        continue;
      }
      int codePoint = unit(buffer, at, end);
      if (codePoint < 0) {
        return -1;
      }
      at += length(buffer, at);
      char high = (char) codePoint;
      if (Character.isSurrogate(high)) {
        char low = (char) (at < end && buffer[at] == '\\' ? unit(buffer, at, end) : -1);
        boolean paired = Character.isSurrogatePair(high, low);
        codePoint = paired ? Character.toCodePoint(high, low) : keepsHalves ? high : REPLACEMENT;
        at += paired ? 6 : 0;
      }
      length = Utf8.write(codePoint, into, length);
    }
    return length;
  }

  /** Up to a hundred characters of a well-formed string. Only those in ASCII are read rightly. */
  static String startOfText(byte[] buffer, int quote, int end) {
    StringBuilder text = new StringBuilder();
    for (int at = quote + 1; buffer[at] != '"' && text.length() < 100; ) {
      boolean isEscape = buffer[at] == '\\';
      text.append((char) (isEscape ? unit(buffer, at, end) : buffer[at]));
      at += isEscape ? length(buffer, at) : 1;
    }
    return text.toString();
  }
}
