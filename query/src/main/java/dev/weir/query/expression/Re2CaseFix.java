package dev.weir.query.expression;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * RE2/J merges alternatives that begin with the same letter, even if only one of them ignores its
 * case, so that {@code A\d|[Aa]x} does not match {@code ax}. It leaves those alone that begin with
 * an empty group. Without merging, a long list of words can be hundreds of times slower, so other
 * patterns stay as written.
 */
final class Re2CaseFix {

  /** As in {@code A|a}, a letter by its code, or a flag that holds for only part of the pattern. */
  private static final Pattern MAY_MIX_CASES =
      Pattern.compile(
          "(?siu)(\\p{L})]?\\|\\[?\\1]?(?![^|)])|\\\\[x1-7]"
              + "|(?!^\\(\\?[a-z]+\\))\\(\\?[-msu]*i");

  /** A quotation, an escape, a class, or else a bar that separates alternatives. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?+]?+(?:\\[:\\^?\\w+:]|\\\\.|[^]])*+]|(\\|)");

  static {
    closeOrbitsOfNewLetters();
  }

  private Re2CaseFix() {}

  /**
   * RE2/J goes round a letter's cases until it is back at the first. Nine old Cyrillic forms are
   * newer than its table, and lead to letters that never lead back. So each is its own only case.
   */
  private static void closeOrbitsOfNewLetters() {
    try {
      var table = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
      table.setAccessible(true);
      char[] nextCase = (char[]) table.get(null);
      for (char letter = 0x1C80; letter <= 0x1C88; letter++) {
        nextCase[letter] = letter;
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This is not the version of RE2/J that Weir was built with", e);
    }
  }

  /** Throws RE2/J's own exception if the pattern is not in RE2's syntax. */
  static com.google.re2j.Pattern compile(String regex) {
    var asWritten = com.google.re2j.Pattern.compile(regex);
    if (!MAY_MIX_CASES.matcher(regex).find()
        && TOKEN.matcher(regex).results().noneMatch(token -> mayBeOneLetter(token.group()))) {
      return asWritten;
    }
    return com.google.re2j.Pattern.compile(
        TOKEN.matcher(regex).replaceAll(token -> token.group(1) == null ? "$0" : "|(?:)"));
  }

  /** Whether it is a class that holds nothing of ASCII but one letter, however it is spelt. */
  private static boolean mayBeOneLetter(String token) {
    if (!token.startsWith("[")) {
      return false;
    }
    List<String> held =
        IntStream.range(0, 128)
            .mapToObj(Character::toString)
            .filter(com.google.re2j.Pattern.compile(token)::matches)
            .toList();
    return held.stream()
        .allMatch(each -> Character.isLetter(each.charAt(0)) && each.equalsIgnoreCase(held.get(0)));
  }
}
