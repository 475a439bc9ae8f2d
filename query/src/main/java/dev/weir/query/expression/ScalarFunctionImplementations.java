package dev.weir.query.expression;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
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

  private static final int DIGITS_BEYOND_A_LONG = 20;

  private static final Field TIMES = Field.timestamp("any time");

  // Patterns and formats are constants of the job, so these cannot grow with the input.
  private static final Map<String, BoundedRegex> PATTERNS = new ConcurrentHashMap<>();
  private static final Map<String, TimeFormat> FORMATS = new ConcurrentHashMap<>();

  private ScalarFunctionImplementations() {}

  static BoundedRegex pattern(String regex) {
    BoundedRegex known = PATTERNS.get(regex);
    // Generated code passes an interned constant, which is then found without comparing its text.
    return known != null ? known : PATTERNS.computeIfAbsent(regex.intern(), BoundedRegex::new);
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

  /** Calcite divides two natural logarithms, which puts 1000 just below 3. */
  @Strict
  public static double log10(double number) {
    return StrictMath.log10(number);
  }

  /** Calcite's wraps round if the result outgrows 64 bits. */
  @Strict
  public static long roundInteger(long number, int digits) {
    int scale = Math.max(-DIGITS_BEYOND_A_LONG, Math.min(0, digits));
    return BigDecimal.valueOf(number).setScale(scale, RoundingMode.HALF_UP).longValueExact();
  }

  /** Whole months, of which there is one from 31 January to the last day of February. */
  @Strict
  public static int monthsAfter(long laterMs, long earlierMs) {
    if (laterMs < earlierMs) {
      return -monthsAfter(/* laterMs= */ earlierMs, /* earlierMs= */ laterMs);
    }
    var earlier = Instant.ofEpochMilli(earlierMs).atOffset(ZoneOffset.UTC);
    var later = Instant.ofEpochMilli(laterMs).atOffset(ZoneOffset.UTC);
    int months = Math.toIntExact(ChronoUnit.MONTHS.between(earlier, later));
    return earlier.plusMonths(months + 1L).isAfter(later) ? months : months + 1;
  }

  /** A time in UTC, in one of the JDK's formats. */
  @Strict
  public static String dateFormat(long epochMs, String format) {
    return timeFormat(format).spell(epochMs);
  }

  private static TimeFormat timeFormat(String pattern) {
    TimeFormat known = FORMATS.get(pattern);
    return known != null ? known : FORMATS.computeIfAbsent(pattern.intern(), TimeFormat::new);
  }

  /** Seconds since the epoch, as SQL writes a time. */
  @Strict
  public static String fromUnixTime(long seconds) {
    return dateFormat(Math.multiplyExact(seconds, 1000), "yyyy-MM-dd HH:mm:ss");
  }

  /** A time as SQL writes it, in UTC, or null if the text is none. */
  @SemiStrict
  public static Long parseTime(String text) {
    return TimeFormat.readSqlTime(text);
  }

  /**
   * A time in one of the JDK's formats, in UTC unless it has a zone. As in Flink, text that does
   * not fit the format may still be a time as SQL writes it. Otherwise it is null.
   */
  @SemiStrict
  public static Long parseTimeAs(String text, String format) {
    return timeFormat(format).read(text);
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

  public static boolean onceComputed(Object unused, boolean answer) {
    return answer;
  }
}
