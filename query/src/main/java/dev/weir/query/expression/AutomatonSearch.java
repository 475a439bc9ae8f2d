package dev.weir.query.expression;

import static dev.weir.query.expression.Re2Program.NO_CHARACTER;

import dev.weir.query.expression.BacktrackingSearch.GaveUp;
import dev.weir.query.expression.Re2Program.Instruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches one long text for one group, at a few nanoseconds a character.
 *
 * <p>It follows every attempt at a match at once, in order of preference, as RE2/J does. But it
 * works out only once what a class of characters does to each list of attempts, and so builds a
 * deterministic automaton as it goes. An attempt carries only where its group began and ended. It
 * throws {@link GaveUp} if the automaton outgrows its memory.
 */
final class AutomatonSearch {

  /** For a search that need only say whether there is a match. */
  static final int NO_GROUP = -1;

  private static final int MOST_BYTES = 4 << 20;
  private static final int BYTES_PER_OBJECT = 64;
  private static final int CHARACTERS_BETWEEN_NOTES = 1 << 16;

  // An origin is the number of an earlier attempt, and which ends of the group were passed since.
  private static final int OPENS = 1;
  private static final int CLOSES = 2;
  private static final int MARK_BITS = 2;
  private static final int NO_MATCH = -1;

  /**
   * The attempts that are under way.
   *
   * @param addresses of the instruction that each has reached. They are numbered from 1.
   * @param hasMatched if not, attempt 0 begins here, and is the least preferred
   */
  private record Attempts(List<Integer> addresses, int lastCharacter, boolean hasMatched) {}

  private record Path(int address, int origin) {}

  /** What one character does. */
  private static final class Move {
    Attempts attempts;

    /** By class of the next character, or null if it is still to be worked out. */
    Move[] onward;

    int[] origins;
    int originOfMatch = NO_MATCH;

    /** Whether each attempt keeps its number and its marks. */
    boolean keepsMarks = true;

    boolean isLast;
  }

  private final Re2Program program;
  private final String text;
  private final int group;
  private final Map<Attempts, Move[]> known = new HashMap<>();
  private final Map<Integer, Move> beginnings = new HashMap<>();
  private int bytes;
  private long charactersRead;

  // Where the group began and ended: two places for each attempt, or -1.
  private int[] marks = {-1, -1};
  private int[] nextMarks = {-1, -1};

  private int start;
  private int end;

  AutomatonSearch(Re2Program program, String text, int group) {
    this.program = program;
    this.text = text;
    this.group = group;
  }

  /** Whether a match begins at this place or after it. */
  boolean find(int from) {
    int before = from == 0 ? NO_CHARACTER : text.charAt(from - 1);
    Move move = beginnings.computeIfAbsent(Re2Program.asAssertionsSee(before), this::beginning);
    for (int at = from; !move.isLast; ) {
      int sign = at < text.length() ? text.codePointAt(at) : NO_CHARACTER;
      int kind = sign == NO_CHARACTER ? program.classes() : program.classOf(sign);
      if (move.onward[kind] == null) {
        move.onward[kind] = workOut(move.attempts, sign);
      }
      move = move.onward[kind];
      if (move.originOfMatch != NO_MATCH) {
        start = markOf(move.originOfMatch, OPENS, at);
        end = markOf(move.originOfMatch, CLOSES, at);
      }
      if (!move.keepsMarks) {
        carryMarks(move.origins, at);
      }
      at += Character.charCount(sign);
      if (++charactersRead % CHARACTERS_BETWEEN_NOTES == 0) {
        MatchProgress.note();
      }
    }
    return move.attempts.hasMatched();
  }

  /** Negative if the group took no part in the match. */
  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** By all searches so far. */
  long charactersRead() {
    return charactersRead;
  }

  private int markOf(int origin, int which, int at) {
    return (origin & which) != 0 ? at : marks[2 * (origin >> MARK_BITS) + which - OPENS];
  }

