package dev.weir.cli.export;

import dev.weir.core.job.SetupException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The length of an export's steps. They begin at its multiples, and so at midnight in UTC. */
public record ExportStep(long ms) {
  private static final Pattern TEXT = Pattern.compile("([1-9]\\d{0,8})([dhms])");
  private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
  private static final List<Long> UNITS_MS = List.of(86_400_000L, 3_600_000L, 60_000L, 1000L, 1L);

  public static ExportStep parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new SetupException(
          "--step %s is not a length of time. Write it like 30s, 15m, 1h or 1d.".formatted(text));
    }
    long ms = Long.parseLong(parts.group(1)) * UNITS_MS.get(UNITS.indexOf(parts.group(2)));
    if (UNITS_MS.get(0) % ms != 0) {
      throw new SetupException(
          "--step %s does not divide a day. Give one that does, such as 15m, 1h or 1d."
              .formatted(text));
    }
    return new ExportStep(ms);
  }

  /** In its largest whole unit, so that 60m and 1h name one topic. */
  @Override
  public String toString() {
    int unit = 0;
    while (ms % UNITS_MS.get(unit) != 0) {
      unit++;
    }
    return ms / UNITS_MS.get(unit) + UNITS.get(unit);
  }
}
