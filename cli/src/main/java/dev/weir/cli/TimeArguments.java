package dev.weir.cli;

import dev.weir.core.job.SetupException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Times on the command line. */
final class TimeArguments {

  /** Any smaller number would be a date before 1973, and is surely meant as seconds. */
  private static final long LEAST_MILLIS = 100_000_000_000L;

  private TimeArguments() {}

  static long parseMs(String option, String text) {
    if (text.matches("\\d{10,15}")) {
      long number = Long.parseLong(text);
      return number < LEAST_MILLIS ? number * 1000 : number;
    }
    try {
      return OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new SetupException(
          "%s %s is not a time. Write it like 2027-01-04T09:30:00Z, or in milliseconds since the epoch."
              .formatted(option, text),
          e);
    }
  }
}