  private void carryMarks(int[] origins, int at) {
    int[] carried = nextMarks;
    for (int i = 0; i < origins.length; i++) {
      carried[2 * i + 2] = markOf(origins[i], OPENS, at);
      carried[2 * i + 3] = markOf(origins[i], CLOSES, at);
    }
    nextMarks = marks;
    marks = carried;
  }

  private Move beginning(int before) {
    return leadTo(new Move(), List.of(), before, false);
  }

  private Move workOut(Attempts from, int sign) {
    Deque<Path> paths = new ArrayDeque<>();
    from.addresses().forEach(at -> paths.add(new Path(at, (paths.size() + 1) << MARK_BITS)));
    if (!from.hasMatched()) {
      paths.add(new Path(program.start(), group == 0 ? OPENS : 0));
    }
    int holding = Re2Program.holdingBetween(from.lastCharacter(), sign);
    BitSet reached = new BitSet();
    List<Path> onward = new ArrayList<>();
    Move move = new Move();
    // A match ends the attempts that are less preferred.
    while (!paths.isEmpty() && move.originOfMatch == NO_MATCH) {
      Path path = paths.pop();
      if (reached.get(path.address())) {
        continue;
      }
      reached.set(path.address());
      Instruction step = program.at(path.address());
      if (step.op() == Re2Program.Op.MATCH) {
        move.originOfMatch = path.origin() | (group == 0 ? CLOSES : 0);
      } else if (step.takes(sign)) {
        onward.add(new Path(step.next(), path.origin()));
      } else {
        passThrough(step, path.origin(), holding, paths);
      }
    }
    boolean hasMatched = from.hasMatched() || move.originOfMatch != NO_MATCH;
    move.isLast = sign == NO_CHARACTER || (hasMatched && onward.isEmpty());
    return leadTo(move, onward, Re2Program.asAssertionsSee(sign), hasMatched);
  }

  /** Puts first the paths that an instruction leads to without taking a character. */
  private void passThrough(Instruction step, int origin, int holding, Deque<Path> paths) {
    switch (step.op()) {
      case EITHER, EITHER_OR_MATCH -> {
        paths.push(new Path(step.argument(), origin));
        paths.push(new Path(step.next(), origin));
      }
      case MARK -> {
        int passed = step.argument() / 2 == group ? OPENS + step.argument() % 2 : 0;
        paths.push(new Path(step.next(), origin | passed));
      }
      case ASSERT -> {
        if ((step.argument() & ~holding) == 0) {
          paths.push(new Path(step.next(), origin));
        }
      }
      case NOTHING -> paths.push(new Path(step.next(), origin));
      case FAIL, MATCH, CHARACTER -> {}
    }
  }

  private Move leadTo(Move move, List<Path> paths, int lastCharacter, boolean hasMatched) {
    move.attempts =
        new Attempts(paths.stream().map(Path::address).toList(), lastCharacter, hasMatched);
    move.origins = paths.stream().mapToInt(Path::origin).toArray();
    for (int i = 0; i < move.origins.length && group != NO_GROUP; i++) {
      move.keepsMarks &= move.origins[i] == (i + 1) << MARK_BITS;
    }
    if (marks.length < 2 * paths.size() + 2) {
      marks = Arrays.copyOf(marks, 2 * paths.size() + 2);
      nextMarks = Arrays.copyOf(nextMarks, marks.length);
    }
    spend(2 * BYTES_PER_OBJECT + 6 * Integer.BYTES * paths.size());
    move.onward =
        known.computeIfAbsent(
            move.attempts,
            any -> {
              spend(BYTES_PER_OBJECT + Integer.BYTES * program.classes());
              return new Move[program.classes() + 1];
            });
    return move;
  }

  private void spend(int more) {
    bytes += more;
    if (bytes > MOST_BYTES) {
      throw new GaveUp();
    }
  }
}
