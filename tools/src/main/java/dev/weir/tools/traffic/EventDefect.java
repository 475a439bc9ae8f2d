package dev.weir.tools.traffic;

/** Why an event's value is invalid. */
public enum EventDefect {
  NONE,
  TRUNCATED,
  TRAILING_GARBAGE,
  INSIDE_AN_ARRAY,
  BAD_UTF8,
  EMPTY_VALUE,
  MISSING_COST,
  NEGATIVE_COST,
  COST_OVER_CAP,
  FRACTIONAL_COST,
  COST_WITH_A_SIGN,
  UNKNOWN_TYPE,
  /** Thousands of arrays, each inside the last, and none closed. */
  TOO_DEEP,
  /** A string of a hundred kilobytes that never ends. */
  HUGE
}
