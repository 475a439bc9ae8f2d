package dev.weir.gateway.http;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.store.StoredVersions;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The windows that end after {@code fromMs} and by {@code toMs}, both of which are ends of windows.
 * Unless windows overlap, those are the ones that start in [{@code fromMs}, {@code toMs}).
 *
 * @param clipped whether the request reached back before the job's first window
 */
record RequestedWindowRange(long fromMs, long toMs, boolean clipped) {

  private static final long DAY_MS = 86_400_000;
  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})([smhd])");
  private static final Map<String, Long> UNIT_MS =
      Map.of("s", 1000L, "m", 60_000L, "h", 3600_000L, "d", DAY_MS);

  private static final Set<String> CALENDAR = Set.of("today", "yesterday", "month");

  /** Times further from 1970 are taken for this, so that rounding them cannot overflow. */
  private static final long FURTHEST_MS = 999_999_999_999_999L;

  /** Whether a query's total over it lacks time for which the job ran before a change. */
  boolean isClippedByChange(StoredVersions versions, Query query) {
    return clipped && versions.beganWithAChange(query);
  }

  /** A range as it was asked for. Nothing in it depends on the gateway's clock. */
  record Asked(Optional<Long> fromMs, Optional<Long> toMs, Optional<String> last, ZoneId zone) {

    static Asked take(QueryParameters params) {
      Asked asked =
          new Asked(
              params.one("from").map(text -> time("from", text)),
              params.one("to").map(text -> time("to", text)),
              params.one("last"),
              parseZone(params.one("tz").orElse("UTC")));
      if (asked.fromMs.isPresent() && asked.last.isPresent()) {
        throw ApiError.badRequest("Give 'from' or 'last', not both.");
      }
      asked.last.filter(text -> !CALENDAR.contains(text)).ifPresent(it -> durationMs("last", it));
      if (asked.fromMs.orElse(-1L) >= asked.toMs.orElse(Long.MAX_VALUE)) {
        throw ApiError.badRequest("Make 'from' earlier than 'to'.");
      }
      return asked;
    }

    /** The same, but today if it has no start. */
    Asked orToday() {
      return fromMs.isPresent()
          ? this
          : new Asked(fromMs, toMs, last.or(() -> Optional.of("today")), zone);
    }

    /** Whether its start moves with every window. */
    boolean slides() {
      return toMs.isEmpty()
          && last.filter(text -> !CALENDAR.contains(text) && !text.endsWith("d")).isPresent();
    }

    /** Cuts the range to what the job has run for. With no start, it is one window long. */
    RequestedWindowRange within(
        long firstMs, long latestEndMs, LongFunction<ResultSchedule> scheduleAt) {
      long askedEnd = toMs.orElse(latestEndMs);
      long reached = Math.min(scheduleAt.apply(askedEnd).roundUp(askedEnd), latestEndMs);
      long midnight = startOf(dayBefore(reached));
      long end = isYesterday() ? scheduleAt.apply(midnight).roundUp(midnight) : reached;
      long asked =
          fromMs
              .or(() -> last.map(text -> startOfLast(text, reached)))
              .orElse(end - scheduleAt.apply(end - 1).slideMs());
      long start = Math.max(scheduleAt.apply(asked).roundUp(asked), firstMs);
      return new RequestedWindowRange(start, Math.max(start, end), asked < firstMs);
    }

    /** The time after which a window would change the answer. Yesterday lasts all of today. */
    long holdsUntilMs(RequestedWindowRange range) {
      return isYesterday() ? endOfStep(range.toMs(), DAY_MS) : range.toMs();
    }

    private boolean isYesterday() {
      return last.equals(Optional.of("yesterday"));
    }

    /** Days are those of the calendar, and the one in which the range ends counts as the first. */
    private long startOfLast(String text, long endMs) {
      LocalDate day = dayBefore(endMs);
      return switch (text) {
        case "today" -> startOf(day);
        case "yesterday" -> startOf(day.minusDays(1));
        case "month" -> startOf(day.withDayOfMonth(1));
        default ->
            text.endsWith("d")
                ? startOf(day.minusDays(durationMs("last", text) / DAY_MS - 1))
                : endMs - durationMs("last", text);
      };
    }

    /**
     * Where the step that holds a time ends: at a multiple of its length or, for days, at midnight.
     */
    long endOfStep(long timeMs, long stepMs) {
      return stepMs % DAY_MS == 0
          ? startOf(dayBefore(timeMs + 1).plusDays(stepMs / DAY_MS))
          : (timeMs / stepMs + 1) * stepMs;
    }

    /** The day of the last moment before a time. */
    private LocalDate dayBefore(long timeMs) {
      return Instant.ofEpochMilli(timeMs - 1).atZone(zone).toLocalDate();
    }

    private long startOf(LocalDate day) {
      return day.atStartOfDay(zone).toInstant().toEpochMilli();
    }
  }

  static long durationMs(String name, String text) {
    Matcher duration = DURATION.matcher(text);
    if (!duration.matches()) {
      throw ApiError.badRequest(
          "Write '%s' like 7d, 30s, 10m or 1h%s."
              .formatted(
                  name, name.equals("last") ? ", or as 'today', 'yesterday' or 'month'" : ""));
    }
    return Long.parseLong(duration.group(1)) * UNIT_MS.get(duration.group(2));
  }

  private static long time(String name, String text) {
    try {
      long timeMs =
          text.matches("[0-9]{1,15}")
              ? Long.parseLong(text)
              : OffsetDateTime.parse(text).toInstant().toEpochMilli();
      return Math.max(-FURTHEST_MS, Math.min(FURTHEST_MS, timeMs));
    } catch (DateTimeException | ArithmeticException e) {
      throw ApiError.badRequest(
          "Write '" + name + "' in milliseconds since 1970, or like 2027-01-15T08:00:00Z.");
    }
  }

  private static ZoneId parseZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw ApiError.badRequest("Write 'tz' as a time zone, such as UTC or America/New_York.");
    }
  }
}
