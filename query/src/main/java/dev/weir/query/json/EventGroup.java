package dev.weir.query.json;

import static dev.weir.query.json.Planes.DECLINED;
import static dev.weir.query.json.Planes.DEPTH_1;
import static dev.weir.query.json.Planes.DEPTH_2;
import static dev.weir.query.json.Planes.DEPTH_4;
import static dev.weir.query.json.Planes.GROUP;
import static dev.weir.query.json.Planes.LENGTH;
import static dev.weir.query.json.Planes.MARK;
import static dev.weir.query.json.Planes.QUOTE;
import static dev.weir.query.json.Planes.ROW;
import static dev.weir.query.json.Planes.wordOf;

import java.util.Arrays;
import java.util.List;

/**
 * A few events as {@link Planes}, and the scalar work that proves them to be JSON once the {@link
 * PlaneGrammar} has done what bits can. One thread owns an instance.
 */
final class EventGroup {
  static final int LONGEST_EVENT = 8 << 10;

  private static final int GROUPS_BETWEEN_ALIGNING = 1 << 14;
  private static final int TRUE = 't' | 'r' << 8 | 'u' << 16 | 'e' << 24;
  private static final int NULL = 'n' | 'u' << 8 | 'l' << 16 | 'l' << 24;
  private static final int FALS = 'f' | 'a' << 8 | 'l' << 16 | 's' << 24;
  private static final int LANE_BITS = Integer.numberOfTrailingZeros(GROUP);

  private final VectorLoop.Watch watch = VectorLoop.VALIDATION.new Watch();
  private final ByteClasses classes;
  private final boolean[] isInName = new boolean[128];

  // By lane.
  final int[] starts = new int[GROUP];
  final int[] ends = new int[GROUP];
  private final int[] checkedTo = new int[GROUP];

  private long[] words = {};

  // Where the first row begins, and where the last ends.
  private int base;
  private int end;

  private int untilAligning;

  /** What {@link #takeMarks} found. */
  private int[] marks = {};

  EventGroup(List<String> wantedNames) {
    classes = new ByteClasses(wantedNames);
    wantedNames.forEach(name -> name.chars().forEach(letter -> isInName[letter] = true));
  }

  /** Whether bytes are in braces, short enough, and followed by all that a last vector reaches. */
  static boolean canHold(byte[] buffer, int start, int end) {
    return end - start > 2
        && end - start <= LONGEST_EVENT
        && end <= buffer.length - Long.SIZE
        && buffer[start] == '{'
        && buffer[end - 1] == '}';
  }

  /** Checks the events in the lanes. It {@link #canHold} each, or the lane is empty. */
  void check(byte[] buffer) {
    int longest = 1;
    for (int lane = 0; lane < GROUP; lane++) {
      longest = Math.max(longest, ends[lane] - starts[lane]);
    }
    int rows = (longest + Long.SIZE - 1) / Long.SIZE;
    if (words.length < (2 + rows) * ROW + GROUP) {
      words = new long[(2 + rows) * ROW + GROUP];
      marks = new int[rows * GROUP * Long.SIZE + 1];
      untilAligning = 0;
    }
    if (--untilAligning < 0) {
      untilAligning = GROUPS_BETWEEN_ALIGNING;
      base = PlaneAlignment.bestStart(words, rows);
    }
    end = base + (1 + rows) * ROW;
    classes.classify(buffer, starts, words, base, rows);
    for (int lane = 0; lane < GROUP; lane++) {
      words[base + DECLINED + lane] = 0;
      words[base + LENGTH + lane] = Math.max(0, ends[lane] - starts[lane] - 1);
    }
    if (PlaneSteps.markSpecials(words, end)) {
      checkSpecials(buffer, listMarkedWords());
    }
    boolean isTimed = watch.begin();
    PlaneSteps.check(words, end);
    if (isTimed) {
      watch.end(longest);
    }
    checkAtoms(buffer, takeMarks());
  }

  boolean isAccepted(int lane) {
    return words[base + DECLINED + lane] == 0 && ends[lane] > starts[lane];
  }

  void refuse(int lane) {
    words[base + DECLINED + lane] = 1;
  }

  /**
   * Checks escapes and UTF-8, and takes escaped quotes out of their plane. Outside a string either
   * is part of an atom, which then fails its own check.
   */
  private void checkSpecials(byte[] buffer, int markedWords) {
    Arrays.fill(checkedTo, 0);
    for (int i = 0; i < markedWords; i++) {
      int lane = laneOf(i);
      int first = placeOf(i) * Long.SIZE;
      for (long left = words[base + wordOf(lane, first) + MARK]; left != 0; left &= left - 1) {
        int at = starts[lane] + first + Long.numberOfTrailingZeros(left);
        if (at >= checkedTo[lane]) {
          int length =
              buffer[at] == '\\'
                  ? passEscape(buffer, lane, at)
                  : Utf8.sequenceLength(buffer, at, ends[lane]);
          if (length < 0) {
            refuse(lane);
          }
          checkedTo[lane] = at + length;
        }
      }
    }
  }

