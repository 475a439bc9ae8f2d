package dev.weir.query.json;

import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.lookup;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;

/**
 * Finds methods of one type of the JDK's Vector API, at the processor's full width. It must not be
 * loaded unless the module {@code jdk.incubator.vector} is present.
 *
 * <p>The optimising compiler inlines a constant method handle like a plain call. So the project
 * builds without the module, and without a warning that cannot be turned off, and one build serves
 * every JDK. Vectors and masks are passed as objects.
 */
record VectorMethods(Class<?> type) {
  static final Class<?> VECTOR = api("Vector");
  static final Class<?> MASK = api("VectorMask");

  static Class<?> api(String name) {
    return find(() -> Class.forName("jdk.incubator.vector." + name));
  }

  int lanes() {
    return find(() -> (Integer) api("VectorSpecies").getMethod("length").invoke(widest()));
  }

  MethodHandle method(String name, Class<?>... takes) {
    return erased(find(() -> lookup().unreflect(type.getMethod(name, takes))));
  }

  /** Takes an array and an index. */
  MethodHandle load(Class<?> array) {
    return method("fromArray", api("VectorSpecies"), array, int.class).bindTo(widest());
  }

  /** Takes a long. */
  MethodHandle broadcast() {
    return method("broadcast", api("VectorSpecies"), long.class).bindTo(widest());
  }

  /** One of {@code VectorOperators}, applied to a vector and one more operand. */
  MethodHandle operator(String name, Class<?> operand) {
    return insertArguments(method("lanewise", api("VectorOperators$Binary"), operand), 1, of(name));
  }

  /** The same for one that gives a mask. */
  MethodHandle comparison(String name, Class<?> operand) {
    MethodHandle compare = method("compare", api("VectorOperators$Comparison"), operand);
    return insertArguments(compare, 1, of(name));
  }

  private static Object of(String operator) {
    return find(() -> api("VectorOperators").getField(operator).get(null));
  }

  private Object widest() {
    return find(() -> type.getField("SPECIES_PREFERRED").get(null));
  }

  private static MethodHandle erased(MethodHandle method) {
    MethodType erased = method.type().erase();
    for (int i = 0; i < erased.parameterCount(); i++) {
      Class<?> declared = method.type().parameterType(i);
      erased = declared.isArray() ? erased.changeParameterType(i, declared) : erased;
    }
    return method.asType(erased);
  }

  private interface Search<T> {
    T get() throws ReflectiveOperationException;
  }

  private static <T> T find(Search<T> search) {
    try {
      return search.get();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The Vector API has changed", e);
    }
  }
}
