package dev.weir.query.json;

/**
 * The layout of a group of events as planes of bits, in one array of words. A plane has a bit for
 * each byte. Its words for the same 64 bytes of every event lie together, so one vector holds them
 * with an event in each lane, and those of all planes make a <i>row</i>. An empty row comes first,
 * for carries to start from, and a spare one last. The constants are places within a row.
 */
final class Planes {
  static final int GROUP = ByteLanes.LANES / Long.BYTES;

  // The four bits of each byte's class. See ByteClasses.
  static final int CLASS_8 = 0;
  static final int CLASS_4 = GROUP;
  static final int CLASS_2 = 2 * GROUP;
  static final int CLASS_1 = 3 * GROUP;

  // These take their places.
  static final int OPEN = CLASS_8;
  static final int CURLY = CLASS_2;
  static final int COLON = CLASS_1;

  /** What a wanted name may begin with; later, only where that begins a name. */
  static final int INITIAL = CLASS_4;

  /** An event's bytes, less its last brace. */
  static final int LIVE = 4 * GROUP;

  static final int QUOTE = 5 * GROUP;
  static final int COMMA = 6 * GROUP;
  static final int CLOSE = 7 * GROUP;
  static final int SPACE = 8 * GROUP;
  static final int DIGIT = 9 * GROUP;

  /** From an opening quote to the byte before the closing one. */
  static final int STRING = 10 * GROUP;

  /** Any other byte outside strings. A run of them must be a number or a literal. */
  static final int ATOM = 11 * GROUP;

  // The sign itself, or the one space after it.
  static final int COLON_END = 12 * GROUP;
  static final int COMMA_END = 13 * GROUP;

  // The bits of how many brackets are open inside the event's own. Both of a pair count.
  static final int DEPTH_1 = 14 * GROUP;
  static final int DEPTH_2 = 15 * GROUP;
  static final int DEPTH_4 = 16 * GROUP;

  /** Where the innermost bracket is square. */
  static final int ARRAY = 17 * GROUP;

  static final int BEFORE_NAME = 18 * GROUP;
  static final int NAME_START = 19 * GROUP;
  static final int NAME_END = 20 * GROUP;

  /** The bytes that the next step, or scalar code, is to look at. */
  static final int MARK = 21 * GROUP;

  /** For what one step carries from row to row. */
  static final int CARRY = 22 * GROUP;

  static final int SOUGHT_DEPTH = 23 * GROUP;

  /** An odd number of cache lines, so that the rows spread over the cache. */
  static final int ROW = 25 * GROUP;

  // The first row has these words in place of the planes that carry nothing.

  /** How many bytes are live. Until the plane is reused, each row has how many are left. */
  static final int LENGTH = SOUGHT_DEPTH;

  /** Not zero for an event that is declined. */
  static final int DECLINED = CLOSE;

  /** Not zero for an event that has marks. */
  static final int ANY_MARK = MARK;

  static final int NOTHING = ARRAY;

  // The lengths of the names that are sought. The depth that is sought is in the depth's planes.
  static final int FIRST_LENGTH = COLON_END;
  static final int SECOND_LENGTH = COMMA_END;
  static final int THIRD_LENGTH = NAME_END;

  private Planes() {}

  /** From the place of any row. The first is not at 0 if {@link PlaneAlignment} finds a better. */
  public static int firstRow(int row) {
    return row & (GROUP - 1);
  }

  /** From the first row, the first plane's word for some place in an event. */
  static int wordOf(int lane, int place) {
    return (1 + (place >>> 6)) * ROW + lane;
  }
}
