package dev.weir.query.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedRegexTest {

  private static final List<String> PIECES =
      List.of(
          ("a a b A _ 1 - & . / ( ( ) ) (?: (?i) | | ^ $ * + ? ? {2} {0,2} {1,} {,1} { } [ ] [^ [ab]"
                  + " [^a] [a-z] [^a-z] [A-b] [\\w-] [a&] [^\\d/] \\w \\W \\d \\s \\S \\b \\B \\. \\- \\\\ (a|ab) (b*)"
                  + " k s [k-t] [^k] \\D [\\W1] [^\\S] [a&&b] \\n (?P<name> )? )?? *? +? {0} {7,} ab")
              .split(" ", -1));
  private static final List<String> CHARACTERS =
      List.of("a", "a", "a", "b", "b", "A", "B", "1", "_", " ", "-", "&", ".", "/", "\\", "]", "{");
  private static final List<String> ODD_CHARACTERS =
      List.of(
          "\n", "\r", "\u000B", "é", "\u0301", "\u212A", "\u017F", "\u0130", "😀", "\uD83D", "k",
          "a", "a", "b", "b", " ");

  @Test
  void randomPatternsFindWhatRe2Finds() {
    Random random = new Random(Long.getLong("weir.seed", 1));
    int portable = 0;
    for (int round = 0; round < Integer.getInteger("weir.rounds", 40_000); round++) {
      String regex = any(random, PIECES, 1 + random.nextInt(8));
      Pattern reference;
      try {
        reference = Pattern.compile(regex);
      } catch (PatternSyntaxException illFormed) {
        continue;
      }
      BoundedRegex bounded = new BoundedRegex(regex);
      portable += bounded.isPortable() ? 1 : 0;
      for (int i = 0; i < 20 && bounded.isPortable(); i++) {
        String text = any(random, i < 14 ? CHARACTERS : ODD_CHARACTERS, random.nextInt(12));
        assertSame(bounded, reference, text);
      }
    }
    assertThat(portable).isGreaterThan(5000);
  }

  @Test
  void nestedAndRepeatedGroupsCaptureWhatRe2Captures() {
    Random random = new Random(Long.getLong("weir.seed", 1));
    int portable = 0;
    for (int round = 0; round < Integer.getInteger("weir.rounds", 5000); round++) {
      String regex = (round % 5 == 0 ? "(?i)" : "") + nested(random, 2);
      BoundedRegex bounded = new BoundedRegex(regex);
      Pattern reference = Pattern.compile(regex);
      portable += bounded.isPortable() ? 1 : 0;
      for (int i = 0; i < 10 && bounded.isPortable(); i++) {
        List<String> signs = i < 8 ? List.of("a", "a", "b", "b", "A", " ") : ODD_CHARACTERS;
        assertSame(bounded, reference, any(random, signs, random.nextInt(16)));
      }
    }
    assertThat(portable).isGreaterThan(2000);
  }

  @Test
  void anAutomatonFindsWhatRe2FindsWhateverTheSyntax() {
    Random random = new Random(Long.getLong("weir.seed", 1));
    List<String> pieces =
        Stream.concat(
                PIECES.stream(),
                Stream.of("(?m)", "(?s)", "(?U)", "\\pL", "\\PL", "é", "😀", "\\A", "\\z"))
            .toList();
    int tried = 0;
    for (int round = 0; round < Integer.getInteger("weir.rounds", 10_000); round++) {
      String regex =
          round % 2 == 0 ? any(random, pieces, 1 + random.nextInt(8)) : nested(random, 2);
      Pattern reference;
      try {
        reference = Re2CaseFix.compile(regex);
      } catch (PatternSyntaxException illFormed) {
        continue;
      }
      BoundedRegex bounded = new BoundedRegex(regex);
      for (int i = 0; i < 6; i++, tried++) {
        String text = any(random, i < 3 ? CHARACTERS : ODD_CHARACTERS, random.nextInt(12));
        Matcher expected = reference.matcher(text);
        boolean found = expected.find();
        assertThat(bounded.isFoundByBits(text)).as("%s in '%s'", regex, text).contains(found);
        for (int group = 0; group <= reference.groupCount(); group++) {
          assertThat(bounded.extractByAutomaton(text, group))
              .as("group %d of %s in '%s'", group, regex, text)
              .isEqualTo(found ? expected.group(group) : null);
        }
        assertThat(bounded.replaceByAutomaton(text, "#"))
            .as("replacing %s in '%s'", regex, text)
            .isEqualTo(bounded.replaceLinearly(text, "#"));
      }
    }
    assertThat(tried).isGreaterThan(30_000);
  }

  /** Each match reads to the end of its line. Replay needs earlier builds' verdicts. */
  @Test
  void anAutomatonUsesUpTheBudgetForReplacingWhenRe2Does() {
    BoundedRegex regex = new BoundedRegex(".*z|[ab]");
    Set<Boolean> verdicts = new HashSet<>();
    for (int line = 14; line < 26; line++) {
      String text = ("a".repeat(line) + "\n").repeat(4000);
      boolean fits = catchThrowable(() -> regex.replaceLinearly(text, "")) == null;
      assertThat(catchThrowable(() -> regex.replaceByAutomaton(text, "")) == null)
          .as("lines of %d", line)
          .isEqualTo(fits);
      verdicts.add(fits);
    }
    assertThat(verdicts).hasSize(2);
  }

  @Test
  void aLongTextIsStillSearchedIfItsAutomatonOutgrowsItsMemory() {
    String match = "a" + "b".repeat(20) + "c";
    String text = any(new Random(1), List.of("a", "b"), 100_000);
    BoundedRegex regex = new BoundedRegex("a[ab]{20}c");

    assertThatThrownBy(() -> regex.extractByAutomaton(text, 0))
        .isInstanceOf(BacktrackingSearch.GaveUp.class);
    assertThat(regex.isFoundIn(text)).isFalse();
    assertThat(regex.extract(text + match, 0)).isEqualTo(match);
    assertThat(regex.replaceAll(text + match, "")).isEqualTo(text);
  }

  @Test
  void everyCharacterOfALongLiteralCounts() {
    String literal = "abcdefghij".repeat(7);
    BoundedRegex regex = new BoundedRegex(literal);

    assertThat(regex.extract("ab" + literal + "k", 0)).isEqualTo(literal);
    for (int at = 0; at < literal.length(); at++) {
      assertThat(regex.isFoundIn(literal.substring(0, at) + "x" + literal.substring(at + 1)))
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"(a){0}b", "b(a){0,0}", "(?:x(a)){0}b", "(a){0}(b)", "(x)?b"})
  void aGroupThatTakesNoPartIsNullInATextOfAnyLength(String pattern) {
    BoundedRegex regex = new BoundedRegex(pattern);

    for (String text : List.of("ab", "😀ab", "ab".repeat(40_000))) {
      assertThat(regex.extract(text, 0)).isEqualTo("b");
      assertThat(regex.extract(text, 1)).isNull();
    }
  }

  @Test
  void aGroupThatRepeatsVeryOftenNeedsNoDeepStack() {
    assertThat(new BoundedRegex("(/\\w)+$").extract("/a".repeat(100_000) + "/z", 1))
        .isEqualTo("/z");
  }

  /** The emoji leaves the text to RE2/J. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "A\\d|[Aa]\\w",
        "A\\d|(?i:a)\\w",
        "A\\d|(?:A|a)\\w",
        "A\\d|(?:A|[a])\\w",
        "A\\d|[aaA]\\w",
        "A\\d|[A-Aa]\\w",
        "[]|]|\\||\\Q|\\E|A\\d|[Aa]\\w"
      })
  void anAlternativeThatIgnoresCaseIsNotMergedWithOneThatHeedsIt(String regex) {
    assertThat(new BoundedRegex(regex).extract("(?:) ax", 0)).isEqualTo("ax");
    assertThat(new BoundedRegex(regex).extract("😀 (?:) ax", 0)).isEqualTo("ax");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\\x41\\x61]", "[\\101\\141]", "(?:\\x41|a)", "[^\\W\\d_B-Zb-z]"})
  void bothCasesOfALetterMayBeSpeltInRoundaboutWays(String letter) {
    assertThat(new BoundedRegex("A\\d|" + letter + "x").isFoundIn("ax")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop/items|shop/carts",
        "(Windows|Safari)",
        "a[.]b|a[sz]|a[]x]|a[^]]|[[:alpha:]]"
      })
  void aListOfWordsIsLeftForRe2ToMerge(String regex) {
    assertThat(Re2CaseFix.compile(regex).pattern()).isEqualTo(regex);
  }

  /** The limit only ends a test that would otherwise never end. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aClassThatIgnoresCaseMayHoldAnyLetter() {
    BoundedRegex regex = new BoundedRegex("(?i)[a-z\\x{a1}-\\x{10ffff}]+");

    assertThat(regex.extract("1Bü\u1C80.", 0)).isEqualTo("Bü\u1C80");
  }

  @Test
  void nestedLoopsDoNotMultiplyAPatternsSize() {
    BoundedRegex regex = new BoundedRegex("(?:a".repeat(40) + ")+".repeat(40));

    assertThat(regex.isPortable()).isTrue();
    assertThat(regex.extract("b" + "a".repeat(45), 0)).hasSize(45);
    assertThat(regex.isFoundIn("a".repeat(39))).isFalse();
  }

  private static String nested(Random random, int depth) {
    List<String> repeats =
        List.of("", "", "", "", "*", "+", "?", "+?", "*?", "{2}", "{1,3}?", "{2,}");
    StringBuilder regex = new StringBuilder();
    for (int left = random.nextInt(3); left >= 0; left--) {
      regex.append(
          depth > 0 && random.nextInt(3) == 0
              ? any(random, List.of("(", "(?:"), 1) + nested(random, depth - 1) + ")"
              : any(random, List.of("a", "a", "b", "A", "[Ab]", ".", "\\w", "[^b]"), 1));
      regex.append(any(random, repeats, 1));
      regex.append(any(random, List.of("", "", "", "", "", "", "", "|", "|", "\\b", "$", "|^"), 1));
    }
    return regex.toString();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "^[A-Z]+ /([a-z]+)",
        "(?i)bot|crawler",
        "[?&]id=([^& ]+)",
        "(www\\.)?\\w+$",
        "^(\\d{1,3}\\.){3}",
        "(?:/[^/]+)*"
      })
  void everydayPatternsTakeTheQuickWay(String regex) {
    assertThat(new BoundedRegex(regex).isPortable()).isTrue();
  }

  /** The limit only ends a test that would otherwise run for years. */
  @ParameterizedTest
  @ValueSource(strings = {"(a+)+b", "(a|aa)*b", "a*a*a*a*a*a*b", ".*.*.*=.*"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noTextMakesAMatchBacktrackWithoutEnd(String regex) {
    assertThat(new BoundedRegex(regex).isFoundIn("a".repeat(200_000))).isFalse();
  }

  private static void assertSame(BoundedRegex bounded, Pattern reference, String text) {
    Matcher expected = reference.matcher(text);
    boolean found = expected.find();
    assertThat(bounded.isFoundIn(text)).as("%s in '%s'", reference, text).isEqualTo(found);
    for (int group = 0; group <= reference.groupCount(); group++) {
      assertThat(bounded.extract(text, group))
          .as("group %d of %s in '%s'", group, reference, text)
          .isEqualTo(found ? expected.group(group) : null);
    }
    assertThat(bounded.replaceAll(text, "#"))
        .as("replacing %s in '%s'", reference, text)
        .isEqualTo(replacedByCodePoints(expected, text));
  }

  /** The library's own {@code replaceAll} steps into a surrogate pair after an empty match. */
  private static String replacedByCodePoints(Matcher matcher, String text) {
    if (text.codePoints().count() == text.length()) {
      return matcher.replaceAll("#");
    }
    StringBuilder replaced = new StringBuilder();
    for (int at = 0; at <= text.length(); ) {
      boolean matchesHere = matcher.find(at) && matcher.start() == at;
      replaced.append(matchesHere ? "#" : "");
      if (matchesHere && matcher.end() > at) {
        at = matcher.end();
      } else if (at == text.length()) {
        break;
      } else {
        replaced.appendCodePoint(text.codePointAt(at));
        at = text.offsetByCodePoints(at, 1);
      }
    }
    return replaced.toString();
  }

  private static String any(Random random, List<String> parts, int count) {
    return Stream.generate(() -> parts.get(random.nextInt(parts.size())))
        .limit(count)
        .collect(Collectors.joining());
  }
}
