package dev.weir.core.job;

import java.util.List;

/**
 * A top-level field of an event. Everywhere else a field is its index in {@link Job#fields()}.
 *
 * @param min the least legal value of an integer field
 * @param max the greatest legal value of an integer field: its cap
 * @param values the legal values of a text field, or empty if any non-empty text is legal
 * @param optional whether it may be absent or null. An illegal value makes the event invalid either
 *     way.
 */
public record Field(
    String name, Type type, long min, long max, List<String> values, boolean optional) {

  /** What a field holds. */
  public enum Type {
    TEXT,
    INTEGER
  }

  public Field {
    values = List.copyOf(values);
  }

  public static Field text(String name, String... values) {
    return new Field(name, Type.TEXT, 0, 0, List.of(values), false);
  }

  public static Field integer(String name, long min, long max) {
    return new Field(name, Type.INTEGER, min, max, List.of(), false);
  }

  public Field asOptional() {
    return new Field(name, type, min, max, values, true);
  }
}
