package dev.weir.query.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;

/** Text that stands in the place of data which Weir cannot see. */
public final class OpaqueText {

  /** Debezium's mark for a large column that a change did not send again. */
  static final String UNAVAILABLE = "__debezium_unavailable_value";

  public static final int SHORTEST_MARK = 28;

  /** In a column of text, of bytes in either spelling, or of PostgreSQL's hstore. */
  private static final Set<String> MARKS =
      Set.of(
          UNAVAILABLE,
          Base64.getEncoder().encodeToString(UNAVAILABLE.getBytes(ISO_8859_1)),
          HexFormat.of().formatHex(UNAVAILABLE.getBytes(ISO_8859_1)),
          "{\"%1$s\":\"%1$s\"}".formatted(UNAVAILABLE));

  /** A brace before a quote, a space or a line's end, or a bracket before a brace. */
  private static final Pattern IN_BASE64 = Pattern.compile("eyJ|eyAi|ewo[gJi]|ew0K|W3s[iK]");

  /** A bit for each of their lengths, modulo 64. */
  private static final long LENGTHS = MARKS.stream().mapToLong(mark -> 1L << mark.length()).sum();

  private OpaqueText() {}

  /** Whether it is a mark, and so no value of any field. */
  public static boolean isUnavailable(String text) {
    return mayBeMark(text.length()) && MARKS.contains(text);
  }

  /** The same for UTF-8. It allocates nothing for text that is plainly none. */
  public static boolean isUnavailable(byte[] buffer, int start, int end) {
    return mayBeMark(end - start)
        && "_X5{".indexOf(buffer[start]) >= 0
        && isUnavailable(new String(buffer, start, end - start, ISO_8859_1));
  }

  /** Whether a mark is anywhere in some UTF-8. */
  public static boolean holdsMark(byte[] text) {
    return MARKS.stream().anyMatch(new String(text, ISO_8859_1)::contains);
  }

  private static boolean mayBeMark(int length) {
    return (LENGTHS >> length & 1) != 0 && length < 2 * Long.SIZE;
  }

  /**
   * Whether a path that meets this text may have a value beyond it: it is a mark, or begins as a
   * JSON object or array does, even one that is quoted again or in Base64. Other text, such as
   * "unknown" in place of an object, has no members.
   */
  public static boolean mayHaveMembers(String text) {
    String start = text.stripLeading();
    return start.startsWith("{")
        || start.startsWith("[")
        || start.startsWith("\"{")
        || start.startsWith("\"[")
        || IN_BASE64.matcher(start).lookingAt()
        || isUnavailable(text);
  }
}
