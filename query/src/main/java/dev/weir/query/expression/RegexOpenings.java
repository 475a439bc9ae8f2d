package dev.weir.query.expression;

import java.util.HashSet;
import java.util.Set;

/**
 * Passes over the places where no match can begin, going by the sets that a match's first few
 * characters come from. This is the shift-and search of Baeza-Yates and Gonnet: it costs one
 * look-up for each character, however many alternatives the pattern has.
 */
final class RegexOpenings {

  static final int NONE = -1;

  private static final int MOST_LENGTH = 6;

  private record Visit(RegexStep step, int place) {}

  /** By class of character, a bit for each place in a match where it may stand. */
  private final int[] places = new int[RegexStep.NOT_ASCII + 1];

  /** No match is shorter. */
  private int length = MOST_LENGTH;

  // Whether some ways to match, or all, hold only at the start of the text.
  private boolean triesStart;
  private boolean isAnchored = true;

  RegexOpenings(RegexStep first) {
    visit(first, 0, new HashSet<>());
  }

  private void visit(RegexStep step, int place, Set<Visit> seen) {
    if (place >= MOST_LENGTH || !seen.add(new Visit(step, place))) {
      return;
    }
    switch (step.kind) {
      case TEXT_START -> triesStart = true;
      case MATCH -> {
        isAnchored = false;
        length = Math.min(length, place);
      }
      case CHOICE -> {
        for (RegexStep choice : step.choices) {
          visit(choice, place, seen);
        }
      }
      case SPAN -> {
        isAnchored = false;
        for (int sign = 0; sign < places.length; sign++) {
          places[sign] |= step.places[sign] << place;
        }
        visit(step.next, place + step.least, seen);
      }
      case RUN -> {
        isAnchored = false;
        int most = Math.min(step.most, MOST_LENGTH - place);
        for (int sign = 0; sign < places.length; sign++) {
          places[sign] |= step.accepts[sign] ? ((1 << most) - 1) << place : 0;
        }
        for (int count = step.least; count <= most; count++) {
          visit(step.next, place + count, seen);
        }
      }
      case MARK, TEXT_END, WORD_BOUNDARY -> visit(step.next, place, seen);
    }
  }

  /** The first place from this one on at which a match may begin, or {@link #NONE}. */
  int next(String text, int from) {
    if (from == 0 && triesStart) {
      return 0;
    } else if (isAnchored || from > text.length()) {
      return NONE;
    } else if (length == 0) {
      return from;
    }
    int whole = 1 << (length - 1);
    int begun = 0;
    for (int at = from; at < text.length(); at++) {
      begun = (2 * begun + 1) & places[BacktrackingSearch.classOf(text.charAt(at))];
      if ((begun & whole) != 0) {
        return at + 1 - length;
      }
    }
    return NONE;
  }
}
