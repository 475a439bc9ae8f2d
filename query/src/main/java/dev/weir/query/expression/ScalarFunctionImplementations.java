package dev.weir.query.expression;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.calcite.linq4j.function.SemiStrict;
import org.apache.calcite.linq4j.function.Strict;

/**
 * The few functions of Flink's that Calcite lacks or defines otherwise. Generated code calls them.
 *
 * <p>Regular expressions are {@link BoundedRegex}es, whose time and stack are bounded. So no event
 * can stall a reader, or fail on one thread and succeed in replay.
 */
public final class ScalarFunctionImplementations {

  private static final Field TIMES = Field.timestamp("any time");
  private static final int LONGEST_NUMBER = 100;
  private static final int LONGEST_EXPONENT = "e+999".length();

  // Patterns and formats are constants of the job, so these cannot grow with the input.
  private static final Map<String, BoundedRegex> PATTERNS = new ConcurrentHashMap<>();
  private static final Map<String, DateTimeFormatter> FORMATS = new ConcurrentHashMap<>();

  private ScalarFunctionImplementations() {}

  static BoundedRegex pattern(String regex) {
    BoundedRegex known = PATTERNS.get(regex);
    return known != null ? known : PATTERNS.computeIfAbsent(regex, BoundedRegex::new);
  }

  /** Whether some part of the text matches. */
  @Strict
  public static boolean regexp(String text, String regex) {
    return pattern(regex).isFoundIn(text);
  }

  /** The first match, or null. */
  @SemiStrict
  public static String regexpMatch(String text, String regex) {
    return regexpExtract(text, regex, 0);
  }

  /** A group of the first match, or null. */
  @SemiStrict
  public static String regexpExtract(String text, String regex, long group) {
    return pattern(regex).extract(text, Math.toIntExact(group));
  }

  /** Replaces every match. As in Flink, the replacement is taken literally. */
  @Strict
  public static String regexpReplace(String text, String regex, String replacement) {
    return pattern(regex).replaceAll(text, replacement);
  }

  /** One of the parts between separators, counting from 0, or null. */
  @SemiStrict
  public static String splitIndex(String text, String separator, long index) {
    if (index < 0 || text.isEmpty() || separator.isEmpty()) {
      return null;
    }
    int start = 0;
    for (long part = 0; part < index; part++) {
      int found = text.indexOf(separator, start);
      if (found < 0) {
        return null;
      }
      start = found + separator.length();
    }
    int end = text.indexOf(separator, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  /** A time in UTC, in one of the JDK's formats. */
  @Strict
  public static String dateFormat(long epochMs, String format) {
    return formatter(format).format(Instant.ofEpochMilli(epochMs).atOffset(ZoneOffset.UTC));
  }

  private static DateTimeFormatter formatter(String format) {
    return FORMATS.computeIfAbsent(
        format,
        pattern -> DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneOffset.UTC));
  }

  /** Seconds since the epoch, as SQL writes a time. */
  @Strict
  public static String fromUnixTime(long seconds) {
    return dateFormat(Math.multiplyExact(seconds, 1000), "yyyy-MM-dd HH:mm:ss");
  }

  /** A time as SQL writes it, in UTC, or null if the text is none. */
  @SemiStrict
  public static Long parseTime(String text) {
    return parseTimeAs(text, "yyyy-MM-dd HH:mm:ss[.SSSSSS][.SSS][.SS][.S]");
  }

  /** A time in one of the JDK's formats, in UTC unless it has a zone, or null. */
  @SemiStrict
  public static Long parseTimeAs(String text, String format) {
    try {
      TemporalAccessor time = formatter(format).parseBest(text, Instant::from, LocalDate::from);
      return time instanceof LocalDate day
          ? day.atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli()
          : Instant.from(time).toEpochMilli();
    } catch (DateTimeParseException e) {
      return null;
    }
  }

  /** A count of seconds (with 0 digits), milliseconds (3), and so on. Null if it is no SQL time. */
  @SemiStrict
  public static Long epochTime(BigDecimal count, long digits) {
    double roughMs = count.doubleValue() * Math.pow(10, 3.0 - digits);
    if (digits < 0 || digits > 9 || roughMs < TIMES.min() || roughMs > TIMES.max()) {
      return null;
    }
    return count.scaleByPowerOfTen(3 - (int) digits).setScale(0, RoundingMode.FLOOR).longValue();
  }

  /**
   * Passes text on to a numeric cast. Text such as 1e99999999, which would take minutes to round,
   * is made unparsable first.
   */
  @Strict
  public static String modestNumber(String text) {
    String number = text.strip();
    int exponent = Math.max(number.indexOf('e'), number.indexOf('E'));
    boolean modest =
        number.length() <= LONGEST_NUMBER
            && (exponent < 0 || number.length() - exponent <= LONGEST_EXPONENT);
    return modest ? text : "not a number";
  }
}
