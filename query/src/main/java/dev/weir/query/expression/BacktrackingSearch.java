package dev.weir.query.expression;

import java.util.Arrays;

/**
 * Searches one text by trying {@link RegexStep}s in the order that RE2 prefers them. It has a
 * budget of steps and one of stack, and throws {@link GaveUp} when either is spent.
 */
final class BacktrackingSearch {

  /** Thrown without a stack trace, since it is only a way out of a matcher. */
  static final class GaveUp extends RuntimeException {

    private static final long serialVersionUID = 1;

    GaveUp() {
      super(null, null, false, false);
    }
  }

  /** A few tens of kilobytes of stack, which any thread has to spare. */
  private static final int MOST_DEPTH = 200;

  private static final char LONG_S = 0x17F;
  private static final char KELVIN_SIGN = 0x212A;

  private final RegexStep first;
  private final RegexOpenings openings;
  private final String text;

  /** By slot, one more than the place that was noted, or 0. */
  private final int[] marks;

  private long stepsLeft;
  private int depth;

  BacktrackingSearch(RegexStep first, RegexOpenings openings, int groups, String text, long steps) {
    this.first = first;
    this.openings = openings;
    this.text = text;
    marks = new int[2 * groups + 2];
    stepsLeft = steps;
  }

  /** Whether a match begins at this place or after it. */
  boolean find(int from) {
    if (marks[0] != 0) {
      Arrays.fill(marks, 0);
    }
    for (int at = from; (at = openings.next(text, at)) != RegexOpenings.NONE; at++) {
      if (matches(first, at)) {
        return true;
      }
    }
    return false;
  }

  /** Negative if the group has taken part in no match. */
  int start(int group) {
    return marks[2 * group] - 1;
  }

  int end(int group) {
    return marks[2 * group + 1] - 1;
  }

  private boolean matches(RegexStep from, int place) {
    if (++depth > MOST_DEPTH) {
      throw new GaveUp();
    }
    boolean matches = follow(from, place);
    depth--;
    return matches;
  }

  private boolean follow(RegexStep from, int place) {
    int at = place;
    for (RegexStep step = from; ; step = step.next) {
      if (--stepsLeft < 0) {
        throw new GaveUp();
      } else if (step.kind == RegexStep.Kind.SPAN) {
        if (!hasSpan(step, at)) {
          return false;
        }
        at += step.least;
      } else if (step.kind == RegexStep.Kind.RUN) {
        int shortest = endOfRun(step, at, step.least);
        if (shortest - at < step.least) {
          return false;
        } else if (step.most > step.least) {
          return step.isLazy ? matchesLazily(step, shortest) : matchesGreedily(step, shortest);
        }
        at = shortest;
      } else if (step.kind == RegexStep.Kind.MARK) {
        if (!matches(step.next, at)) {
          return false;
        }
        if (marks[step.slot] == 0) { // A group's last turn counts, and is the first to return.
          marks[step.slot] = at + 1;
        }
        return true;
      } else if (step.kind == RegexStep.Kind.CHOICE) {
        return matchesAny(step.choices, at);
      } else if (step.kind == RegexStep.Kind.MATCH) {
        return true;
      } else if (!holds(step.kind, at)) {
        return false;
      }
    }
  }

  private boolean hasSpan(RegexStep span, int from) {
    int most = Math.min(span.least, text.length() - from);
    int place = 0;
    while (place < most && ((span.places[classOf(text.charAt(from + place))] >> place) & 1) != 0) {
      place++;
    }
    stepsLeft -= place;
    return place == span.least;
  }

  private boolean matchesAny(RegexStep[] choices, int at) {
    for (RegexStep choice : choices) {
      if (matches(choice, at)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesGreedily(RegexStep run, int shortest) {
    for (int at = endOfRun(run, shortest, run.most - run.least); at >= shortest; at--) {
      if (matches(run.next, at)) {
        return true;
      }
    }
    return false;
  }

  private boolean matchesLazily(RegexStep run, int shortest) {
    for (int at = shortest; !matches(run.next, at); at++) {
      if (at - shortest == run.most - run.least || endOfRun(run, at, 1) == at) {
        return false;
      }
    }
    return true;
  }

  private int endOfRun(RegexStep run, int from, int most) {
    boolean[] accepts = run.accepts;
    int limit = from + Math.min(most, text.length() - from);
    int at = from;
    while (at < limit && accepts[classOf(text.charAt(at))]) {
      at++;
    }
    stepsLeft -= at - from;
    return at;
  }

  /** Gives up at half of a character, and at the two whose other case is in ASCII. */
  static int classOf(char sign) {
    if (sign < RegexStep.NOT_ASCII) {
      return sign;
    } else if (sign == LONG_S || sign == KELVIN_SIGN || Character.isSurrogate(sign)) {
      throw new GaveUp();
    }
    return RegexStep.NOT_ASCII;
  }

  private boolean holds(RegexStep.Kind assertion, int at) {
    if (assertion == RegexStep.Kind.WORD_BOUNDARY) {
      return isInWord(at - 1) != isInWord(at);
    }
    return at == (assertion == RegexStep.Kind.TEXT_START ? 0 : text.length());
  }

  private boolean isInWord(int at) {
    char sign = at >= 0 && at < text.length() ? text.charAt(at) : ' ';
    return (sign >= 'a' && sign <= 'z')
        || (sign >= 'A' && sign <= 'Z')
        || (sign >= '0' && sign <= '9')
        || sign == '_';
  }
}
