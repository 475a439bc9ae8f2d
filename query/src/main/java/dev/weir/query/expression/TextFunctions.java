package dev.weir.query.expression;

import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.calcite.linq4j.function.SemiStrict;
import org.apache.calcite.linq4j.function.Strict;

/**
 * Functions that search or cut text, as Flink defines them. Each takes linear time, even if an
 * event gives every operand. Generated code calls them.
 */
public final class TextFunctions {

  /** Up to this length the JDK's search is quicker, and its worst case is a small multiple. */
  private static final int SHORT_TEXT = 16;

  /** Patterns are constants of the job, so this cannot grow with the input. */
  private static final Map<String, Predicate<String>> LIKES = new ConcurrentHashMap<>();

  private static final Map<String, Predicate<String>> LIKES_IN_ANY_CASE = new ConcurrentHashMap<>();

  /**
   * The JDK copies the whole text for each letter that grows when its case changes, as ß and İ do,
   * and reads a whole word for each Σ. So it is given no more than this at a time.
   */
  private static final int PIECE = 256;

  /** Up to this length the JDK says which Σ ends a word. Its rule differs in rare cases. */
  private static final int LONGEST_FOR_JDK_SIGMA = 64;

  private static final Pattern FINAL_SIGMA = Pattern.compile("(?<=[\\p{L}\\p{M}])Σ(?!\\p{L})");

  /** The most characters by which replacing may lengthen a text. */
  private static final int MOST_GROWTH = 4 << 20;

  private TextFunctions() {}

  /** Throws if that would make the text too long. An empty text is found at every place. */
  @Strict
  public static String replace(String text, String sought, String replacement) {
    long growth = (long) replacement.length() - sought.length();
    if (sought.isEmpty()) {
      checkGrowth(growth * (text.length() + 1));
    } else if (growth * text.length() > MOST_GROWTH) {
      long found = 0;
      for (int at = text.indexOf(sought);
          at >= 0;
          at = text.indexOf(sought, at + sought.length())) {
        checkGrowth(++found * growth);
      }
    }
    return text.replace(sought, replacement);
  }

  static void checkGrowth(long characters) {
    if (characters > MOST_GROWTH) {
      throw new IllegalArgumentException("replacing would make the text too long");
    }
  }

  @Strict
  public static String upper(String text) {
    return byPieces(text, piece -> piece.toUpperCase(Locale.ROOT));
  }

  /** Only Σ depends on its neighbours, so it is changed before the text is cut. */
  @Strict
  public static String lower(String text) {
    String withoutSigma =
        text.length() <= LONGEST_FOR_JDK_SIGMA || text.indexOf('Σ') < 0
            ? text
            : FINAL_SIGMA.matcher(text).replaceAll("ς").replace('Σ', 'σ');
    return byPieces(withoutSigma, piece -> piece.toLowerCase(Locale.ROOT));
  }

  private static String byPieces(String text, UnaryOperator<String> change) {
    if (text.length() <= PIECE) {
      return change.apply(text);
    }
    StringBuilder changed = new StringBuilder(text.length());
    for (int start = 0, end; start < text.length(); start = end) {
      end = Math.min(text.length(), start + PIECE);
      end += end < text.length() && Character.isHighSurrogate(text.charAt(end - 1)) ? 1 : 0;
      changed.append(change.apply(text.substring(start, end)));
    }
    return changed.toString();
  }

  /** Takes a pattern from {@link LikePattern#withBackslashes}. */
  @Strict
  public static boolean like(String text, String pattern) {
    Predicate<String> known = LIKES.get(pattern);
    return (known != null ? known : learn(LIKES, pattern, true)).test(text);
  }

  @Strict
  public static boolean likeInAnyCase(String text, String pattern) {
    Predicate<String> known = LIKES_IN_ANY_CASE.get(pattern);
    return (known != null ? known : learn(LIKES_IN_ANY_CASE, pattern, false)).test(text);
  }

  private static Predicate<String> learn(
      Map<String, Predicate<String>> known, String pattern, boolean caseSensitive) {
    return known.computeIfAbsent(pattern, like -> LikePattern.compile(like, caseSensitive));
  }

  /** Places count from 1, or back from the end if negative, and 0 is the first as well. */
  @SemiStrict
  public static String substring(String text, long place, long length) {
    if (length < 0) {
      return null;
    }
    long start = place < 0 ? text.length() + place : Math.max(0, place - 1);
    return start < 0 || start >= text.length()
        ? ""
        : text.substring((int) start, (int) (start + Math.min(length, text.length() - start)));
  }

  /** The place, from 1, of an occurrence, or 0. A negative start searches back from the end. */
  @Strict
  public static int position(String sought, String text, long from, long occurrence) {
    if (occurrence <= 0) {
      throw new IllegalArgumentException("occurrences count from 1");
    }
    if (from == 0 || from < -text.length() || from > text.length() + 1L) {
      return 0;
    }
    if (from > 0) {
      return 1 + indexOf(sought, text, (int) from - 1, occurrence);
    }
    int fromEnd = indexOf(reversed(sought), reversed(text), (int) -from - 1, occurrence);
    return fromEnd < 0 ? 0 : text.length() - fromEnd - sought.length() + 1;
  }

  private static String reversed(String text) {
    return new StringBuilder(text).reverse().toString();
  }

  /** One of the parts between separators, counting from 0, or null. */
  @SemiStrict
  public static String splitIndex(String text, String separator, long index) {
    if (index < 0 || text.isEmpty() || separator.isEmpty()) {
      return null;
    }
    int start = 0;
    for (long part = 0; part < index; part++) {
      int found = indexOf(separator, text, start, 1);
      if (found < 0) {
        return null;
      }
      start = found + separator.length();
    }
    int end = indexOf(separator, text, start, 1);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  /** The search of Knuth, Morris and Pratt. Occurrences may overlap. */
  private static int indexOf(String sought, String text, int from, long occurrence) {
    if (sought.isEmpty()) {
      return occurrence - 1 <= text.length() - from ? (int) (from + occurrence - 1) : -1;
    }
    if (occurrence == 1 && sought.length() <= SHORT_TEXT) {
      return text.indexOf(sought, from);
    }
    // For each prefix of what is sought, the length of the longest shorter one that also ends it.
    int[] borders = new int[sought.length()];
    for (int at = 1; at < borders.length; at++) {
      borders[at] = extend(sought, borders, borders[at - 1], sought.charAt(at));
    }
    long left = occurrence;
    for (int at = from, matched = 0; at < text.length(); at++) {
      matched = extend(sought, borders, matched, text.charAt(at));
      if (matched == sought.length() && --left == 0) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  /** How much of what is sought is matched after one more character. */
  private static int extend(String sought, int[] borders, int matched, char next) {
    int length = matched;
    while (length > 0 && (length == sought.length() || sought.charAt(length) != next)) {
      length = borders[length - 1];
    }
    return sought.charAt(length) == next ? length + 1 : 0;
  }

  /** Removes any of some characters from one end or both. */
  @Strict
  public static String trim(boolean leading, boolean trailing, String characters, String text) {
    BitSet unwanted = new BitSet();
    for (int i = 0; i < characters.length(); i++) {
      unwanted.set(characters.charAt(i));
    }
    int start = 0;
    int end = text.length();
    while (leading && start < end && unwanted.get(text.charAt(start))) {
      start++;
    }
    while (trailing && start < end && unwanted.get(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }
}
