package dev.weir.gateway.http;

import dev.weir.core.job.ResultSchedule;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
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

  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})([smh])");
  private static final Map<String, Long> UNIT_MS = Map.of("s", 1000L, "m", 60_000L, "h", 3600_000L);

  /** Times further from 1970 are taken for this, so that rounding them cannot overflow. */
  private static final long FURTHEST_MS = 999_999_999_999_999L;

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

    /** A range that can only end with the latest window. */
    static Asked takeLast(QueryParameters params) {
      Optional<String> last = params.one("last");
      last.filter(text -> !text.equals("today")).ifPresent(text -> durationMs("last", text));
      return new Asked(
          Optional.empty(), Optional.empty(), last, parseZone(params.one("tz").orElse("UTC")));
    }

    /** Cuts the range to what the job has run for. With no start, it is one window long. */
    RequestedWindowRange within(
        long firstMs, long latestEndMs, LongFunction<ResultSchedule> scheduleAt) {
      long askedEnd = toMs.orElse(latestEndMs);
      long end = Math.min(scheduleAt.apply(askedEnd).roundUp(askedEnd), latestEndMs);
      long asked =
          fromMs
              .or(() -> last.map(text -> startOfLast(text, end)))
              .orElse(end - scheduleAt.apply(end - 1).slideMs());
      long start = Math.max(scheduleAt.apply(asked).roundUp(asked), firstMs);
      return new RequestedWindowRange(start, Math.max(start, end), asked < firstMs);
    }

    private long startOfLast(String text, long endMs) {
      if (text.equals("today")) {
        var day = Instant.ofEpochMilli(endMs - 1).atZone(zone).toLocalDate();
        return day.atStartOfDay(zone).toInstant().toEpochMilli();
      }
      return endMs - durationMs("last", text);
    }
  }

  static long durationMs(String name, String text) {
    Matcher duration = DURATION.matcher(text);
    if (!duration.matches()) {
      throw ApiError.badRequest(
          "Write '%s' like 30s, 10m or 1h%s."
              .formatted(name, name.equals("last") ? ", or as 'today'" : ""));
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
