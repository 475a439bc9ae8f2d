package dev.weir.query.json;

import static java.lang.invoke.MethodHandles.filterReturnValue;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * What Weir uses of the JDK's Vector API. It must not be loaded unless the module {@code
 * jdk.incubator.vector} is present.
 *
 * <p>These are constant method handles, which the optimising compiler inlines like plain calls. So
 * the project builds without the module, and without a warning that cannot be turned off, and one
 * build serves every JDK. Vectors and masks are passed as objects.
 */
final class VectorOperations {
  /** How many bytes a vector holds. */
  static final int LANES;

  static final MethodHandle LOAD;

  // Of a vector and one byte, giving a vector.
  static final MethodHandle PLUS;
  static final MethodHandle SET_BITS;
  static final MethodHandle KEEP_BITS;

  /** Of a vector of indexes and a vector that is their table. */
  static final MethodHandle LOOK_UP;

  /** Of two vectors. */
  static final MethodHandle COMMON_BITS;

  // Masks.
  static final MethodHandle EQUAL;
  static final MethodHandle AND;
  static final MethodHandle OR;
  static final MethodHandle FIRST_TRUE;
  static final MethodHandle TRUE_COUNT;

  // Of a vector and one signed byte, giving a bit for each lane. They are slow on JDK 17.
  static final MethodHandle WHERE_EQUAL;
  static final MethodHandle WHERE_LESS;

  static {
    try {
      Class<?> any = Class.forName("jdk.incubator.vector.Vector");
      Class<?> vector = Class.forName("jdk.incubator.vector.ByteVector");
      Class<?> species = Class.forName("jdk.incubator.vector.VectorSpecies");
      Class<?> mask = Class.forName("jdk.incubator.vector.VectorMask");
      Object widest = vector.getField("SPECIES_PREFERRED").get(null);
      LANES = (int) species.getMethod("length").invoke(widest);
      LOAD =
          MethodHandles.publicLookup()
              .findStatic(vector, "fromArray", methodType(vector, species, byte[].class, int.class))
              .bindTo(widest)
              .asType(methodType(Object.class, byte[].class, int.class));
      PLUS = method(vector, "add", vector, byte.class);
      SET_BITS = method(vector, "or", vector, byte.class);
      KEEP_BITS = method(vector, "and", vector, byte.class);
      LOOK_UP = method(vector, "selectFrom", vector, any);
      COMMON_BITS = method(vector, "and", vector, any);
      EQUAL = method(vector, "eq", mask, byte.class);
      AND = method(mask, "and", mask, mask);
      OR = method(mask, "or", mask, mask);
      FIRST_TRUE = method(mask, "firstTrue", int.class);
      TRUE_COUNT = method(mask, "trueCount", int.class);
      MethodHandle toBits = method(mask, "toLong", long.class);
      WHERE_EQUAL = filterReturnValue(EQUAL, toBits);
      WHERE_LESS = filterReturnValue(method(vector, "lt", mask, byte.class), toBits);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The Vector API has changed", e);
    }
  }

  private VectorOperations() {}

  private static MethodHandle method(Class<?> of, String name, Class<?> gives, Class<?>... takes)
      throws ReflectiveOperationException {
    MethodHandle method =
        MethodHandles.publicLookup().findVirtual(of, name, methodType(gives, takes));
    return method.asType(method.type().erase());
  }
}
