package dev.weir.query.format;

import dev.weir.core.job.Event;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/**
 * Reads a time in the form of RFC 3339, such as {@code 2027-01-15T08:00:00.25+01:00}. The JDK's
 * parser makes a map and a dozen objects for each, and throws on every bad one.
 */
public final class TimestampParser {

  public static final long ILLEGAL = Long.MIN_VALUE;

  private static final String SHAPE = "0000-00-00T00:00:00";
  private static final String OFFSET_SHAPE = "00:00";

  private TimestampParser() {}

  /** Milliseconds since the epoch, with finer digits dropped, or ILLEGAL. */
  public static long epochMs(byte[] text, int start, int end) {
    return epochMs(text, start, end, null, Event.NO_RECORD);
  }

  /** The same, but a time with no offset is {@linkplain #inZone in a zone}, unless that is null. */
  public static long epochMs(byte[] text, int start, int end, ZoneId zone, long recordMs) {
    if (end - start < SHAPE.length() || !hasShape(SHAPE, text, start)) {
      return ILLEGAL;
    }
    int year = 100 * pair(text, start) + pair(text, start + 2);
    int month = pair(text, start + 5);
    int day = pair(text, start + 8);
    int minutes = minutes(text, start + 11);
    int second = pair(text, start + 17);
    if (month < 1 || month > 12 || day < 1 || day > Month.of(month).length(Year.isLeap(year))) {
      return ILLEGAL;
    }
    int at = start + SHAPE.length();
    int millis = 0;
    if (at + 1 < end && text[at] == '.' && isDigit(text[at + 1])) {
      for (int worth = 100; ++at < end && isDigit(text[at]); worth /= 10) {
        millis += worth * (text[at] - '0');
      }
    }
    boolean isLocal = at == end && zone != null;
    long offset = isLocal ? 0 : offsetMinutes(text, at, end);
    if (minutes < 0 || second > 59 || offset == ILLEGAL) {
      return ILLEGAL;
    }
    long epochMinute = LocalDate.of(year, month, day).toEpochDay() * 1440 + minutes - offset;
    long seconds = epochMinute * 60 + second;
    if (isLocal && !(zone instanceof ZoneOffset)) {
      return inZone(
          LocalDateTime.ofEpochSecond(seconds, millis * 1_000_000, ZoneOffset.UTC), zone, recordMs);
    }
    return (seconds - (isLocal ? ((ZoneOffset) zone).getTotalSeconds() : 0)) * 1000 + millis;
  }

  /**
   * When a zone's clocks show a time. If they show it twice, as when summer time ends, it is the
   * moment nearer to the record's timestamp. It is ILLEGAL if that is {@link Event#NO_RECORD}, or
   * is over half the clocks' step from both moments, as in a backfill.
   */
  static long inZone(LocalDateTime time, ZoneId zone, long recordMs) {
    ZonedDateTime first = time.atZone(zone);
    long firstMs = first.toInstant().toEpochMilli();
    long secondMs = first.withLaterOffsetAtOverlap().toInstant().toEpochMilli();
    long halfStepMs = (secondMs - firstMs) / 2;
    boolean isNear =
        recordMs != Event.NO_RECORD
            && firstMs - halfStepMs <= recordMs
            && recordMs <= secondMs + halfStepMs;
    if (firstMs != secondMs && !isNear) {
      return ILLEGAL;
    }
    return recordMs > firstMs + halfStepMs ? secondMs : firstMs;
  }

  private static long offsetMinutes(byte[] text, int at, int end) {
    if (end - at == 1 && (text[at] == 'Z' || text[at] == 'z')) {
      return 0;
    }
    if (end - at != 1 + OFFSET_SHAPE.length()
        || (text[at] != '+' && text[at] != '-')
        || !hasShape(OFFSET_SHAPE, text, at + 1)
        || minutes(text, at + 1) < 0) {
      return ILLEGAL;
    }
    return text[at] == '+' ? minutes(text, at + 1) : -minutes(text, at + 1);
  }

  /** The minutes in hh:mm, or -1 if that is no time of day. */
  private static int minutes(byte[] text, int at) {
    int hour = pair(text, at);
    int minute = pair(text, at + 3);
    return hour < 24 && minute < 60 ? 60 * hour + minute : -1;
  }

  private static boolean hasShape(String shape, byte[] text, int start) {
    for (int i = 0; i < shape.length(); i++) {
      byte found = text[start + i];
      boolean fits =
          switch (shape.charAt(i)) {
            case '0' -> isDigit(found);
            case 'T' -> found == 'T' || found == 't' || found == ' ';
            default -> found == shape.charAt(i);
          };
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  private static int pair(byte[] text, int at) {
    return 10 * (text[at] - '0') + text[at + 1] - '0';
  }

  private static boolean isDigit(byte b) {
    return b >= '0' && b <= '9';
  }
}
