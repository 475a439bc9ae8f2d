package dev.weir.gateway.health;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Figures and lists as they are written in a {@link Trouble}. */
final class TroubleFigureFormatter {

  private static final int MOST_NAMED = 6;
  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("HH:mm:ss 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private TroubleFigureFormatter() {}

  static String clock(long timeMs) {
    return CLOCK.format(Instant.ofEpochMilli(timeMs));
  }

  static String duration(long ms) {
    if (ms < 10_000) {
      return String.format(Locale.ROOT, "%.1f s", (double) ms / 1000);
    }
    return ms < 120_000 ? ms / 1000 + " s" : ms / 60_000 + " min";
  }

  static String percent(double share) {
    boolean nearAnEnd = (share > 0 && share < 0.01) || (share > 0.99 && share < 1);
    return String.format(Locale.ROOT, nearAnEnd ? "%.1f%%" : "%.0f%%", 100 * share);
  }

  static String whole(double number) {
    return String.format(Locale.ROOT, "%,.0f", number);
  }

  static String cpus(double number) {
    return String.format(Locale.ROOT, "%.2f", number);
  }

  /** Such as "broker 1" or "brokers 1, 2 and 5". */
  static String named(String noun, List<?> names) {
    return noun + (names.size() == 1 ? " " : "s ") + list(names);
  }

  static String list(List<?> names) {
    List<String> parts =
        new ArrayList<>(names.stream().limit(MOST_NAMED).map(String::valueOf).toList());
    if (names.size() > MOST_NAMED) {
      parts.add(names.size() - MOST_NAMED + " more");
    }
    String last = parts.remove(parts.size() - 1);
    return parts.isEmpty() ? last : String.join(", ", parts) + " and " + last;
  }
}
