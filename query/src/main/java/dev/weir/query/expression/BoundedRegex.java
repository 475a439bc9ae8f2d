package dev.weir.query.expression;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A regular expression with RE2's meaning, whose time is linear in the text. Any thread may use it.
 *
 * <p>RE2/J alone guarantees that, but on everyday patterns the JDK's backtracking engine is several
 * times faster (journal/regular-expressions.md). So the JDK's is tried first where the two must
 * agree: on printable ASCII, with a pattern that repeats no group and so needs no stack. It gets a
 * fixed number of steps for each character, after which RE2/J starts again.
 */
final class BoundedRegex {

  private static final int STEPS_PER_CHARACTER = 40;

  /** Enough to replace in any text of 200 characters, even if each match reads to its end. */
  private static final int SPARE_STEPS_TO_REPLACE = 100_000;

  /** One character, or one of a class. Classes neither nest nor intersect. */
  private static final String ATOM =
      "(?:[ -~&&[^\\\\\\[\\](){}|^$*+?]]|\\\\[\\p{Punct}dDwWsS]"
          + "|\\[\\^?+(?:[ -~&&[^\\\\\\[\\]&]]|&(?!&)|\\\\\\p{Punct}|\\\\[dws](?!-[^]]))++])";

  private static final String REPEAT = "(?:[*+?]|\\{(?:0|[1-9]\\d*+)(?:,(?:[1-9]\\d*+)?)?})\\??+";

  /** The part of the syntax that both engines share, in which a group is at most optional. */
  private static final Pattern PORTABLE =
      Pattern.compile(
          "(?:\\(\\?i\\))?+(?:"
              + ATOM
              + "(?:"
              + REPEAT
              + ")?+|\\((?:\\?:)?+|\\)\\??+|[|^$]|\\\\b)*+");

  private final com.google.re2j.Pattern linear;

  /** Null if the pattern is not portable. */
  private final Pattern backtracking;

  /** Thrown without a stack trace, since it is only a way out of the matcher. */
  private static final class GaveUp extends RuntimeException {

    private static final long serialVersionUID = 1;

    GaveUp() {
      super(null, null, false, false);
    }
  }

  /**
   * Text that gives up when it has been read too often, or perhaps at a character that is not
   * plain.
   */
  private static final class MeteredText implements CharSequence {

    private final String text;
    private final boolean plainOnly;
    private long stepsLeft;

    MeteredText(String text, boolean plainOnly, int spareSteps) {
      this.text = text;
      this.plainOnly = plainOnly;
      stepsLeft = STEPS_PER_CHARACTER * (text.length() + 1L) + spareSteps;
    }

    @Override
    public char charAt(int index) {
      char read = text.charAt(index);
      if (--stepsLeft < 0 || (plainOnly && (read < ' ' || read > '~'))) {
        throw new GaveUp();
      }
      return read;
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  /** Throws RE2/J's own exception if the pattern is not in RE2's syntax. */
  BoundedRegex(String regex) {
    linear = com.google.re2j.Pattern.compile(regex);
    backtracking = PORTABLE.matcher(regex).matches() ? compileOrNull(regex) : null;
  }

  private static Pattern compileOrNull(String regex) {
    try {
      return Pattern.compile(regex);
    } catch (PatternSyntaxException onlyRe2AcceptsIt) {
      return null;
    }
  }

  int groupCount() {
    return linear.groupCount();
  }

  /** Whether it tries the JDK's engine at all. */
  boolean isPortable() {
    return backtracking != null;
  }

  /** Whether some part of the text matches. */
  boolean isFoundIn(String text) {
    try {
      return backtracking == null ? linear.matcher(text).find() : metered(text).find();
    } catch (GaveUp e) {
      return linear.matcher(text).find();
    }
  }

  /** A group of the first match, or null. */
  String extract(String text, int group) {
    if (backtracking == null) {
      return extractLinearly(text, group);
    }
    try {
      Matcher matcher = metered(text);
      return matcher.find() ? matcher.group(group) : null;
    } catch (GaveUp e) {
      return extractLinearly(text, group);
    }
  }

  private Matcher metered(String text) {
    return backtracking.matcher(new MeteredText(text, true, 0));
  }

  private String extractLinearly(String text, int group) {
    var matcher = linear.matcher(text);
    return matcher.find() ? matcher.group(group) : null;
  }

  /**
   * Replaces every match with text that is taken literally. Each search is linear, but may read to
   * the end to rule out a longer match, so all of them together have a budget of steps.
   *
   * @throws IllegalArgumentException if that is used up or the text grows too long, which depends
   *     only on the text
   */
  String replaceAll(String text, String replacement) {
    try {
      var matcher = linear.matcher(new MeteredText(text, false, SPARE_STEPS_TO_REPLACE));
      StringBuilder replaced = new StringBuilder();
      int copied = 0;
      while (matcher.find()) {
        replaced.append(text, copied, matcher.start()).append(replacement);
        copied = matcher.end();
        TextFunctions.checkGrowth(replaced.length() - copied);
      }
      return replaced.append(text, copied, text.length()).toString();
    } catch (GaveUp e) {
      throw new IllegalArgumentException("replacing would take too long", e);
    }
  }
}
