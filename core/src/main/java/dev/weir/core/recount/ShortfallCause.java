package dev.weir.core.recount;

import dev.weir.core.sample.UnusedByGroup;
import java.util.Locale;

/** Why a total or a bill may lack events, although all of its input was read. */
public enum ShortfallCause {
  INVALID_INPUT,
  /** In event time, events came after their windows had closed, or had no usable time. */
  LATE_INPUT,
  /** By arrival, events may lie on the wrong side of the range's first or last boundary. */
  UNCERTAIN_CUT,
  /** Results may be from a build that gave the query a wrong meaning. */
  MISREAD;

  /** How many of some unused events it accounts for. */
  public long eventsOf(UnusedByGroup.Counts unused) {
    return switch (this) {
      case INVALID_INPUT -> unused.invalid();
      case LATE_INPUT -> unused.late() + unused.wild();
      default -> 0;
    };
  }

  /** Its name among a total's {@code reasons}, and after a bill's {@code --accept}. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return code();
  }
}
