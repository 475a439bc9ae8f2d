package dev.weir.query.expression;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.linq4j.function.SemiStrict;
import org.apache.calcite.linq4j.function.Strict;

/**
 * Prepares an operand for Calcite's cast, so that the result is Flink's. Text is only respelt, and
 * the cast still decides between a failure and a null. Generated code calls them.
 */
public final class CastFunctions {

  private static final int LONGEST_NUMBER = 100;
  private static final int LONGEST_EXPONENT = "e+999".length();
  private static final String TO_MILLISECONDS = "uuuu-MM-dd HH:mm:ss.SSS";

  private static final Pattern WITH_FRACTION = Pattern.compile("([+-]?+)(\\d*+)\\.\\d*+");
  private static final Pattern DATE =
      Pattern.compile("(\\d{1,4})(?:-(\\d{1,2})(?:-(\\d{1,2}))?)?(?: .*+)?");
  private static final Pattern TIME = Pattern.compile("(\\d{1,9})(?::(\\d{1,9})(?::(\\d{1,9}))?)?");

  private CastFunctions() {}

  /** Text such as 1e99999999, which would take minutes to round, is made unparsable. */
  @Strict
  public static String modestNumber(String text) {
    String number = text.strip();
    int exponent = Math.max(number.indexOf('e'), number.indexOf('E'));
    boolean modest =
        number.length() <= LONGEST_NUMBER
            && (exponent < 0 || number.length() - exponent <= LONGEST_EXPONENT);
    return modest ? text : "not a number";
  }

  /** Drops a fraction. */
  @Strict
  public static String integerText(String text) {
    if (text.indexOf('.') < 0) {
      return text;
    }
    Matcher number = WITH_FRACTION.matcher(text.strip());
    return number.matches() ? number.group(1) + "0" + number.group(2) : text;
  }

  /** Null if it does not fit. */
  @SemiStrict
  public static Integer intOrNull(long number) {
    return number == (int) number ? (int) number : null;
  }

  /** Takes Flink's other words for true and false. */
  @Strict
  public static String booleanText(String text) {
    return switch (TextFunctions.lower(text)) {
      case "t", "y", "yes", "1" -> "true";
      case "f", "n", "no", "0" -> "false";
      default -> text;
    };
  }

  /** Drops a time of day, and supplies a missing month or day. */
  @Strict
  public static String dateText(String text) {
    Matcher date = DATE.matcher(text.strip());
    try {
      return date.matches()
          ? LocalDate.of(part(date, 1), part(date, 2), part(date, 3)).toString()
          : text;
    } catch (DateTimeException e) {
      return "not a date";
    }
  }

  private static int part(Matcher date, int group) {
    return Integer.parseInt(Objects.requireNonNullElse(date.group(group), "1"));
  }

  /** A time that no clock shows, such as 25:61:00, is made unparsable. */
  @Strict
  public static String timeText(String text) {
    Matcher time = TIME.matcher(text.strip());
    boolean isOver =
        time.lookingAt() && (part(time, 1) > 23 || part(time, 2) > 59 || part(time, 3) > 59);
    return isOver || text.strip().startsWith("-") ? "not a time" : text;
  }

  /** Takes whatever TO_TIMESTAMP does. */
  @Strict
  public static String timestampText(String text) {
    if (text.length() == TO_MILLISECONDS.length() && TimeFormat.readUsual(text) != null) {
      return text;
    }
    Long epochMs = ScalarFunctionImplementations.parseTime(text);
    return epochMs == null
        ? text
        : ScalarFunctionImplementations.dateFormat(epochMs, TO_MILLISECONDS);
  }

  /** With every digit of its type after the point, and at least one before. */
  @Strict
  public static String decimalText(BigDecimal number, long scale) {
    return number.setScale(Math.toIntExact(scale), RoundingMode.HALF_UP).toPlainString();
  }

  /** Calcite writes zero as 0E0, and the JDK's digits depend on its version. */
  @Strict
  public static String doubleText(double number) {
    return NumberOutput.toString(number, true);
  }

  /** A time of day on 1 January 1970. Calcite would ask for today's date. */
  @Strict
  public static long onFirstDay(int dayMs) {
    return dayMs;
  }

  /** A date that is rounded to hours, or to anything finer. */
  @Strict
  public static int sameDate(int epochDay) {
    return epochDay;
  }

  /** Drops the digits of a time that a lower precision does not have. */
  @Strict
  public static long floorTime(long epochMs, long unitMs) {
    return epochMs - Math.floorMod(epochMs, unitMs);
  }

  /** The same for a time of day, which Calcite holds in 32 bits. */
  @Strict
  public static int floorTimeOfDay(int dayMs, long unitMs) {
    return (int) floorTime(dayMs, unitMs);
  }
}
