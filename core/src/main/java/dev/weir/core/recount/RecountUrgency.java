package dev.weir.core.recount;

/** What a window's recount may cost a node that has no CPU to spare, from the most to the least. */
public enum RecountUrgency {
  /** Its result missed input, so totals over it have no useful upper bound. */
  OPEN,
  /** At most an eighth of it was read, so it alone may give a total most of its width. */
  VERY_THIN,
  /** It is one of the other {@link ThinWindows}. */
  THIN,
  ORDINARY
}
