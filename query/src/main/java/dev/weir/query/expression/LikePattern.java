package dev.weir.query.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Matches a LIKE pattern in linear time. Each piece between two {@code %} is taken where it first
 * fits, since a later place could only leave less room for the rest. Without that, time grows by a
 * power of the text for each {@code %}.
 */
final class LikePattern {

  /** Stands for {@code _} among a piece's code points. */
  private static final int ANY = -1;

  private LikePattern() {}

  /**
   * The same pattern with a backslash as its escape character.
   *
   * @param escape null if there is none
   */
  static String withBackslashes(String like, String escape) {
    return pieces(like, escape).stream()
        .map(piece -> piece.stream().map(LikePattern::escaped).collect(Collectors.joining()))
        .collect(Collectors.joining("%"));
  }

  private static String escaped(int sign) {
    return sign == ANY ? "_" : ("%_\\".indexOf(sign) < 0 ? "" : "\\") + Character.toString(sign);
  }

  /** The test of a whole text, for a pattern from {@link #withBackslashes}. */
  static Predicate<String> compile(String like, boolean caseSensitive) {
    Predicate<String> test = testOf(like, caseSensitive);
    return text -> test.test(MatchProgress.noted(text));
  }

  private static Predicate<String> testOf(String like, boolean caseSensitive) {
    List<List<Integer>> pieces = pieces(like, "\\");
    if (!pieces.stream().flatMap(List::stream).allMatch(LikePattern::isWhole)) {
      return toRegex(pieces, caseSensitive).asMatchPredicate();
    }
    String[] texts =
        pieces.stream()
            .map(piece -> piece.stream().map(Character::toString).collect(Collectors.joining()))
            .map(piece -> caseSensitive ? piece : lowerInAscii(piece))
            .toArray(String[]::new);
    return text -> hasInOrder(caseSensitive ? text : lowerInAscii(text), texts);
  }

  private static String lowerInAscii(String text) {
    char[] signs = text.toCharArray();
    for (int i = 0; i < signs.length; i++) {
      signs[i] = (char) (signs[i] - 'A') <= 'Z' - 'A' ? (char) (signs[i] + 'a' - 'A') : signs[i];
    }
    return new String(signs);
  }

  private static boolean isWhole(int sign) {
    return sign != ANY && Character.getType(sign) != Character.SURROGATE;
  }

  /** The first piece must begin the text, and the last must end it. */
  private static boolean hasInOrder(String text, String[] pieces) {
    String last = pieces[pieces.length - 1];
    if (pieces.length == 1) {
      return text.equals(last);
    } else if (!text.startsWith(pieces[0]) || !text.endsWith(last)) {
      return false;
    }
    int at = pieces[0].length();
    for (int i = 1; i < pieces.length - 1; i++) {
      int found = text.indexOf(pieces[i], at);
      if (found < 0) {
        return false;
      }
      at = found + pieces[i].length();
    }
    return at <= text.length() - last.length();
  }

  private static Pattern toRegex(List<List<Integer>> pieces, boolean caseSensitive) {
    StringBuilder regex = new StringBuilder(caseSensitive ? "(?s)" : "(?si)");
    regex.append(quoted(pieces.get(0)));
    for (int i = 1; i < pieces.size(); i++) {
      String piece = quoted(pieces.get(i));
      regex.append(i == pieces.size() - 1 ? ".*" + piece : "(?>.*?" + piece + ")");
    }
    return Pattern.compile(regex.toString());
  }

  private static String quoted(List<Integer> piece) {
    return piece.stream()
        .map(sign -> sign == ANY ? "." : Pattern.quote(Character.toString(sign)))
        .collect(Collectors.joining());
  }

  private static List<List<Integer>> pieces(String like, String escape) {
    if (escape != null && escape.length() != 1) {
      throw new ExpressionException("ESCAPE takes one character. Write it as in ESCAPE '!'.");
    }
    int escaping = escape == null ? -1 : escape.charAt(0);
    List<List<Integer>> pieces = new ArrayList<>();
    List<Integer> piece = new ArrayList<>();
    for (var signs = like.codePoints().iterator(); signs.hasNext(); ) {
      int sign = signs.nextInt();
      if (sign == escaping) {
        int escaped = signs.hasNext() ? signs.nextInt() : -1;
        if (escaped != '%' && escaped != '_' && escaped != escaping) {
          throw new ExpressionException(
              "only %%, _ or itself may follow the escape character. Write %s twice."
                  .formatted(escape));
        }
        piece.add(escaped);
      } else if (sign == '%') {
        pieces.add(List.copyOf(piece));
        piece.clear();
      } else {
        piece.add(sign == '_' ? ANY : sign);
      }
    }
    pieces.add(piece);
    return pieces;
  }
}
