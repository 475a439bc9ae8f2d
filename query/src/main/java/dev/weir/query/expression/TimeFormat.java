package dev.weir.query.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Event;
import dev.weir.query.format.TimestampParser;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One of the JDK's formats of a time, in UTC. A stream's events are close in time, so it remembers
 * some times that it has lately spelt or read. Any thread may use it.
 */
final class TimeFormat {

  private static final int REMEMBERED = 64;
  private static final String LETTERS_FINER_THAN_SECONDS = "SAnN";

  private static final int LONGEST_REMEMBERED = 64;
  private static final int HOUR_SECONDS = 3600;

  /** How SQL's times are nearly always written. The fraction may be shorter, or absent. */
  private static final String USUAL = "2027-01-31 23:59:59.999999999";

  static final DateTimeFormatter SQL_TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("yyyy-M-d[ H:m:s")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.US)
          .withZone(ZoneOffset.UTC);
  private static final WeekFields WEEKS = WeekFields.of(Locale.US);

  /** What the JDK leaves apart if it makes no whole date of them, from the coarsest. */
  private static final List<TemporalField> PARTS_OF_A_DATE =
      List.of(
          ChronoField.YEAR,
          WEEKS.weekBasedYear(),
          IsoFields.QUARTER_OF_YEAR,
          ChronoField.MONTH_OF_YEAR,
          WEEKS.weekOfWeekBasedYear(),
          ChronoField.DAY_OF_YEAR,
          ChronoField.DAY_OF_MONTH);

  private static final List<TemporalField> PARTS_OF_A_TIME =
      List.of(
          ChronoField.HOUR_OF_DAY,
          ChronoField.MINUTE_OF_HOUR,
          ChronoField.SECOND_OF_MINUTE,
          ChronoField.NANO_OF_SECOND);

  private static final Pattern QUOTED_OR_LETTER = Pattern.compile("'[^']*'|[HhKYy]");

  /** Names that several zones share, and for which the JDK picks an unlikely one. */
  private static final Map<String, ZoneOffset> SHARED_NAMES =
      Map.of("BST", ZoneOffset.ofHours(1), "IST", ZoneOffset.ofHoursMinutes(5, 30));

  private static final Pattern SHARED_NAME =
      Pattern.compile("(?<![A-Z])(" + String.join("|", SHARED_NAMES.keySet()) + ")(?![A-Z])");

  /** A format with no year reads 1970, and one with two digits of it reads this century. */
  private static final List<Instant> TRIALS =
      List.of(Instant.parse("1970-11-25T15:47:38.123Z"), Instant.parse("2026-11-25T15:47:38.123Z"));

  private record Spelling(long tick, String text) {}

  private record Reading(String text, Long epochMs) {}

  private final DateTimeFormatter formatter;

  /** They are tried in turn. With AM or PM, the first reads an hour of the half day. */
  private final List<DateTimeFormatter> readers;

  /** Those of its pattern. */
  private final String letters;

  /** All times in one tick are spelt alike. */
  private final long tickMs;

  // Threads may race to set an item, which is harmless because each is immutable.
  private final Spelling[] spellings = new Spelling[REMEMBERED];
  private final Reading[] readings = new Reading[REMEMBERED];

  TimeFormat(String pattern) {
    formatter = DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneOffset.UTC);
    letters = pattern.replaceAll("'[^']*'", "");
    readers =
        hasAnyOf("aB")
            ? List.of(reader(pattern, true), reader(pattern, false))
            : List.of(reader(pattern, false));
    boolean isFine =
        pattern.chars().anyMatch(sign -> LETTERS_FINER_THAN_SECONDS.indexOf(sign) >= 0);
    tickMs = isFine ? 1 : 1000;
  }

  private DateTimeFormatter reader(String pattern, boolean isOfHalfDay) {
    String asRead =
        QUOTED_OR_LETTER
            .matcher(pattern)
            .replaceAll(found -> Matcher.quoteReplacement(asRead(found.group(), isOfHalfDay)));
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(asRead)
        .toFormatter(Locale.US)
        .withZone(ZoneOffset.UTC);
  }

  /** A year is one of weeks only beside a week. */
  private String asRead(String part, boolean isOfHalfDay) {
    return switch (part) {
      case "H", "h" -> isOfHalfDay ? "h" : "H";
      case "K" -> isOfHalfDay ? part : "H";
      case "Y" -> hasAnyOf("w") ? part : "y";
      case "y" -> hasAnyOf("w") && !hasAnyOf("MLD") ? "Y" : part;
      default -> part;
    };
  }

  private boolean hasAnyOf(String some) {
    return some.chars().anyMatch(letter -> letters.indexOf(letter) >= 0);
  }

  /** What to change, if times that are read in this format would not be as they were written. */
  Optional<String> faultInReading() {
    DateTimeFormatter writer = readers.get(readers.size() - 1);
    boolean usesAllParts =
        TRIALS.stream()
            .map(writer::format)
            .anyMatch(
                text -> {
                  Long epochMs = parse(text);
                  return epochMs != null
                      && writer.format(Instant.ofEpochMilli(epochMs)).equals(text);
                });
    return TimePatternSlips.remedyFor(letters)
        .or(() -> Optional.of(TimePatternSlips.ADVICE).filter(any -> !usesAllParts));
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
      Long epochMs = parse(text);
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
    long epochMs = TimestampParser.epochMs(bytes, 0, bytes.length, ZoneOffset.UTC, Event.NO_RECORD);
    return epochMs == TimestampParser.ILLEGAL ? null : epochMs;
  }

  private Long parse(String text) {
    return readers.stream()
        .map(reader -> parse(text, reader, hasAnyOf("z")))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  static Long parse(String text, DateTimeFormatter format) {
    return parse(text, format, false);
  }

  /** What the text does not say is as at the start of 1970. */
  private static Long parse(String text, DateTimeFormatter format, boolean namesZone) {
    try {
      TemporalAccessor time = format.parse(text);
      if (time.isSupported(ChronoField.HOUR_OF_AMPM)
          && !time.isSupported(ChronoField.HOUR_OF_DAY)) {
        return null; // Its AM or PM is optional, and absent.
      }
      ZoneId zone =
          Objects.requireNonNullElse(
              time.query(TemporalQueries.offset()), time.query(TemporalQueries.zone()));
      var local = LocalDateTime.from(filled(dateOf(time).atStartOfDay(), PARTS_OF_A_TIME, time));
      ZonedDateTime zoned = local.atZone(zone);
      boolean goesByName = namesZone && !time.isSupported(ChronoField.OFFSET_SECONDS);
      return local.atZone(goesByName ? zoneNamedIn(text, zoned) : zone).toInstant().toEpochMilli();
    } catch (DateTimeException e) {
      return null;
    }
  }

  /**
   * The JDK keeps only a region for a name such as MST, and so takes summer time in July, which
   * Arizona does not have. The name itself says whether it is summer time.
   */
  private static ZoneId zoneNamedIn(String text, ZonedDateTime inRegion) {
    String upper = text.toUpperCase(Locale.US);
    String id = inRegion.getZone().getId().toUpperCase(Locale.US);
    if (id.contains("/") && upper.contains(id)) {
      return inRegion.getZone(); // Pacific/Easter is a region, though it has the name EAST in it.
    }
    Matcher shared = SHARED_NAME.matcher(upper);
    if (shared.find()) {
      return SHARED_NAMES.get(shared.group());
    }
    ZoneRules rules = inRegion.getZone().getRules();
    TimeZone region = TimeZone.getTimeZone(inRegion.getZone());
    Predicate<Boolean> isNamed =
        summer ->
            IntStream.of(TimeZone.SHORT, TimeZone.LONG)
                .mapToObj(style -> region.getDisplayName(summer, style, Locale.US))
                .anyMatch(name -> upper.contains(name.toUpperCase(Locale.US)));
    boolean isSummer = isNamed.test(true);
    if (rules.isFixedOffset() || isSummer == isNamed.test(false)) {
      return inRegion.getZone();
    }
    ZoneOffset standard = rules.getStandardOffset(inRegion.toInstant());
    if (!isSummer) {
      return standard;
    }
    return rules.isDaylightSavings(inRegion.toInstant())
        ? inRegion.getOffset()
        : ZoneOffset.ofTotalSeconds(standard.getTotalSeconds() + HOUR_SECONDS);
  }

  private static LocalDate dateOf(TemporalAccessor time) {
    if (time.isSupported(ChronoField.EPOCH_DAY)) {
      return LocalDate.from(time);
    }
    LocalDate date = LocalDate.from(filled(LocalDate.EPOCH, PARTS_OF_A_DATE, time));
    if (time.isSupported(ChronoField.DAY_OF_MONTH) || time.isSupported(ChronoField.DAY_OF_YEAR)) {
      return date;
    }
    date = time.isSupported(WEEKS.weekOfWeekBasedYear()) ? date.with(WEEKS.dayOfWeek(), 1) : date;
    return time.isSupported(ChronoField.DAY_OF_WEEK)
        ? date.with(TemporalAdjusters.nextOrSame(DayOfWeek.from(time)))
        : date;
  }

  private static Temporal filled(Temporal start, List<TemporalField> parts, TemporalAccessor time) {
    Temporal filled = start;
    for (TemporalField part : parts) {
      filled = time.isSupported(part) ? filled.with(part, time.getLong(part)) : filled;
    }
    return filled;
  }
}
