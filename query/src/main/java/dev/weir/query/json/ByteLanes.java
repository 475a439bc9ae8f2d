package dev.weir.query.json;

import static dev.weir.query.json.VectorMethods.MASK;
import static dev.weir.query.json.VectorMethods.VECTOR;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/** The {@link VectorMethods} that Weir uses on vectors of bytes. */
final class ByteLanes {
  private static final VectorMethods BYTES = new VectorMethods(VectorMethods.api("ByteVector"));
  private static final VectorMethods MASKS = new VectorMethods(MASK);

  static final int LANES = BYTES.lanes();

  static final MethodHandle LOAD = BYTES.load(byte[].class);
  static final MethodHandle ADD = BYTES.method("add", VECTOR);
  static final MethodHandle COMMON_BITS = BYTES.method("and", VECTOR);
  static final MethodHandle ANY_BITS = BYTES.method("or", VECTOR);
  static final MethodHandle FLIP_BITS = BYTES.operator("XOR", byte.class);
  static final MethodHandle ADD_WHERE = BYTES.method("add", byte.class, MASK);
  static final MethodHandle STORE = BYTES.method("intoArray", byte[].class, int.class);
  static final MethodHandle SET_BITS = BYTES.method("or", byte.class);
  static final MethodHandle KEEP_BITS = BYTES.method("and", byte.class);

  /** Of a vector of indexes, and a vector that is their table. */
  static final MethodHandle LOOK_UP = BYTES.method("selectFrom", VECTOR);

  /** The first vector, or the second where a mask is set. */
  static final MethodHandle BLEND = BYTES.method("blend", VECTOR, MASK);

  static final MethodHandle EQUAL = BYTES.method("eq", byte.class);
  static final MethodHandle UNEQUAL = BYTES.comparison("NE", byte.class);
  static final MethodHandle LESS = BYTES.method("lt", byte.class);

  // Lane by lane, with a second vector.
  static final MethodHandle FLIP_LANES = BYTES.operator("XOR", VECTOR);
  static final MethodHandle EQUAL_LANES = BYTES.method("eq", VECTOR);
  static final MethodHandle LESS_LANES = BYTES.method("lt", VECTOR);

  static final MethodHandle AND = MASKS.method("and", MASK);
  static final MethodHandle OR = MASKS.method("or", MASK);
  static final MethodHandle FIRST_TRUE = MASKS.method("firstTrue");
  static final MethodHandle TRUE_COUNT = MASKS.method("trueCount");

  /** Slow on JDK 17. */
  static final MethodHandle BITS = MASKS.method("toLong");

  private ByteLanes() {}

  /** Takes a vector and two tables. Bytes beyond 127 get the last entry. It needs JDK 25. */
  static MethodHandle lookUpInTwoTables() {
    MethodHandle capped =
        MethodHandles.insertArguments(BYTES.operator("UMIN", byte.class), 1, Byte.MAX_VALUE);
    return MethodHandles.filterArguments(BYTES.method("selectFrom", VECTOR, VECTOR), 0, capped);
  }
}
