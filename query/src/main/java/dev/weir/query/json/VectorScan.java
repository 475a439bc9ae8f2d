package dev.weir.query.json;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * The one loop that uses the JDK's Vector API. It must not be loaded unless the module {@code
 * jdk.incubator.vector} is present.
 *
 * <p>The API is called through constant method handles, which the optimising compiler inlines like
 * plain calls. So the project builds without the module, and without a warning that cannot be
 * turned off.
 */
final class VectorScan {

  /** How many bytes a vector holds. */
  static final int LANES;

  private static final MethodHandle LOAD;
  private static final MethodHandle EQUAL;
  private static final MethodHandle AND;
  private static final MethodHandle OR;
  private static final MethodHandle FIRST_TRUE;

  static {
    try {
      Class<?> vector = Class.forName("jdk.incubator.vector.ByteVector");
      Class<?> species = Class.forName("jdk.incubator.vector.VectorSpecies");
      Class<?> mask = Class.forName("jdk.incubator.vector.VectorMask");
      Object widest = vector.getField("SPECIES_PREFERRED").get(null);
      LANES = (int) species.getMethod("length").invoke(widest);
      MethodHandles.Lookup api = MethodHandles.publicLookup();
      LOAD =
          api.findStatic(vector, "fromArray", methodType(vector, species, byte[].class, int.class))
              .bindTo(widest)
              .asType(methodType(Object.class, byte[].class, int.class));
      EQUAL = erased(api.findVirtual(vector, "eq", methodType(mask, byte.class)));
      AND = erased(api.findVirtual(mask, "and", methodType(mask, mask)));
      OR = erased(api.findVirtual(mask, "or", methodType(mask, mask)));
      FIRST_TRUE = erased(api.findVirtual(mask, "firstTrue", methodType(int.class)));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The Vector API has changed", e);
    }
  }

  private VectorScan() {}

  private static MethodHandle erased(MethodHandle method) {
    return method.asType(method.type().erase());
  }

  /**
   * Finds the next backslash that is followed by a {@code u}, or the last letter of the next string
   * with a given length and last letter, whichever comes first.
   *
   * <p>It reads from {@code length} bytes before {@code from} to {@link #LANES} bytes after {@code
   * end}.
   *
   * @return a position at or after {@code end} if there is neither
   */
  static int next(byte[] buffer, int from, int end, int length, byte lastLetter) {
    try {
      for (int at = from; at < end; at += LANES) {
        Object here = (Object) LOAD.invokeExact(buffer, at);
        Object after = (Object) LOAD.invokeExact(buffer, at + 1);
        Object before = (Object) LOAD.invokeExact(buffer, at - length);
        Object opens = (Object) EQUAL.invokeExact(before, (byte) '"');
        Object closes = (Object) EQUAL.invokeExact(after, (byte) '"');
        Object letters = (Object) EQUAL.invokeExact(here, lastLetter);
        Object names = (Object) AND.invokeExact((Object) AND.invokeExact(opens, closes), letters);
        Object backslashes = (Object) EQUAL.invokeExact(here, (byte) '\\');
        Object escapes =
            (Object) AND.invokeExact(backslashes, (Object) EQUAL.invokeExact(after, (byte) 'u'));
        int lane = (int) FIRST_TRUE.invokeExact((Object) OR.invokeExact(names, escapes));
        if (lane < LANES) {
          return at + lane;
        }
      }
      return end;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
