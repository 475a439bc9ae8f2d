package dev.weir.core.recount;

/** How an invalid event stands to a bill. */
public enum InvalidTiming {
  /**
   * Its time is in the bill's range, or it came during the range with none that can be believed.
   */
  OWN,
  /** Its time is that of another window. */
  ELSEWHERE,
  /** It has no time, and came before or after the range while one of its windows was open. */
  NEARBY
}
