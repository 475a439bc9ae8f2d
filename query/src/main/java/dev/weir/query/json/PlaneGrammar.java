package dev.weir.query.json;

import static dev.weir.query.json.PlaneFormula.after;
import static dev.weir.query.json.PlaneFormula.before;
import static dev.weir.query.json.PlaneFormula.gather;
import static dev.weir.query.json.PlaneFormula.inFirstRow;
import static dev.weir.query.json.PlaneFormula.inTurn;
import static dev.weir.query.json.PlaneFormula.plane;
import static dev.weir.query.json.PlaneFormula.set;
import static dev.weir.query.json.PlaneFormula.setParity;
import static dev.weir.query.json.Planes.ANY_MARK;
import static dev.weir.query.json.Planes.ARRAY;
import static dev.weir.query.json.Planes.ATOM;
import static dev.weir.query.json.Planes.BEFORE_NAME;
import static dev.weir.query.json.Planes.CARRY;
import static dev.weir.query.json.Planes.CLASS_1;
import static dev.weir.query.json.Planes.CLASS_2;
import static dev.weir.query.json.Planes.CLASS_4;
import static dev.weir.query.json.Planes.CLASS_8;
import static dev.weir.query.json.Planes.CLOSE;
import static dev.weir.query.json.Planes.COLON;
import static dev.weir.query.json.Planes.COLON_END;
import static dev.weir.query.json.Planes.COMMA;
import static dev.weir.query.json.Planes.COMMA_END;
import static dev.weir.query.json.Planes.CURLY;
import static dev.weir.query.json.Planes.DECLINED;
import static dev.weir.query.json.Planes.DEPTH_1;
import static dev.weir.query.json.Planes.DEPTH_2;
import static dev.weir.query.json.Planes.DEPTH_4;
import static dev.weir.query.json.Planes.DIGIT;
import static dev.weir.query.json.Planes.FIRST_LENGTH;
import static dev.weir.query.json.Planes.INITIAL;
import static dev.weir.query.json.Planes.LENGTH;
import static dev.weir.query.json.Planes.LIVE;
import static dev.weir.query.json.Planes.MARK;
import static dev.weir.query.json.Planes.NAME_END;
import static dev.weir.query.json.Planes.NAME_START;
import static dev.weir.query.json.Planes.NOTHING;
import static dev.weir.query.json.Planes.OPEN;
import static dev.weir.query.json.Planes.QUOTE;
import static dev.weir.query.json.Planes.ROW;
import static dev.weir.query.json.Planes.SECOND_LENGTH;
import static dev.weir.query.json.Planes.SOUGHT_DEPTH;
import static dev.weir.query.json.Planes.SPACE;
import static dev.weir.query.json.Planes.STRING;
import static dev.weir.query.json.Planes.THIRD_LENGTH;

import java.lang.invoke.MethodHandle;

/**
 * JSON's grammar as Boolean algebra on {@link Planes}. Each constant is a step for one row, of a
 * whole group of events. {@link PlaneSteps} runs them, in this order.
 */
final class PlaneGrammar {
  private static final PlaneFormula BRACKETS = plane(OPEN).or(CLOSE);

  /** The first row has the bits of the depth that is sought, inverted. */
  private static final PlaneFormula AT_DEPTH =
      plane(DEPTH_1)
          .xor(inFirstRow(DEPTH_1))
          .and(plane(DEPTH_2).xor(inFirstRow(DEPTH_2)))
          .and(plane(DEPTH_4).xor(inFirstRow(DEPTH_4)));

  /** Turns classes into planes, and marks special bytes. */
  static final MethodHandle SEPARATE =
      inTurn(
          set(LENGTH, plane(LENGTH - ROW).with("SUB", Long.SIZE)),
          set(
              LIVE,
              plane(LENGTH)
                  .highest()
                  .with("LSHL", plane(LENGTH - ROW))
                  .or(plane(LENGTH - ROW).highest())
                  .not()),
          mark(plane(CLASS_4).and(CLASS_2).and(CLASS_1).and(LIVE)),
          set(SPACE, plane(CLASS_8).and(CLASS_4)),
          set(CLOSE, plane(CLASS_8).and(CLASS_1)),
          set(DIGIT, plane(CLASS_4).but(plane(CLASS_8).or(CLASS_1))),
          set(QUOTE, plane(CLASS_2).but(plane(CLASS_8).or(CLASS_4).or(CLASS_1))),
          set(COLON, plane(CLASS_1).but(plane(CLASS_8).or(CLASS_4))),
          set(COMMA, plane(COLON).and(CLASS_2)),
          set(COLON, plane(COLON).but(CLASS_2)),
          set(OPEN, plane(CLASS_8).but(plane(CLASS_4).or(CLOSE))));

  /**
   * Keeps only the signs and brackets that are outside strings and inside the event's braces, and
   * marks those brackets. No quote in its plane may be escaped.
   */
  static final MethodHandle FIND_STRINGS =
      inTurn(
          set(QUOTE, plane(QUOTE).and(LIVE)),
          setParity(STRING, plane(QUOTE)),
          set(ATOM, plane(LIVE).and(after(LIVE)).but(plane(STRING).or(QUOTE))),
          set(COLON, plane(COLON).and(ATOM)),
          set(COMMA, plane(COMMA).and(ATOM)),
          set(OPEN, plane(OPEN).and(ATOM)),
          set(CLOSE, plane(CLOSE).and(ATOM)),
          set(MARK, BRACKETS));