  private int passEscape(byte[] buffer, int lane, int at) {
    int unit = JsonEscapes.unit(buffer, at, ends[lane]);
    if (unit < 0 || (unit < isInName.length && isInName[unit])) {
      return JsonTokens.BAD;
    }
    int next = at + 1 - starts[lane];
    words[base + wordOf(lane, next) + QUOTE] &= ~(1L << next);
    return JsonEscapes.length(buffer, at);
  }

  /** Which literal it is cannot be predicted, so that takes no branch. */
  private void checkAtoms(byte[] buffer, int count) {
    for (int mark = 0; mark < count; mark++) {
      int lane = laneOf(mark);
      int at = starts[lane] + placeOf(mark);
      long word = SwarBytes.load(buffer, at);
      int isFalse = isZero(((int) word ^ FALS) | ((byte) (word >>> 32) ^ 'e'));
      int isLiteral = isFalse | isZero((int) word ^ TRUE) | isZero((int) word ^ NULL);
      int next = (byte) (word >>> (32 + Byte.SIZE * isFalse));
      int last = buffer[at - 1];
      int isAlone = isZero((next - ',') * (next - '}') | (last - ':') * (last - ' '));
      if ((isLiteral & isAlone) == 0 && !isInScalar(buffer, at, ends[lane])) {
        refuse(lane);
      }
    }
  }

  private static int isZero(int value) {
    return Integer.numberOfLeadingZeros(value) >> 5;
  }

  private static boolean isInScalar(byte[] buffer, int inside, int end) {
    int start = inside;
    while (buffer[start - 1] != ':'
        && buffer[start - 1] != ' '
        && !isCommaOr('[', buffer[start - 1])) {
      if (inside - --start > Long.SIZE) {
        return false; // Or junk with many marks would take quadratic time.
      }
    }
    int after = JsonTokens.scalar(buffer, start, end);
    // A space after it would be part of the same atom, and so hide whatever came next.
    return after > inside && isCommaOr(']', buffer[after]);
  }

  private static boolean isCommaOr(char squareOrCurly, byte next) {
    return next == ',' || (next & ~' ') == squareOrCurly;
  }

  /** Takes the first letters of the names at a depth that may be wanted. Lengths come in threes. */
  int takeNames(int depth, int[] lengths) {
    PlaneSteps.markNamesAt(words, end, depth, lengths);
    return takeMarks();
  }

  /**
   * Moves the marks from their plane to a list, in no order, and says how many there are. The list
   * is first a queue of words, which one with more marks joins again, so there is no inner loop.
   */
  private int takeMarks() {
    long[] words = this.words;
    int[] marks = this.marks;
    int count = listMarkedWords();
    for (int mark = 0; mark < count; mark++) {
      int number = marks[mark];
      int lane = number & (GROUP - 1);
      int word = base + ROW + MARK + (number - lane) * (ROW / GROUP) + lane;
      long bits = words[word];
      long rest = bits & (bits - 1);
      words[word] = rest;
      marks[mark] = (number - lane) * Long.SIZE + Long.numberOfTrailingZeros(bits) * GROUP + lane;
      marks[count] = number;
      count += (int) ((rest | -rest) >>> 63);
    }
    return count;
  }

  /** Lists the numbers of the words that have marks, in order, and says how many there are. */
  private int listMarkedWords() {
    int count = 0;
    int step = Long.SIZE / GROUP * ROW;
    for (int from = base + ROW, first = 0; from < end; from += step, first += Long.SIZE) {
      long left = PlaneSteps.wordsWithMarks(words, from, Math.min(end, from + step));
      for (; left != 0; left &= left - 1) {
        marks[count++] = first + Long.numberOfTrailingZeros(left);
      }
    }
    return count;
  }

  int laneOf(int mark) {
    return marks[mark] & (GROUP - 1);
  }

  /** From its event's start. */
  int placeOf(int mark) {
    return marks[mark] >>> LANE_BITS;
  }

  /** Whether any byte of an event, from one place up to a later one, is at a depth. */
  boolean reachesDepth(int lane, int from, int to, int depth) {
    long wanted = -1L << from;
    for (int word = base + wordOf(lane, from); ; word += ROW, wanted = -1) {
      long there =
          (words[word + DEPTH_1] ^ ((depth & 1) - 1L))
              & (words[word + DEPTH_2] ^ ((depth >> 1 & 1) - 1L))
              & (words[word + DEPTH_4] ^ ((depth >> 2) - 1L))
              & wanted;
      if (word == base + wordOf(lane, to)) {
        return (there & ~(-1L << to)) != 0;
      } else if (there != 0) {
        return true;
      }
    }
  }
}
