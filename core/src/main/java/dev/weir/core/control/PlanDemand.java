package dev.weir.core.control;

/**
 * Says when a node fetches one shard's whole {@link SamplePlan}, whose size follows the groups.
 *
 * <p>A reader that samples, or soon may, takes each. Any other needs one only for the start of a
 * burst, and an older plan does for that. So it fetches them at a fixed rate of bytes: every small
 * plan, and a large one now and then. A node that never samples fetches only its first, for the
 * {@link PlanSummary} in it. One thread at a time uses an instance.
 */
public final class PlanDemand {

  /** How likely a node is to sample events. */
  public enum Sampling {
    NEVER,
    IN_A_BURST,
    SOON
  }

  /** For all shards together. */
  static final double CALM_BYTES_PER_MS = 10;

  private static final int WINDOWS_TO_CALM_DOWN = 3;

  private final long windowLengthMs;
  private final double bytesPerMs;
  private boolean hasAny;
  private long fetchedMs;
  private long pauseMs;
  private long sampledMs;

  /** The draw is from [0, 1), and keeps nodes that started together from fetching together. */
  public PlanDemand(long windowLengthMs, int shards, double draw) {
    this.windowLengthMs = windowLengthMs;
    bytesPerMs = CALM_BYTES_PER_MS * (0.75 + draw / 2) / shards;
  }

  public void fetched(int bytes, long nowMs) {
    hasAny = true;
    fetchedMs = nowMs;
    pauseMs = (long) (bytes / bytesPerMs);
  }

  /** Whether to follow the plans now. */
  public boolean isWanted(Sampling sampling, long nowMs) {
    sampledMs = sampling == Sampling.SOON ? nowMs : sampledMs;
    return !hasAny
        || (sampling != Sampling.NEVER
            && (Math.abs(nowMs - sampledMs) < WINDOWS_TO_CALM_DOWN * windowLengthMs
                || pauseMs <= windowLengthMs
                || Math.abs(nowMs - fetchedMs) >= pauseMs));
  }
}