  /** A colon or a comma takes in one space after it, as Python writes them. */
  static final MethodHandle FIND_ATOMS =
      inTurn(
          set(COLON_END, plane(COLON).but(before(SPACE)).or(after(COLON).and(SPACE))),
          set(COMMA_END, plane(COMMA).but(before(SPACE)).or(after(COMMA).and(SPACE))),
          set(ATOM, plane(ATOM).but(plane(COLON).or(COMMA).or(COLON_END).or(COMMA_END).or(MARK))),
          set(DEPTH_2, inFirstRow(NOTHING)),
          set(DEPTH_4, inFirstRow(NOTHING)),
          set(ARRAY, inFirstRow(NOTHING)),
          count(DEPTH_1));

  // Each is needed only if the last has left marks.
  static final MethodHandle COUNT_TWOS = count(DEPTH_2);
  static final MethodHandle COUNT_FOURS = count(DEPTH_4);

  /** A bracket that is still marked took the depth below zero, or beyond what it can count. */
  static final MethodHandle MARK_SQUARE_BRACKETS =
      inTurn(gather(DECLINED, plane(MARK)), mark(BRACKETS.but(CURLY)));

  /** At one depth, square brackets take turns to open and close, and no other closes between. */
  static final MethodHandle FIND_ARRAYS =
      inTurn(
          set(SOUGHT_DEPTH, AT_DEPTH),
          setParity(CARRY, plane(MARK).and(SOUGHT_DEPTH)),
          gather(DECLINED, plane(CARRY).and(SOUGHT_DEPTH).and(CLOSE)),
          set(ARRAY, plane(CARRY).and(SOUGHT_DEPTH).or(ARRAY)),
          mark(plane(MARK).but(SOUGHT_DEPTH)));

  /** Adding a name's first bit to the strings carries it to that name's closing quote. */
  static final MethodHandle FIND_NAMES =
      inTurn(
          set(
              BEFORE_NAME,
              plane(LIVE)
                  .but(after(LIVE))
                  .or(plane(OPEN).and(CURLY))
                  .or(plane(COMMA_END).but(ARRAY))),
          set(NAME_START, after(BEFORE_NAME).and(STRING)),
          set(
              CARRY,
              plane(STRING)
                  .with("ADD", plane(NAME_START))
                  .with("ADD", plane(CARRY - ROW).down(Long.SIZE - 1))),
          set(NAME_END, plane(CARRY).but(STRING)),
          set(CARRY, plane(STRING).but(CARRY)),
          set(INITIAL, plane(INITIAL).and(after(NAME_START))));

  private static final PlaneFormula NO_VALUE = after(CARRY).but(plane(OPEN).or(ATOM));
  private static final PlaneFormula QUOTE_OR_EMPTY = plane(QUOTE).or(plane(CLOSE).and(after(OPEN)));

  /** A value or a name must follow each sign and opening bracket, and a colon each name. */
  static final MethodHandle CHECK_AFTER_SIGNS =
      inTurn(
          set(CARRY, plane(COLON_END).or(plane(OPEN).but(CURLY)).or(plane(COMMA_END).and(ARRAY))),
          gather(
              DECLINED,
              NO_VALUE
                  .or(after(BEFORE_NAME))
                  .but(QUOTE_OR_EMPTY)
                  .or(after(NAME_END).xor(plane(COLON)))));

  private static final PlaneFormula LAST_BRACE = after(LIVE).but(LIVE);
  private static final PlaneFormula AFTER_VALUE = after(CARRY).or(after(ATOM).but(ATOM));
  private static final PlaneFormula UNCLOSED = plane(STRING).or(DEPTH_1).or(DEPTH_2).or(DEPTH_4);

  /** A comma or a closing bracket must follow each value, and all must be closed at the end. */
  static final MethodHandle CHECK_AFTER_VALUES =
      inTurn(
          set(CARRY, plane(QUOTE).but(plane(STRING).or(NAME_END)).or(CLOSE)),
          gather(
              DECLINED,
              AFTER_VALUE.but(LAST_BRACE.or(COMMA).or(CLOSE)).or(LAST_BRACE.and(UNCLOSED))));

  /** Among digits, the bit that makes a bracket curly is that of a zero. */
  private static final PlaneFormula LEADING_ZERO = plane(CURLY).but(after(ATOM)).and(before(DIGIT));

  /** Marks each atom that is not a plain integer, at one place or a few. */
  static final MethodHandle MARK_UNUSUAL_ATOMS =
      set(MARK, plane(ATOM).but(plane(DIGIT).but(LEADING_ZERO).or(after(ATOM).but(after(DIGIT)))));

  private static final PlaneFormula OF_A_LENGTH =
      beforeNameEnd(FIRST_LENGTH).or(beforeNameEnd(SECOND_LENGTH)).or(beforeNameEnd(THIRD_LENGTH));

  /** Adds marks at the first letters of the names at one depth that have one of three lengths. */
  static final MethodHandle MARK_NAMES = set(MARK, OF_A_LENGTH.and(INITIAL).and(AT_DEPTH).or(MARK));

  static final MethodHandle UNMARKED_LANES = plane(MARK).emptyLanes();

  private PlaneGrammar() {}

  private static MethodHandle mark(PlaneFormula where) {
    return inTurn(set(MARK, where), gather(ANY_MARK, plane(MARK)));
  }

  /** One bit of a counter. The marked brackets flip it, and those that carry stay marked. */
  private static MethodHandle count(int bit) {
    return inTurn(
        setParity(CARRY, plane(MARK)),
        set(bit, plane(CARRY).xor(plane(MARK).and(CLOSE))),
        mark(plane(MARK).but(bit)));
  }

  /** Only the low six bits of a shift count, so one by the length's inverse is 63 less it. */
  private static PlaneFormula beforeNameEnd(int length) {
    return plane(NAME_END)
        .with("LSHR", inFirstRow(length))
        .or(plane(NAME_END + ROW).up(1).with("LSHL", inFirstRow(length).not()));
  }
}
