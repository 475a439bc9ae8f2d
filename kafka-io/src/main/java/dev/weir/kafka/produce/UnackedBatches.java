package dev.weir.kafka.produce;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One partition's batches that the log has not yet acknowledged, and which of them to send next.
 *
 * <p>It is go-back-N: after any failure, everything is sent again from the oldest. That is safe
 * because a broker refuses a batch that is out of sequence, and answers a repeat of any of the last
 * five with the offset that it already has.
 *
 * @param <B> a batch; no two are equal
 */
final class UnackedBatches<B> {

  private static final int MOST_IN_FLIGHT = 5;
  private static final long RETRY_PAUSE_MS = 20;

  private final List<B> batches = new ArrayList<>();
  private int inFlight;
  private boolean goingBack;
  private long retryAtMs;

  /** A broker takes any sequence from a producer that is new to it, so the first goes alone. */
  private int window = 1;

  void add(B batch) {
    batches.add(batch);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** Whether a batch that is added now would have to wait for another to be answered. */
  boolean isBacklogged() {
    return batches.size() >= window;
  }

  boolean isOldest(B batch) {
    return batches.indexOf(batch) == 0;
  }

  /** The batch to send now, if there is one. It must be answered with a success or a failure. */
  Optional<B> take(long nowMs) {
    goingBack &= inFlight > 0 || nowMs < retryAtMs;
    if (goingBack || inFlight == Math.min(window, batches.size())) {
      return Optional.empty();
    }
    return Optional.of(batches.get(inFlight++));
  }

  /** Returns true if the batch is done with, and false if it must wait for an older one. */
  boolean succeeded(B batch) {
    inFlight--;
    if (!isOldest(batch)) {
      goingBack = true;
      return false;
    }
    batches.remove(0);
    window = MOST_IN_FLIGHT;
    return true;
  }

  void failed(long nowMs) {
    inFlight--;
    goingBack = true;
    retryAtMs = nowMs + RETRY_PAUSE_MS;
  }
}
