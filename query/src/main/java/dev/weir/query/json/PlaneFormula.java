package dev.weir.query.json;

import static dev.weir.query.json.VectorMethods.VECTOR;
import static java.lang.invoke.MethodHandles.collectArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.filterReturnValue;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.insertArguments;

import java.lang.invoke.MethodHandle;

/**
 * A formula for one row of a plane, in terms of other {@link Planes}.
 *
 * <p>It is a tree of method handles, and not plain code, because the optimising compiler always
 * inlines those. It stops inlining ordinary methods after a dozen vector operations, and each
 * vector that then crosses a call becomes an object on the heap, at ten times the cost.
 *
 * @param handle takes the words and the place of a row, and gives a vector
 */
record PlaneFormula(MethodHandle handle) {
  private static final VectorMethods WORDS = new VectorMethods(VectorMethods.api("LongVector"));
  private static final MethodHandle LOAD = WORDS.load(long[].class);
  private static final MethodHandle STORE = WORDS.method("intoArray", long[].class, int.class);
  private static final MethodHandle SUM =
      new VectorMethods(Integer.class).method("sum", int.class, int.class);

  private static final MethodHandle FIRST_ROW =
      new VectorMethods(Planes.class).method("firstRow", int.class);

  /** Takes a number, the words and a place, and puts the number in every lane there. */
  static final MethodHandle FILL = collectArguments(STORE, 0, WORDS.broadcast());

  static PlaneFormula plane(int plane) {
    return new PlaneFormula(filterArguments(LOAD, 1, insertArguments(SUM, 1, plane)));
  }

  /** The same word in every row: that of the first. */
  static PlaneFormula inFirstRow(int plane) {
    return new PlaneFormula(filterArguments(plane(plane).handle, 1, FIRST_ROW));
  }

  /** The bytes that follow those of a plane. */
  static PlaneFormula after(int plane) {
    return plane(plane).up(1).or(plane(plane - Planes.ROW).down(Long.SIZE - 1));
  }

  /** The bytes that come before those of a plane. */
  static PlaneFormula before(int plane) {
    return plane(plane).down(1).or(plane(plane + Planes.ROW).up(Long.SIZE - 1));
  }

  PlaneFormula and(PlaneFormula other) {
    return with("AND", other);
  }

  PlaneFormula and(int plane) {
    return and(plane(plane));
  }

  PlaneFormula or(PlaneFormula other) {
    return with("OR", other);
  }

  PlaneFormula or(int plane) {
    return or(plane(plane));
  }

  PlaneFormula but(PlaneFormula other) {
    return and(other.not());
  }

  PlaneFormula but(int plane) {
    return but(plane(plane));
  }

  PlaneFormula xor(PlaneFormula other) {
    return with("XOR", other);
  }

  PlaneFormula not() {
    return with("XOR", -1);
  }

  PlaneFormula up(int bits) {
    return with("LSHL", bits);
  }

  PlaneFormula down(int bits) {
    return with("LSHR", bits);
  }

  /** Each word's highest bit, in all its places. */
  PlaneFormula highest() {
    return with("ASHR", Long.SIZE - 1);
  }

  /** Applies one of the JDK's {@code VectorOperators}. */
  PlaneFormula with(String operator, PlaneFormula other) {
    MethodHandle ofThis = collectArguments(WORDS.operator(operator, VECTOR), 1, other.handle);
    return new PlaneFormula(foldArguments(ofThis, handle));
  }

  PlaneFormula with(String operator, long number) {
    return then(withNumber(operator, number));
  }

  private static MethodHandle withNumber(String operator, long number) {
    return insertArguments(WORDS.operator(operator, long.class), 1, number);
  }

  private PlaneFormula then(MethodHandle function) {
    return new PlaneFormula(filterReturnValue(handle, function));
  }

  /** Takes what the formula does, and gives a bit for each lane in which it is zero. */
  MethodHandle emptyLanes() {
    return then(insertArguments(WORDS.method("eq", long.class), 1, 0L)).then(ByteLanes.BITS).handle;
  }

  // A statement takes the words and the place of a row, and changes them.

  static MethodHandle set(int plane, PlaneFormula to) {
    return foldArguments(store(plane), to.handle);
  }

  private static MethodHandle store(int plane) {
    return filterArguments(STORE, 2, insertArguments(SUM, 1, plane));
  }

  /** Sets a plane wherever an odd number of some bits has come so far. */
  static MethodHandle setParity(int plane, PlaneFormula bits) {
    PlaneFormula odd = bits;
    for (int distance = 1; distance < Long.SIZE; distance *= 2) {
      odd = odd.then(foldArguments(WORDS.operator("XOR", VECTOR), withNumber("LSHL", distance)));
    }
    return set(plane, odd.xor(plane(plane - Planes.ROW).highest()));
  }

  /** Gathers the bits of every row in a word of the first. */
  static MethodHandle gather(int inFirstRow, PlaneFormula bits) {
    MethodHandle store = filterArguments(store(inFirstRow), 2, FIRST_ROW);
    return foldArguments(store, inFirstRow(inFirstRow).or(bits).handle);
  }

  static MethodHandle inTurn(MethodHandle first, MethodHandle... rest) {
    MethodHandle all = first;
    for (MethodHandle next : rest) {
      all = foldArguments(next, all);
    }
    return all;
  }
}
