package dev.weir.core.job;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A value that a job reads from each event. Everywhere else a field is its index in {@link
 * Job#fields()}.
 *
 * <p>A value that is not text is held as a whole number of <i>units</i>: a decimal in units of its
 * last digit, a boolean as 0 or 1, and a timestamp in milliseconds since the epoch. So sampling and
 * merging know only text and integers, and {@link #literal} restores the type in a result.
 *
 * @param name what results call it
 * @param path the names of the members, or indexes of the items, that lead to it, from the top of
 *     the event
 * @param scale the digits after a decimal's point; 0 for other types
 * @param min the least legal value, in units
 * @param max the greatest legal value, in units: its cap
 * @param values the legal values of a text field, or empty if any is. Only an optional field's text
 *     may be empty.
 * @param optional whether it may be absent or null. An illegal value makes the event invalid either
 *     way.
 * @param computation present if it is computed from other fields, and not read at its path
 * @param reading how a value at its path becomes its own
 */
public record Field(
    String name,
    List<String> path,
    Type type,
    int scale,
    long min,
    long max,
    List<String> values,
    boolean optional,
    Optional<FieldComputation> computation,
    FieldReading reading) {

  /** The first millisecond of the year 1, and the last of the year 9999, as in SQL. */
  private static final long EARLIEST_MS = -62_135_596_800_000L;

  private static final long LATEST_MS = 253_402_300_799_999L;

  /** What a field holds. */
  public enum Type {
    TEXT,
    INTEGER,
    DECIMAL,
    BOOLEAN,
    TIMESTAMP;

    /** As a job file spells it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Field {
    path = List.copyOf(path);
    values = List.copyOf(values);
  }

  public static Field text(String name, String... values) {
    return new Field(
        name,
        List.of(name),
        Type.TEXT,
        0,
        0,
        0,
        List.of(values),
        false,
        Optional.empty(),
        FieldReading.USUAL);
  }

  public static Field integer(String name, long min, long max) {
    return ofUnits(name, Type.INTEGER, 0, min, max);
  }

  /** A decimal whose limits are in units of its last digit. */
  public static Field decimal(String name, int scale, long min, long max) {
    return ofUnits(name, Type.DECIMAL, scale, min, max);
  }

  public static Field bool(String name) {
    return ofUnits(name, Type.BOOLEAN, 0, 0, 1);
  }

  public static Field timestamp(String name) {
    return ofUnits(name, Type.TIMESTAMP, 0, EARLIEST_MS, LATEST_MS);
  }

  private static Field ofUnits(String name, Type type, int scale, long min, long max) {
    return new Field(
        name,
        List.of(name),
        type,
        scale,
        min,
        max,
        List.of(),
        false,
        Optional.empty(),
        FieldReading.USUAL);
  }

  public Field asOptional() {
    return new Field(name, path, type, scale, min, max, values, true, computation, reading);
  }

  public Field at(List<String> otherPath) {
    return new Field(
        name, otherPath, type, scale, min, max, values, optional, computation, reading);
  }

  public Field named(String otherName) {
    return new Field(
        otherName, path, type, scale, min, max, values, optional, computation, reading);
  }

  public Field readAs(FieldReading how) {
    return new Field(name, path, type, scale, min, max, values, optional, computation, how);
  }

  public Field computedBy(FieldComputation how) {
    return new Field(
        name,
        computation.isPresent() ? path : List.of(),
        type,
        scale,
        min,
        max,
        values,
        optional,
        Optional.of(how),
        reading);
  }

  Field withFormula(UnaryOperator<FieldFormula> change) {
    return computation.map(how -> computedBy(how.withFormula(change))).orElse(this);
  }

  /** Those of the values that stand for null which would otherwise be legal, in order. */
  public List<String> legalNulls() {
    return reading.nullIf().stream().filter(this::wouldBeLegal).sorted().toList();
  }

  private boolean wouldBeLegal(String value) {
    if (isText()) {
      return values.isEmpty() || values.contains(value);
    }
    try {
      double units = new BigDecimal(value).scaleByPowerOfTen(scale).doubleValue();
      return (double) min <= units && units <= (double) max;
    } catch (NumberFormatException e) {
      return false;
    }
  }

  public boolean isInHeader() {
    return reading.header().isPresent();
  }

  public boolean isText() {
    return type == Type.TEXT;
  }

  /** Whether it is an integer or a decimal. */
  public boolean isNumeric() {
    return type == Type.INTEGER || type == Type.DECIMAL;
  }

  /** What a computed field holds when its formula fails. See {@link FieldComputation}. */
  public Object standIn() {
    return optional ? null : isText() ? "" : (Object) Math.max(min, Math.min(max, 0));
  }

  /** False for a number that only its 64 bits limit from above. */
  public boolean hasMax() {
    return max != Long.MAX_VALUE;
  }

  /**
   * A value as results give it: 12.50 for 1250 hundredths, and true for 1.
   *
   * @param held text, or units in decimal; may be null
   */
  public String literal(String held) {
    if (held == null) {
      return null;
    }
    return switch (type) {
      case DECIMAL -> BigDecimal.valueOf(Long.parseLong(held), scale).toPlainString();
      case BOOLEAN -> Boolean.toString(held.equals("1"));
      default -> held;
    };
  }

  /** The inverse of {@link #literal}. */
  public String held(String literal) {
    if (literal == null) {
      return null;
    }
    return switch (type) {
      case DECIMAL -> new BigDecimal(literal).movePointRight(scale).toPlainString();
      case BOOLEAN -> literal.equals("true") ? "1" : "0";
      default -> literal;
    };
  }

  /**
   * The one spelling that results have for a value, such as 12.50 for 12.5.
   *
   * @throws NumberFormatException if it is no value of this type
   */
  public String canonical(String literal) {
    if (isText() || (type == Type.BOOLEAN && (literal.equals("true") || literal.equals("false")))) {
      return literal;
    }
    if (type == Type.BOOLEAN) {
      throw new NumberFormatException(literal);
    }
    if (type != Type.DECIMAL) {
      return Long.toString(Long.parseLong(literal));
    }
    try {
      return literal("" + new BigDecimal(literal).scaleByPowerOfTen(scale).longValueExact());
    } catch (ArithmeticException e) {
      throw new NumberFormatException(literal);
    }
  }
}
