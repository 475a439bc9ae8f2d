package dev.weir.lab.faults.judge;

/** What became of replaying a window. */
public enum WindowReplayOutcome {
  /** Byte for byte what the client got. */
  SAME,
  DIFFERENT,
  /** A fault had deleted its input, and replay said so. */
  INPUT_DELETED,
  ABSENT
}
