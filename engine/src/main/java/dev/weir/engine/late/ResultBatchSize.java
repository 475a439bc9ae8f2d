package dev.weir.engine.late;

import static dev.weir.kafka.produce.ReadyBatchWriter.USUAL_BATCH_BYTES;

import java.util.function.LongSupplier;

/**
 * How large a result's batches may be. Each batch costs a round trip to every replica, so they are
 * as large as the topic allows. But one that cannot cross the link within a request's timeout fails
 * at every attempt, so a write that fails is followed by smaller ones.
 */
final class ResultBatchSize {

  /** It crosses a link of 1.4 Mbit/s within a request's timeout. */
  static final int SMALLEST_BYTES = 256 << 10;

  /** A request's timeout, unless the user has set another. */
  private static final long SLOW_WRITE_MS = 1500;

  private static final long SMALL_FOR_MS = 60_000;

  private final LongSupplier clock;
  private int mostBytes = Integer.MAX_VALUE;
  private long smallUntilMs;
  private boolean isWriting;
  private long beganMs;

  ResultBatchSize(LongSupplier clock) {
    this.clock = clock;
  }

  /** Gives the limit for a new write. The last one has failed unless it was acknowledged. */
  int begin() {
    beganMs = clock.getAsLong();
    if (isWriting) {
      mostBytes = mostBytes > USUAL_BATCH_BYTES ? USUAL_BATCH_BYTES : SMALLEST_BYTES;
      smallUntilMs = beganMs + SMALL_FOR_MS;
    } else if (beganMs >= smallUntilMs) {
      mostBytes = Integer.MAX_VALUE;
    }
    isWriting = true;
    return mostBytes;
  }

  /** While writes are slow their batches stay small, since as one they would time out again. */
  void acknowledged() {
    long nowMs = clock.getAsLong();
    if (nowMs - beganMs >= SLOW_WRITE_MS) {
      smallUntilMs = nowMs + SMALL_FOR_MS;
    }
    isWriting = false;
  }
}
