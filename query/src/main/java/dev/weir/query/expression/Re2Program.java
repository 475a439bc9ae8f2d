package dev.weir.query.expression;

import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The instructions that RE2/J compiled a pattern to. It has no API for them, and parsing the
 * pattern again could give it another meaning.
 */
final class Re2Program {

  /** In the order of RE2/J's codes, which begin at 1. Its last four all take a character. */
  enum Op {
    EITHER,
    EITHER_OR_MATCH,
    MARK,
    ASSERT,
    FAIL,
    MATCH,
    NOTHING,
    CHARACTER
  }

  /**
   * One instruction.
   *
   * @param argument the second choice, the slot to mark, or the assertions that must hold
   * @param ranges the first and last of each range of code points that it takes, in order
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Instruction(Op op, int next, int argument, int[] ranges) {
    boolean takes(int codePoint) {
      int found = Arrays.binarySearch(ranges, codePoint);
      return found >= 0 || ~found % 2 == 1;
    }
  }

  /** Stands for what is before the text, and after it. */
  static final int NO_CHARACTER = -1;

  // RE2/J's bits for assertions.
  private static final int LINE_START = 1;
  private static final int LINE_END = 2;
  private static final int TEXT_START = 4;
  private static final int TEXT_END = 8;
  private static final int WORD_BOUNDARY = 16;
  private static final int NO_WORD_BOUNDARY = 32;

  private static final int IGNORES_CASE = 1;
  private static final int[] RANGES_OF_ASSERTIONS = {
    '\n', '\n', '0', '9', 'A', 'Z', '_', '_', 'a', 'z'
  };

  private final List<Instruction> instructions = new ArrayList<>();
  private final int start;

  /** Where each class begins. No instruction tells two code points of a class apart. */
  private final int[] classStarts;

  private final int[] classesOfLatin1 = new int[256];

  Re2Program(Pattern pattern) {
    try {
      Object program = field(field(pattern, "re2"), "prog");
      start = (int) field(program, "start");
      Object[] all = (Object[]) field(program, "inst");
      for (Object each : Arrays.copyOf(all, (int) field(program, "instSize"))) {
        instructions.add(copyOf(each));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This is not the version of RE2/J that Weir was built with", e);
    }
    classStarts =
        IntStream.concat(
                IntStream.concat(IntStream.of(0), edges(RANGES_OF_ASSERTIONS)),
                instructions.stream().flatMapToInt(each -> edges(each.ranges())))
            .sorted()
            .distinct()
            .toArray();
    Arrays.setAll(classesOfLatin1, this::searchClass);
  }

  private static Instruction copyOf(Object inst) throws ReflectiveOperationException {
    Op op = Op.values()[Math.min((int) field(inst, "op"), Op.values().length) - 1];
    int argument = (int) field(inst, "arg");
    int[] ranges = op == Op.CHARACTER ? (int[]) field(inst, "runes") : new int[0];
    if (ranges.length == 1) {
      ranges = (argument & IGNORES_CASE) == 0 ? new int[] {ranges[0], ranges[0]} : cases(ranges[0]);
    }
    return new Instruction(op, (int) field(inst, "out"), argument, ranges);
  }

  private static int[] cases(int letter) throws ReflectiveOperationException {
    var other = Class.forName("com.google.re2j.Unicode").getDeclaredMethod("simpleFold", int.class);
    other.setAccessible(true);
    SortedSet<Integer> all = new TreeSet<>();
    for (int each = letter; all.add(each); ) {
      each = (int) other.invoke(null, each);
    }
    return all.stream().flatMapToInt(each -> IntStream.of(each, each)).toArray();
  }

  private static Object field(Object of, String name) throws ReflectiveOperationException {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }

  private static IntStream edges(int[] ranges) {
    return IntStream.range(0, ranges.length).map(i -> ranges[i] + i % 2);
  }

  int size() {
    return instructions.size();
  }

  int start() {
    return start;
  }

  Instruction at(int address) {
    return instructions.get(address);
  }

  /** The highest that can take part in a match. One that is repeated {0} times cannot. */
  int lastGroup() {
    return instructions.stream()
        .filter(each -> each.op() == Op.MARK)
        .mapToInt(each -> each.argument() / 2)
        .max()
        .orElse(0);
  }

  int classes() {
    return classStarts.length;
  }

  int classOf(int codePoint) {
    return codePoint < classesOfLatin1.length ? classesOfLatin1[codePoint] : searchClass(codePoint);
  }

  private int searchClass(int codePoint) {
    int found = Arrays.binarySearch(classStarts, codePoint);
    return found >= 0 ? found : ~found - 1;
  }

  /** One code point for all those that assertions treat alike. */
  static int asAssertionsSee(int codePoint) {
    if (codePoint == NO_CHARACTER || codePoint == '\n') {
      return codePoint;
    }
    return codePoint == '_' || (codePoint < 128 && Character.isLetterOrDigit(codePoint))
        ? 'a'
        : ' ';
  }

  /** The assertions that hold between two code points. */
  static int holdingBetween(int before, int after) {
    boolean isBoundary = (asAssertionsSee(before) == 'a') != (asAssertionsSee(after) == 'a');
    return (before == NO_CHARACTER ? TEXT_START | LINE_START : 0)
        | (before == '\n' ? LINE_START : 0)
        | (after == NO_CHARACTER ? TEXT_END | LINE_END : 0)
        | (after == '\n' ? LINE_END : 0)
        | (isBoundary ? WORD_BOUNDARY : NO_WORD_BOUNDARY);
  }
}
