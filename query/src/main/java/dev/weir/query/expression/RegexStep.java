package dev.weir.query.expression;

import java.util.List;

/**
 * One step of a regular expression. Any cycle of steps takes at least one character.
 *
 * <p>The pattern names only ASCII. All other characters are alike to it, and share the class {@link
 * #NOT_ASCII}.
 */
final class RegexStep {

  enum Kind {
    /** From {@code least} to {@code most} characters of a set. */
    RUN,
    /** Exactly {@code least} characters, each of a set of its own. */
    SPAN,
    /** The first of the {@code choices} that leads to a match. */
    CHOICE,
    /**
     * Notes the place in a {@code slot}: twice a group's number for its start, and next its end.
     */
    MARK,
    TEXT_START,
    TEXT_END,
    WORD_BOUNDARY,
    MATCH
  }

  static final int NOT_ASCII = 128;

  final Kind kind;
  final RegexStep next;

  /** By class of character. */
  boolean[] accepts;

  /** By class of character, a bit for each place of a span where it may stand. */
  int[] places;

  int least;
  int most;
  boolean isLazy;
  int slot;
  RegexStep[] choices;

  RegexStep(Kind kind, RegexStep next) {
    this.kind = kind;
    this.next = next;
  }

  static RegexStep run(boolean[] accepts, int least, int most, boolean isLazy, RegexStep next) {
    if (least == 1 && most == 1) {
      return span(accepts, next);
    }
    RegexStep step = new RegexStep(Kind.RUN, next);
    step.accepts = accepts;
    step.least = least;
    step.most = most;
    step.isLazy = isLazy;
    return step;
  }

  /** One character, and with it those of a span that follows. */
  private static RegexStep span(boolean[] accepts, RegexStep next) {
    boolean joins = next.kind == Kind.SPAN && next.least < Integer.SIZE;
    RegexStep step = new RegexStep(Kind.SPAN, joins ? next.next : next);
    step.least = joins ? next.least + 1 : 1;
    step.places = new int[accepts.length];
    for (int sign = 0; sign < accepts.length; sign++) {
      step.places[sign] = (joins ? next.places[sign] << 1 : 0) | (accepts[sign] ? 1 : 0);
    }
    return step;
  }

  static RegexStep mark(int slot, RegexStep next) {
    RegexStep step = new RegexStep(Kind.MARK, next);
    step.slot = slot;
    return step;
  }

  static RegexStep choice(List<RegexStep> choices) {
    if (choices.size() == 1) {
      return choices.get(0);
    }
    RegexStep step = new RegexStep(Kind.CHOICE, null);
    step.choices = choices.toArray(RegexStep[]::new);
    return step;
  }
}
