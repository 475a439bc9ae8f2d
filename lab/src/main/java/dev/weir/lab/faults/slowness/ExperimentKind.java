package dev.weir.lab.faults.slowness;

import java.util.Locale;

/** What a run can do to its cluster. Those that are chosen run in this order. */
enum ExperimentKind {
  /** One node at a time is paused, crowded, slowed, killed or cut off, near a close. */
  NODES,
  /** For a minute, one broker can send only half as much as it did. */
  BROKER,
  /** Each node in turn is stopped and started. */
  ROLLING,
  /** A tenth of the nodes, and at least two, are killed together near a close. */
  TENTH,
  /** The readers' cores fall from twice what exact answers need to a quarter of it. */
  LADDER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
