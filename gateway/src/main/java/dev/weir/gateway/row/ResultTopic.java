package dev.weir.gateway.row;

/** The topics that hold windows' rows. All have the same kinds of record. */
public enum ResultTopic {
  RESULTS,
  RECOUNTS,
  /** Later recounts of windows whose stragglers came after the first. */
  CORRECTIONS
}
