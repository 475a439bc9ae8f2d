package dev.weir.engine.clock;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Notices that this machine may have been suspended: its wall clock went on, and its monotonic one,
 * which carries the log's time forward, did not. The wall clock may just have been set, so this
 * only says that the brokers must be asked. For any thread.
 */
final class SuspensionDetector {

  private static final long LEAST_GAP_MS = 1000;

  /** If the brokers do not answer by then, the time is taken to be what it seems. */
  static final long PATIENCE_MS = 1000;

  private static final long REST_NS = 5_000_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final LongSupplier wallMs;
  private final LongSupplier monotonicMs;

  private volatile long gapMs;
  private volatile long suspectedAtMs = NEVER;
  private volatile long settledMs = NEVER;

  SuspensionDetector(LongSupplier wallMs, LongSupplier monotonicMs) {
    this.wallMs = wallMs;
    this.monotonicMs = monotonicMs;
    gapMs = gapNowMs();
  }

  /** The monotonic time at which a suspension was last noticed. It looks for one first. */
  long suspectedAtMs() {
    if (Math.abs(gapNowMs() - gapMs) > LEAST_GAP_MS) {
      noteGap();
    }
    return suspectedAtMs;
  }

  /** Whether the log's time is not known, and is worth waiting for. */
  boolean isInDoubt() {
    long atMs = suspectedAtMs();
    return atMs != settledMs && monotonicMs.getAsLong() - atMs < PATIENCE_MS;
  }

  /** Waits until the time is in no doubt, and meanwhile keeps waking whoever reads the brokers. */
  void await(Runnable wakeUp) {
    while (isInDoubt()) {
      wakeUp.run();
      LockSupport.parkNanos(REST_NS);
    }
  }

  /** Says that most brokers have been read since the suspension that was noticed at this time. */
  void settle(long atMs) {
    settledMs = atMs;
  }

  private synchronized void noteGap() {
    long nowGapMs = gapNowMs();
    if (nowGapMs - gapMs > LEAST_GAP_MS) {
      suspectedAtMs = monotonicMs.getAsLong();
    }
    gapMs = nowGapMs;
  }

  private long gapNowMs() {
    return wallMs.getAsLong() - monotonicMs.getAsLong();
  }
}
