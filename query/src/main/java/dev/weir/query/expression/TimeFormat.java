package dev.weir.query.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.query.format.TimestampParser;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;

/**
 * One of the JDK's formats of a time, in UTC. A stream's events are close in time, so it remembers
 * some times that it has lately spelt or read. Any thread may use it.
 */
final class TimeFormat {

  private static final int REMEMBERED = 64;
  private static final String LETTERS_FINER_THAN_SECONDS = "SAnN";

  private static final int LONGEST_REMEMBERED = 64;

  /** How SQL's times are nearly always written. The fraction may be shorter, or absent. */
  private static final String USUAL = "2027-01-31 23:59:59.999999999";

  static final DateTimeFormatter SQL_TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("yyyy-M-d[ H:m:s")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);
  private static final List<ChronoField> PARTS_OF_A_TIME =
      List.of(
          ChronoField.YEAR,
          ChronoField.MONTH_OF_YEAR,
          ChronoField.DAY_OF_MONTH,
          ChronoField.HOUR_OF_DAY,
          ChronoField.MINUTE_OF_HOUR,
          ChronoField.SECOND_OF_MINUTE,
          ChronoField.NANO_OF_SECOND);

  private record Spelling(long tick, String text) {}

  private record Reading(String text, Long epochMs) {}

  private final DateTimeFormatter formatter;

  /** All times in one tick are spelt alike. */
  private final long tickMs;

  // Threads may race to set an item, which is harmless because each is immutable.
  private final Spelling[] spellings = new Spelling[REMEMBERED];
  private final Reading[] readings = new Reading[REMEMBERED];

  TimeFormat(String pattern) {
    formatter = DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneOffset.UTC);
    boolean isFine =
        pattern.chars().anyMatch(sign -> LETTERS_FINER_THAN_SECONDS.indexOf(sign) >= 0);
    tickMs = isFine ? 1 : 1000;
  }

  DateTimeFormatter formatter() {
    return formatter;
  }

  String spell(long epochMs) {
    long tick = Math.floorDiv(epochMs, tickMs);
    int slot = Math.floorMod(tick, REMEMBERED);
    Spelling known = spellings[slot];
    if (known == null || known.tick() != tick) {
      var time = Instant.ofEpochMilli(epochMs).atOffset(ZoneOffset.UTC);
      known = new Spelling(tick, formatter.format(time));
      spellings[slot] = known;
    }
    return known.text();
  }

  /** A time in this format, or else as SQL writes it, or else null. */
  Long read(String text) {
    int slot = Math.floorMod(text.hashCode(), REMEMBERED);
    Reading known = readings[slot];
    if (known == null || !known.text().equals(text)) {
      Long epochMs = parse(text, formatter);
      known = new Reading(text, epochMs != null ? epochMs : readSqlTime(text));
      readings[slot] = text.length() <= LONGEST_REMEMBERED ? known : null;
    }
    return known.epochMs();
  }

  /** Null if the text is none. */
  static Long readSqlTime(String text) {
    Long usual = readUsual(text);
    return usual != null ? usual : parse(text, SQL_TIME);
  }

  /** Null unless the text has the usual layout, and calendars and clocks show such a time. */
  static Long readUsual(String text) {
    // An event's own times may also have a T, an offset or the year 0, which SQL's may not.
    if (text.length() > USUAL.length()
        || text.indexOf(' ') != USUAL.indexOf(' ')
        || text.lastIndexOf(':') != USUAL.lastIndexOf(':')
        || !Character.isDigit(text.charAt(text.length() - 1))
        || text.startsWith("0000")) {
      return null;
    }
    byte[] bytes = text.getBytes(UTF_8);
    long epochMs = TimestampParser.epochMs(bytes, 0, bytes.length, ZoneOffset.UTC);
    return epochMs == TimestampParser.ILLEGAL ? null : epochMs;
  }

  /** What the text does not say is as at the start of 1970. */
  static Long parse(String text, DateTimeFormatter format) {
    try {
      TemporalAccessor time = format.parse(text);
      if (time.isSupported(ChronoField.INSTANT_SECONDS)) {
        return Instant.from(time).toEpochMilli();
      }
      LocalDateTime filled = LocalDate.EPOCH.atStartOfDay();
      for (ChronoField part : PARTS_OF_A_TIME) {
        filled = time.isSupported(part) ? filled.with(part, time.getLong(part)) : filled;
      }
      return filled.toInstant(ZoneOffset.UTC).toEpochMilli();
    } catch (DateTimeException e) {
      return null;
    }
  }
}
