package dev.weir.tools.verify.truth;

import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Respells a value that has one meaning, so that {@link LegalValues} can judge it. */
final class OtherSpellings {
  private static final int LONGEST_NUMBER = 1000;
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]{1,3})?");
  private static final Pattern TIME =
      Pattern.compile(
          "([-0-9]{10})(?:[T ]([:0-9]{5}|[:0-9]{8}(?:[.,][0-9]+)?)(?: ?(Z|UTC|[-+][0-9]{2}(?::?[0-9]{2})?))?)?");
  private static final int TIME_TO_MILLISECONDS = "00:00:00.000".length();

  private OtherSpellings() {}

  /**
   * The value as it is if it has no plainer spelling, or null if it stands for null.
   *
   * @param recordMs the record's timestamp, or null if a time that occurs twice is illegal
   */
  static Object plain(Field field, Object value, Long recordMs) {
    if (value instanceof LocalDateTime time) {
      try {
        return plain(field, nearest(time, field.reading().zone(), recordMs), recordMs);
      } catch (DateTimeException ambiguous) {
        return value;
      }
    }
    if (value instanceof Instant time && isListed(field, time)) {
      return null;
    }
    if (field.reading().strict()
        || !(value instanceof String || value instanceof Number)
        || (value instanceof Long && field.isNumeric() && field.reading().isLiteral())) {
      return value;
    }
    boolean isShort =
        value instanceof BigDecimal number && Math.abs(number.scale()) < LONGEST_NUMBER;
    String text = isShort ? ((BigDecimal) value).toPlainString() : value.toString();
    if (field.reading().nullIf().contains(text)
        || (text.isEmpty() && !(field.isText() && field.values().isEmpty()))) {
      return null;
    }
    if (field.isText()) {
      return text;
    }
    try {
      if (text.length() <= LONGEST_NUMBER && NUMBER.matcher(text).matches()) {
        BigDecimal exact = new BigDecimal(text);
        return isListed(field, exact) ? null : ofNumber(field, exact);
      }
      if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
        return Boolean.valueOf(text);
      }
      return field.type() == Field.Type.TIMESTAMP ? ofTime(field, text, recordMs) : value;
    } catch (ArithmeticException | DateTimeException noSuchValue) {
      return value;
    }
  }

  private static boolean isListed(Field field, BigDecimal number) {
    return field.reading().nullIf().stream()
        .filter(NUMBER.asMatchPredicate())
        .anyMatch(each -> new BigDecimal(each).compareTo(number) == 0);
  }

  private static boolean isListed(Field field, Instant time) {
    BigDecimal seconds =
        BigDecimal.valueOf(time.getNano(), 9).add(new BigDecimal(time.getEpochSecond()));
    return !field.isText()
        && IntStream.of(0, 3, 6, 9)
            .anyMatch(digits -> isListed(field, seconds.movePointRight(digits)));
  }

  private static Object ofNumber(Field field, BigDecimal number) {
    return switch (field.type()) {
      case TEXT, INTEGER -> number.toBigIntegerExact();
      case DECIMAL ->
          field.reading().rounds() ? number.setScale(field.scale(), RoundingMode.HALF_UP) : number;
      case BOOLEAN ->
          number.signum() == 0 || number.compareTo(BigDecimal.ONE) == 0
              ? (Object) (number.signum() > 0)
              : number;
      case TIMESTAMP ->
          number
              .multiply(BigDecimal.valueOf(field.reading().unit().nanos()))
              .movePointLeft(6)
              .setScale(0, RoundingMode.FLOOR)
              .toBigInteger();
    };
  }

  private static Object ofTime(Field field, String text, Long recordMs) {
    Matcher parts = TIME.matcher(text.toUpperCase(Locale.ROOT));
    if (!parts.matches()) {
      return text;
    }
    String ofDay = parts.group(2) == null ? "00:00" : parts.group(2).replace(',', '.');
    var time =
        LocalDateTime.parse(
            parts.group(1)
                + "T"
                + ofDay.substring(0, Math.min(ofDay.length(), TIME_TO_MILLISECONDS)));
    ZoneId zone = parts.group(3) == null ? field.reading().zone() : ZoneId.of(parts.group(3));
    return (parts.group(2) == null ? time.atZone(zone).toInstant() : nearest(time, zone, recordMs))
        .toEpochMilli();
  }

  private static Instant nearest(LocalDateTime time, ZoneId zone, Long recordMs) {
    List<Instant> meanings =
        zone.getRules().getValidOffsets(time).stream().map(time::toInstant).toList();
    if (meanings.size() < 2) {
      return time.atZone(zone).toInstant();
    } else if (recordMs == null) {
      throw new DateTimeException("it occurs twice");
    }
    Function<Instant, Duration> distance =
        each ->
            Duration.between(each.truncatedTo(ChronoUnit.MILLIS), Instant.ofEpochMilli(recordMs))
                .abs();
    Instant nearer = Collections.min(meanings, Comparator.comparing(distance));
    Duration step = Duration.between(meanings.get(0), meanings.get(1)).abs();
    if (distance.apply(nearer).multipliedBy(2).compareTo(step) > 0) {
      throw new DateTimeException("it occurs twice, and its record is far from both");
    }
    return nearer;
  }
}
