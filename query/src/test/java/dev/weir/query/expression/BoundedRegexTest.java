package dev.weir.query.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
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
                  + " [^a] [a-z] [^a-z] [A-b] [\\w-] [a&] [^\\d/] \\w \\W \\d \\s \\S \\b \\B \\. \\- \\\\ (a|ab) (b*)")
              .split(" ", -1));
  private static final List<String> CHARACTERS =
      List.of("a", "a", "a", "b", "b", "A", "B", "1", "_", " ", "-", "&", ".", "/", "\\", "]", "{");
  private static final List<String> ODD_CHARACTERS =
      List.of("\n", "\r", "\u000B", "é", "\u0301", "\u212A", "😀", "a", "b", " ");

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
        String text = any(random, i < 14 ? CHARACTERS : ODD_CHARACTERS, random.nextInt(7));
        assertSame(bounded, reference, text);
      }
    }
    assertThat(portable).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"^[A-Z]+ /([a-z]+)", "(?i)bot|crawler", "[?&]id=([^& ]+)", "(www\\.)?\\w+$"})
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
  }

  private static String any(Random random, List<String> parts, int count) {
    return Stream.generate(() -> parts.get(random.nextInt(parts.size())))
        .limit(count)
        .collect(Collectors.joining());
  }
}
