package dev.weir.query.expression;

import com.google.re2j.Pattern;
import dev.weir.query.expression.BacktrackingSearch.GaveUp;
import java.util.List;
import java.util.Optional;

/**
 * A regular expression with RE2's meaning, whose time is linear in the text. Any thread may use it.
 *
 * <p>RE2/J alone guarantees that, but on everyday patterns backtracking is many times faster
 * (journal/experiments/testing/other-jobs-faster.md). So a {@link BacktrackingSearch} is tried
 * first, if the pattern has no rare syntax. It gets a fixed number of steps for each character,
 * after which RE2/J starts again.
 *
 * <p>A reader cannot leave an event part-way, and both of those can take seconds over a huge one.
 * So a long text goes first to an {@link AutomatonSearch}, which is too costly to set up for
 * others. If that outgrows its memory, a {@link BitParallelSearch} says whether there is a match.
 */
final class BoundedRegex {

  private static final int STEPS_PER_CHARACTER = 40;

  /** Enough to replace in any short text, even if each match reads to its end. */
  private static final int SPARE_STEPS_TO_REPLACE = 100_000;

  private static final int SHORT_TEXT = 200;
  private static final int LONG_TEXT = 64 << 10;

  // The budget for replacing is in RE2/J's steps, so an automaton's work is counted in those.
  private static final int STEPS_PER_CHARACTER_READ = 3;
  private static final int STEPS_PER_SEARCH = 4;

  private static final String TAKES_TOO_LONG = "replacing would take too long";

  private final Pattern linear;
  private final Re2Program program;
  private final int groupCount;
  private final int lastGroup;

  // Both are null if the pattern is left to RE2/J.
  private final RegexStep first;
  private final RegexOpenings openings;

  /** Text that notes progress as it is read, and gives up when it has been read too often. */
  private static final class MeteredText implements CharSequence {

    private final String text;
    private long stepsLeft;

    MeteredText(String text, long steps) {
      this.text = text;
      stepsLeft = steps;
    }

    @Override
    public char charAt(int index) {
      if (--stepsLeft < 0) {
        throw new GaveUp();
      }
      if (stepsLeft % MatchProgress.CHARACTERS_BETWEEN_NOTES == 0) {
        MatchProgress.note();
      }
      return text.charAt(index);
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
    linear = Re2CaseFix.compile(regex);
    program = new Re2Program(linear);
    groupCount = linear.groupCount();
    lastGroup = program.lastGroup();
    first = RegexStepParser.parse(regex).orElse(null);
    openings = first == null ? null : new RegexOpenings(first);
  }

  private static CharSequence watched(String text) {
    return text.length() < MatchProgress.CHARACTERS_BETWEEN_NOTES
        ? text
        : new MeteredText(text, Long.MAX_VALUE);
  }

  private static long stepsFor(String text) {
    return STEPS_PER_CHARACTER * (text.length() + 1L);
  }

  int groupCount() {
    return groupCount;
  }

  /** Whether it tries backtracking at all. */
  boolean isPortable() {
    return first != null;
  }

  /** Whether some part of the text matches. */
  boolean isFoundIn(String text) {
    if (text.length() >= LONG_TEXT) {
      try {
        return new AutomatonSearch(program, text, AutomatonSearch.NO_GROUP).find(0);
      } catch (GaveUp e) {
        Optional<Boolean> isFound = isFoundByBits(text);
        if (isFound.isPresent()) {
          return isFound.get();
        }
      }
    }
    try {
      return isPortable() ? search(text).find(0) : linear.matcher(watched(text)).find();
    } catch (GaveUp e) {
      return linear.matcher(watched(text)).find();
    }
  }

  /** Empty if the pattern is too large for that. The other ways need no memory. */
  Optional<Boolean> isFoundByBits(String text) {
    try {
      return Optional.of(new BitParallelSearch(program).isFoundIn(text));
    } catch (GaveUp e) {
      return Optional.empty();
    }
  }

  /** Whether RE2/J has no place for a group, and so says that it matched an empty text. */
  boolean dropsGroup(int group) {
    return lastGroup < group && group <= groupCount;
  }

