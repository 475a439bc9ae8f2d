package dev.weir.query.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Turns a LIKE pattern into one for the JDK's engine that takes linear time. Each piece between two
 * {@code %} is taken where it first fits, in an atomic group, since a later place could only leave
 * less room for the rest. Without that, time grows by a power of the text for each {@code %}.
 */
final class LikePattern {

  private LikePattern() {}

  /**
   * The regular expression that a whole text must match.
   *
   * @param escape null if there is none
   */
  static String toRegex(String like, String escape, boolean caseSensitive) {
    List<String> pieces = pieces(like, escape);
    StringBuilder regex = new StringBuilder(caseSensitive ? "(?s)" : "(?si)").append(pieces.get(0));
    for (int i = 1; i < pieces.size(); i++) {
      regex.append(i == pieces.size() - 1 ? ".*" + pieces.get(i) : "(?>.*?" + pieces.get(i) + ")");
    }
    return regex.toString();
  }

  private static List<String> pieces(String like, String escape) {
    if (escape != null && escape.length() != 1) {
      throw new ExpressionException("ESCAPE takes one character. Write it as in ESCAPE '!'.");
    }
    int escaping = escape == null ? -1 : escape.charAt(0);
    List<String> pieces = new ArrayList<>();
    StringBuilder piece = new StringBuilder();
    for (var signs = like.codePoints().iterator(); signs.hasNext(); ) {
      int sign = signs.nextInt();
      if (sign == escaping) {
        int escaped = signs.hasNext() ? signs.nextInt() : -1;
        if (escaped != '%' && escaped != '_' && escaped != escaping) {
          throw new ExpressionException(
              "only %%, _ or itself may follow the escape character. Write %s twice."
                  .formatted(escape));
        }
        piece.append(Pattern.quote(Character.toString(escaped)));
      } else if (sign == '%') {
        pieces.add(piece.toString());
        piece.setLength(0);
      } else {
        piece.append(sign == '_' ? "." : Pattern.quote(Character.toString(sign)));
      }
    }
    pieces.add(piece.toString());
    return pieces;
  }
}
