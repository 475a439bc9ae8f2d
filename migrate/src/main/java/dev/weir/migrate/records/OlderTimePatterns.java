package dev.weir.migrate.records;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The patterns of TO_TIMESTAMP that earlier releases could misread. */
final class OlderTimePatterns {

  private static final Pattern TOKEN = Pattern.compile("'(?:[^']|'')*+'|\\w*\\(|[),]");

  /** From the coarsest part to the finest, and then the offset. */
  private static final String ORDER = "yuMdDEHahmsSXxZO";

  private static final String DATE = "[yu](Md|D)E?";
  private static final String TIME = "(H|ah)(m(sS?)?)?";

  /** The letters, in that order, of those that were read whole. An offset needed all the rest. */
  private static final Pattern WHOLE =
      Pattern.compile("%1$s(%2$s[XxZO]?)?|[yu]M?|(Md)?(%2$s)?".formatted(DATE, TIME));

  /** A month, a day of the week, a half of the day or a zone, in letters. */
  private static final Pattern NAME = Pattern.compile("MMM|LLL|[EaBz]");

  private OlderTimePatterns() {}

  /** Up to format 6, a name in another case than the usual made the time null. */
  static boolean readsAName(String expression) {
    return patternsIn(expression).stream()
        .anyMatch(each -> NAME.matcher(each.replaceAll("''.*?''", " ")).find());
  }

  /** Up to format 5. It takes an expression as its formula prints it. */
  static boolean mayDropAPart(String expression) {
    return patternsIn(expression).stream().anyMatch(each -> !isWhole(each));
  }

  private static boolean isWhole(String pattern) {
    String letters =
        pattern
            .replaceAll("''.*?''", " ")
            .replaceAll(
                "([a-zA-Z])\\1*|.", "$1") // A part that occurs twice is a slip, as in HH:MM.
            .chars()
            .boxed()
            .sorted(Comparator.comparingInt(ORDER::indexOf))
            .map(Character::toString)
            .collect(Collectors.joining());
    boolean mayLackHalfDay = letters.contains("h") && pattern.contains("[");
    return WHOLE.matcher(letters).matches() && !mayLackHalfDay;
  }

  /** The literals in the second operand of each TO_TIMESTAMP. Other functions have patterns too. */
  private static List<String> patternsIn(String expression) {
    List<String> patterns = new ArrayList<>();
    Deque<String> open = new ArrayDeque<>(); // Each call, and a comma for each operand so far.
    for (Matcher tokens = TOKEN.matcher(expression); tokens.find(); ) {
      String token = tokens.group();
      if (token.startsWith("'")) {
        if (open.contains("TO_TIMESTAMP(,")) {
          patterns.add(token.substring(1, token.length() - 1));
        }
      } else if (token.endsWith("(")) {
        open.push(token);
      } else {
        String call = open.poll();
        if (token.equals(",")) {
          open.push(call + token);
        }
      }
    }
    return patterns;
  }
}
