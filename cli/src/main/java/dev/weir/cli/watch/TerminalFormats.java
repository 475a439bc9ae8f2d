package dev.weir.cli.watch;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Numbers and times as a terminal shows them, in ASCII so that any locale can. */
public final class TerminalFormats {

  private static final DateTimeFormatter CLOCK =
      DateTimeFormatter.ofPattern("HH:mm:ss", Locale.ROOT).withZone(ZoneId.systemDefault());

  private TerminalFormats() {}

  public static String clock(long timeMs) {
    return CLOCK.format(Instant.ofEpochMilli(timeMs));
  }

  public static String number(double value) {
    return Math.abs(value) >= 1000
        ? String.format(Locale.ROOT, "%,.0f", value)
        : new BigDecimal(value, new MathContext(4)).stripTrailingZeros().toPlainString();
  }

  /** Rounded down, so that 100% means all. */
  public static String percent(double share) {
    return (int) Math.floor(share * 100 + 1e-9) + "%";
  }

  public static String seconds(long durationMs) {
    return String.format(Locale.ROOT, "%.2f s", durationMs / 1000.0);
  }

  static String plusMinus(double share) {
    return share >= 10 ? "+/- >999%" : String.format(Locale.ROOT, "+/-%.2f%%", share * 100);
  }

  /** Group names come from outside, and must not be able to steer the terminal. */
  static String printable(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }
}
