package dev.weir.tools.verify.truth;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which values each type of field allows, on the JDK's decimals and dates. */
final class LegalValues {

  private static final Pattern RFC_3339 =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)[Tt ](\\d\\d:\\d\\d:\\d\\d)(?:(\\.\\d{1,3})\\d*)?"
              + "(?:[Zz]|([-+])(\\d\\d:\\d\\d))");

  /** Debezium's mark for a column that it could not read: as text, base64, hex or an hstore. */
  private static final Set<String> UNAVAILABLE =
      Set.of(
          "__debezium_unavailable_value",
          "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
          "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
          "{\"__debezium_unavailable_value\":\"__debezium_unavailable_value\"}");

  private LegalValues() {}

  /** Whether text may hold what a path is looking for. */
  static boolean hidesMembers(String text) {
    return UNAVAILABLE.contains(text)
        || text.strip().matches("(?s)(\"?[{\\[]|eyJ|eyAi|ewo[gJi]|ew0K|W3s[iK]).*");
  }

  /** Whether an array with these items, or a map with these keys, is Debezium's mark for one. */
  static boolean isUnsent(List<?> items) {
    String mark = "__debezium_unavailable_value";
    List<String> texts = items.stream().limit(mark.length()).map(String::valueOf).toList();
    return !texts.isEmpty()
        && (Set.of(mark, "b68a35a7-17ad-35b3-af2a-ae46edb4545a").contains(texts.get(0))
            || texts.equals(mark.chars().mapToObj(Integer::toString).toList()));
  }

  /** A JSON number, as a Long or BigInteger if it has no fraction or exponent. */
  static Number number(String text) {
    if (text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
      return text.length() < 19 ? (Number) Long.valueOf(text) : new BigInteger(text);
    }
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException hugeExponent) {
      return text.matches("-?[0.]+[eE].*") ? BigDecimal.ZERO : null;
    }
  }

  /** A value as text or as a Long of units, or null if the field does not allow it. */
  static Object legal(Field field, Object value) {
    if (field.isText()) {
      boolean listed =
          field.values().isEmpty() || (value != null && field.values().contains(value));
      boolean mayBeEmpty = field.optional() && !field.reading().strict();
      return listed
              && value instanceof String text
              && !UNAVAILABLE.contains(text)
              && (mayBeEmpty || !text.isEmpty())
          ? text
          : null;
    }
    try {
      Long units = units(field, value);
      return units != null && units >= field.min() && units <= field.max() ? units : null;
    } catch (ArithmeticException | DateTimeException illegal) {
      return null;
    }
  }

  /** The same for a binary format, which also has times, and whole numbers that look like 3.0. */
  static Object legalBinary(Field field, Object value) {
    try {
      if (value instanceof Instant time && field.type() == Field.Type.TIMESTAMP) {
        return legal(field, time.toEpochMilli());
      }
      boolean wantsWhole = field.type() != Field.Type.DECIMAL;
      return legal(
          field, wantsWhole && value instanceof BigDecimal n ? n.toBigIntegerExact() : value);
    } catch (ArithmeticException illegal) {
      return null;
    }
  }

  private static Long units(Field field, Object value) {
    if (field.type() == Field.Type.BOOLEAN) {
      return value instanceof Boolean truth ? Long.valueOf(truth ? 1 : 0) : null;
    }
    if (field.type() == Field.Type.DECIMAL && value instanceof Number) {
      long units =
          new BigDecimal(value.toString()).scaleByPowerOfTen(field.scale()).longValueExact();
      // Only a strict reading refuses the one value that has no negative.
      return units == Long.MIN_VALUE && field.reading().strict() ? null : units;
    }
    if (field.type() == Field.Type.TIMESTAMP && value instanceof String text) {
      return epochMs(text);
    }
    if (value instanceof BigInteger whole) {
      return whole.longValueExact();
    }
    return value instanceof Long whole ? whole : null;
  }

  private static Long epochMs(String text) {
    Matcher parts = RFC_3339.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    String fraction = parts.group(3) == null ? "" : parts.group(3);
    LocalDateTime time = LocalDateTime.parse(parts.group(1) + "T" + parts.group(2) + fraction);
    if (parts.group(4) != null) {
      int seconds = LocalTime.parse(parts.group(5)).toSecondOfDay();
      time = time.minusSeconds(parts.group(4).equals("+") ? seconds : -seconds);
    }
    return time.toInstant(ZoneOffset.UTC).toEpochMilli();
  }
}
