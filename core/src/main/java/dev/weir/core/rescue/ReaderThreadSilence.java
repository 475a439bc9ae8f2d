package dev.weir.core.rescue;

/**
 * Tells whether one reader thread has stopped while the rest of its node runs. Its partitions are
 * then left out of the node's {@link ReadProgress}, so that other nodes rescue them.
 */
public final class ReaderThreadSilence {

  private static final long SILENT_MS = 3000;

  /** Reports are never further apart, unless the whole node was paused. */
  private static final long LONGEST_GAP_MS = 1000;

  private long ticks = -1;
  private long askedMs;
  private long silentMs;

  /** Call it for each report, with the number of times that the thread has ticked. */
  public boolean isSilent(long ticksNow, long nowMs) {
    silentMs = ticksNow == ticks ? silentMs + Math.min(LONGEST_GAP_MS, nowMs - askedMs) : 0;
    ticks = ticksNow;
    askedMs = nowMs;
    return silentMs >= SILENT_MS;
  }
}
