package dev.weir.core.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Computes a field from other fields of the same event. It is a pure function, which any thread may
 * call. A value is a {@code String}, a {@code Long} of {@linkplain Field units}, or null.
 */
public interface FieldFormula {

  /** The fields that it reads, all of which come before its own. */
  List<Integer> inputs();

  /** Those of its inputs that it reads in the events of one of a job's sources. */
  default List<Integer> inputsIn(int source) {
    return inputs();
  }

  /**
   * The value for one event.
   *
   * @param fields the event's values by field; only the inputs need be set
   * @throws RuntimeException if it has no value, as after a division by zero
   */
  Object evaluate(Object[] fields);

  /**
   * Sets an event's field to what {@link #evaluate} would give, straight from the event's bytes.
   *
   * @return false if it set nothing, as it must unless the value is legal
   */
  default boolean evaluateInPlace(Event event, int field) {
    return false;
  }

  /**
   * What it computes, however it was spelt, for a field whose name depends on the spelling.
   *
   * @param ofField says the same of another field
   */
  default Optional<String> meaning(IntFunction<String> ofField) {
    return Optional.empty();
  }

  /** How it reads the records of a table, so far as the names of its columns do not say. */
  default String reading() {
    return "";
  }

  /** False only if it is known to have a value for every event. */
  default boolean mayFail() {
    return true;
  }

  /**
   * The formula for the events of one pane, which differs only if it reads a table that changes. It
   * may wait for that table's rows, and throws if they cannot be had.
   *
   * @param shared empty for a pane's first field; later ones find there what earlier ones left
   */
  default FieldFormula inPane(long startMs, Map<Object, Object> shared) {
    return this;
  }

  /** What in it builds before format 5 computed wrongly. */
  default Set<Misreading> misreadings() {
    return Set.of();
  }

  /** Whether it finds an event's row in a table that follows a topic. That row may be unknown. */
  default boolean findsFollowedRow() {
    return false;
  }

  /** The same without the rows of any lookup table. It must not be evaluated. */
  default FieldFormula withoutRows() {
    return this;
  }

  /** Whether its inputs settle its value for good, as they do not if it looks in a table. */
  default boolean needsOnlyItsInputs() {
    return false;
  }
}
