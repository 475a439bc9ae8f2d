package dev.weir.query.json;

import java.util.Arrays;
import java.util.List;

/**
 * Proves with vectors that an event is one JSON object, and notes where some members' values begin,
 * at any depth. It learns nothing from earlier events, so their shapes may all differ.
 *
 * <p>It only accepts. What it declines goes to the {@link ValidatingJsonScanner}, which judges:
 * malformed events, those over 16 KB or 64 levels, white space other than spaces between tokens,
 * and a wanted name that comes twice or may be spelt with an escape. One thread owns an instance.
 * {@code journal/vector-json.md} has the measurements.
 */
final class VectorJsonScanner {
  static final int TOP = -1;

  private static final int ABSENT = ValidatingJsonScanner.ABSENT;
  private static final int DEEPEST = Long.SIZE - 1;

  /** A wanted member of the event, or of the object that is the value of an earlier one. */
  record Member(String name, int parent) {}

  private final VectorLoop.Watch watch = VectorLoop.VALIDATION.new Watch();
  private final BytePlanes bytes = new BytePlanes();
  private final TokenPlanes tokens = new TokenPlanes();
  private final NameFilter filter;
  private final boolean[] isInName = new boolean[128];

  // By member.
  private final ByteLiteral[] quotedNames;
  private final long[] children;
  private final int[] valueStarts;

  private final long atTop;

  /** For each open object or array, a bit for each member that is wanted of the one around it. */
  private final long[] wantedOutside = new long[DEEPEST + 1];

  VectorJsonScanner(List<Member> members) {
    filter = new NameFilter(members.stream().map(Member::name).toList());
    quotedNames = new ByteLiteral[members.size()];
    children = new long[members.size()];
    valueStarts = new int[members.size()];
    long top = 0;
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      quotedNames[index] = new ByteLiteral(member.name() + '"');
      member.name().chars().filter(c -> c < isInName.length).forEach(c -> isInName[c] = true);
      if (member.parent() == TOP) {
        top |= 1L << index;
      } else {
        children[member.parent()] |= 1L << index;
      }
    }
    atTop = top;
  }

  /** By member, where its value begins in the event just accepted, or ABSENT. */
  int[] valueStarts() {
    return valueStarts;
  }

  /** Vectors must be available. */
  boolean accepts(byte[] buffer, int start, int endOfValue) {
    int end = endOfValue;
    while (end > start && JsonTokens.isSpace(buffer[end - 1])) {
      end--;
    }
    if (buffer[start] != '{' || !BytePlanes.fits(buffer, start, end)) {
      return false;
    }
    boolean isTimed = watch.begin();
    boolean hasSpecials = bytes.fill(buffer, start, end, filter);
    if (isTimed) {
      watch.end(end - start);
    }
    if (hasSpecials && !passSpecials(buffer, start, end)) {
      return false;
    }
    tokens.fill(bytes.words, bytes.rows);
    return passMarks(buffer, start, end) && tokens.areInOrder();
  }

  /**
   * Checks escapes and UTF-8, and takes escaped quotes out of their plane. Outside a string either
   * is part of an atom, which then fails its own check.
   */
  private boolean passSpecials(byte[] buffer, int start, int end) {
    long[] words = bytes.words;
    int checkedTo = start;
    for (int row = 0; row < bytes.rows; row++) {
      long left = words[row * BytePlanes.PLANES + BytePlanes.SPECIAL];
      for (; left != 0; left &= left - 1) {
        int at = start + row * Long.SIZE + Long.numberOfTrailingZeros(left);
        if (at >= checkedTo) {
          int length =
              buffer[at] == '\\'
                  ? passEscape(buffer, start, at, end)
                  : Utf8.sequenceLength(buffer, at, end);
          if (length < 0) {
            return false;
          }
          checkedTo = at + length;
        }
      }
    }
    return true;
  }

  private int passEscape(byte[] buffer, int start, int at, int end) {
    int unit = JsonEscapes.unit(buffer, at, end);
    if (unit < 0 || (unit < isInName.length && isInName[unit])) {
      return JsonTokens.BAD;
    }
    int next = at + 1 - start;
    bytes.words[next / Long.SIZE * BytePlanes.PLANES + BytePlanes.QUOTE] &= ~(1L << next);
    return JsonEscapes.length(buffer, at);
  }

  /**
   * Pairs the brackets, finds the wanted names and checks the unusual atoms. It is one loop over
   * all rows, so that its branches follow the event's shape and not where a row happens to end.
   */
  private boolean passMarks(byte[] buffer, int start, int end) {
    Arrays.fill(valueStarts, ABSENT);
    long[] marks = tokens.marks;
    long open = 1; // After this bit, one for each open bracket: 1 for an array.
    long wanted = 0;
    long wantedInValue = atTop;
    int value = start;
    int checkedTo = start;
    long left = marks[0];
    for (int row = 0; row < tokens.markedRows; ) {
      int place = tokens.markedPlaces[row] + Long.numberOfTrailingZeros(left);
      left &= left - 1;
      long isDone = ((left - 1) & ~left) >> 63;
      left |= marks[row + 1] & isDone;
      row -= (int) isDone;

      int at = start + place;
      int first = buffer[at];
      int curly = first | ('{' ^ '[');
      int isArray = (curly ^ first) >> 5;
      if (first == '"') {
        int member = memberAt(buffer, at, end, wanted);
        if (member != ABSENT) {
          if (valueStarts[member] != ABSENT) {
            return false;
          }
          value = JsonTokens.sign(':', buffer, at + 1 + quotedNames[member].length(), end);
          valueStarts[member] = value; // Still ABSENT, if the string is a value and no name.
          wantedInValue = children[member];
        }
      } else if (curly == '{') {
        if (open < 0) {
          return false;
        } else if (isArray != (open & 1) && place > 0) {
          tokens.changeAt(place);
        }
        open = open << 1 | isArray;
        wantedOutside[Long.numberOfLeadingZeros(open)] = wanted;
        wanted = at == value && isArray == 0 ? wantedInValue : 0;
      } else if (curly == '}') {
        if (isArray != (open & 1)) {
          return false;
        }
        wanted = wantedOutside[Long.numberOfLeadingZeros(open)];
        open >>>= 1;
        if (open == 1) {
          return at == end - 1;
        } else if (isArray != (open & 1)) {
          tokens.changeAt(place);
        }
      } else if (at >= checkedTo && (checkedTo = atomEnd(buffer, at, end)) == JsonTokens.BAD) {
        return false;
      }
    }
    return false;
  }

  private int memberAt(byte[] buffer, int quote, int end, long wanted) {
    for (long left = wanted & filter.namesAt(buffer, quote); left != 0; left &= left - 1) {
      int member = Long.numberOfTrailingZeros(left);
      if (quotedNames[member].isAt(buffer, quote + 1, end)) {
        return member;
      }
    }
    return ABSENT;
  }

  /**
   * Checks an atom from its first mark on. Before that it can have only the digits of a plain
   * integer, and the last of them stands for all.
   */
  private static int atomEnd(byte[] buffer, int mark, int end) {
    byte before = buffer[mark - 1];
    int after = JsonTokens.scalar(buffer, before >= '0' && before <= '9' ? mark - 1 : mark, end);
    int next = after == JsonTokens.BAD ? 0 : buffer[after];
    return next == ',' || next == '}' || next == ']' || next == ' ' ? after : JsonTokens.BAD;
  }
}