  /** A group of the first match, or null. */
  String extract(String text, int group) {
    if (dropsGroup(group)) {
      return null;
    }
    if (text.length() >= LONG_TEXT && group >= 0 && group <= groupCount) {
      try {
        return extractByAutomaton(text, group);
      } catch (GaveUp e) {
        if (!isFoundByBits(text).orElse(true)) {
          return null;
        }
      }
    }
    if (!isPortable() || group < 0 || group > groupCount) {
      return extractLinearly(text, group);
    }
    try {
      BacktrackingSearch search = search(text);
      return search.find(0) && search.start(group) >= 0
          ? text.substring(search.start(group), search.end(group))
          : null;
    } catch (GaveUp e) {
      return extractLinearly(text, group);
    }
  }

  String extractByAutomaton(String text, int group) {
    AutomatonSearch search = new AutomatonSearch(program, text, group);
    return search.find(0) && search.start() >= 0
        ? text.substring(search.start(), search.end())
        : null;
  }

  private BacktrackingSearch search(String text) {
    return new BacktrackingSearch(
        first, openings, groupCount, MatchProgress.noted(text), stepsFor(text));
  }

  private String extractLinearly(String text, int group) {
    var matcher = linear.matcher(watched(text));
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
    if (text.length() >= LONG_TEXT) {
      try {
        return replaceByAutomaton(text, replacement);
      } catch (GaveUp e) {
        if (!isFoundByBits(text).orElse(true)) {
          return text;
        }
      }
    }
    // Backtracking cannot say whether a text uses up its budget.
    if (!isPortable() || text.length() > SHORT_TEXT) {
      return replaceLinearly(text, replacement);
    }
    try {
      BacktrackingSearch search = search(text);
      StringBuilder replaced = new StringBuilder();
      int copied = 0;
      for (int from = 0; search.find(from); from = after(text, search.start(0), copied)) {
        replaced.append(text, copied, search.start(0)).append(replacement);
        copied = search.end(0);
        TextFunctions.checkGrowth(replaced.length() - copied);
      }
      return replaced.append(text, copied, text.length()).toString();
    } catch (GaveUp e) {
      return replaceLinearly(text, replacement);
    }
  }

  String replaceByAutomaton(String text, String replacement) {
    AutomatonSearch search = new AutomatonSearch(program, text, 0);
    long stepsLeft = stepsFor(text) + SPARE_STEPS_TO_REPLACE;
    StringBuilder replaced = new StringBuilder();
    int copied = 0;
    for (int from = 0; from <= text.length() && search.find(from); ) {
      stepsLeft -= STEPS_PER_SEARCH;
      if (STEPS_PER_CHARACTER_READ * search.charactersRead() > stepsLeft) {
        throw new IllegalArgumentException(TAKES_TOO_LONG);
      }
      replaced.append(text, copied, search.start()).append(replacement);
      copied = search.end();
      from = after(text, search.start(), copied);
      TextFunctions.checkGrowth(replaced.length() - copied);
    }
    return replaced.append(text, copied, text.length()).toString();
  }

  String replaceLinearly(String text, String replacement) {
    try {
      var matcher = linear.matcher(new MeteredText(text, stepsFor(text) + SPARE_STEPS_TO_REPLACE));
      StringBuilder replaced = new StringBuilder();
      int copied = 0;
      int from = 0;
      while (from <= text.length() && matcher.find(from)) {
        replaced.append(text, copied, matcher.start()).append(replacement);
        copied = matcher.end();
        from = after(text, matcher.start(), copied);
        TextFunctions.checkGrowth(replaced.length() - copied);
      }
      return replaced.append(text, copied, text.length()).toString();
    } catch (GaveUp e) {
      throw new IllegalArgumentException(TAKES_TOO_LONG, e);
    }
  }

  /** Where to look for the next match. An empty one is followed by a whole character. */
  private static int after(String text, int start, int end) {
    if (end > start) {
      return end;
    }
    return end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1;
  }

  /**
   * Whether builds before format 5 could split a character in replacing. After an empty match they
   * went on by one UTF-16 unit.
   */
  boolean onceSplitCharacters(String replacement) {
    // An empty match depends only on whether a word, a line or the text ends before it.
    for (String before : List.of("", "a", " ", "\n")) {
      var matcher = linear.matcher(before + Character.toString(0x1F600));
      int at = before.length();
      if (matcher.find(at)
          && matcher.end() == at
          && matcher.find(at + 1)
          && matcher.start() == at + 1
          && (!replacement.isEmpty() || matcher.end() > matcher.start())) {
        return true;
      }
    }
    return false;
  }
}
