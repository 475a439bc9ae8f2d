package dev.weir.core.recount;

/** What a window's recount may cost a node that has no CPU to spare, from the most to the least. */
public enum RecountUrgency {
  /** Its result missed input, so totals over it have no useful upper bound. */
  OPEN,
  /** It is one of the {@link ThinWindows}. */
  THIN,
  ORDINARY
}
