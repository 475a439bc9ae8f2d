package dev.weir.core.recount;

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

  /** Its name among a total's {@code reasons}, and after a bill's {@code --accept}. */
  public String code() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String toString() {
    return code();
  }
}
