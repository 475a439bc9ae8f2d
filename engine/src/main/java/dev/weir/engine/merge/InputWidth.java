package dev.weir.engine.merge;

import dev.weir.engine.Context;
import java.util.List;

/**
 * How many partitions the input had when the last window ended. Asking after each end matters: a
 * result that overlooked a new partition would be a tight bound over missing data.
 */
public final class InputWidth {

  /** If the brokers cannot say by then, they are not adding partitions either. */
  private static final long PATIENCE_MS = 400;

  private final Context context;
  private final String topic;
  private volatile int partitions;
  private volatile long confirmedWindowMs = -1;
  private long askedWindowMs = -1;
  private long askedMs;

  public InputWidth(Context context) {
    this.context = context;
    topic = context.layout().job().topic();
  }

  /** Whether {@link #partitions} can be relied on for every window that has ended. */
  @SuppressWarnings("FutureReturnValueIgnored") // No answer is an answer too slow.
  public boolean isCurrent(long nowMs) {
    long windowMs = context.layout().job().windowOf(nowMs);
    boolean overdue = confirmedWindowMs < windowMs && nowMs - askedMs > PATIENCE_MS;
    if (windowMs != askedWindowMs || (overdue && partitions == 0)) {
      askedWindowMs = windowMs;
      askedMs = nowMs;
      overdue = false;
      context
          .admin()
          .describeTopics(List.of(topic))
          .topicNameValues()
          .get(topic)
          .thenApply(found -> confirm(windowMs, found.partitions().size()));
    }
    return partitions > 0 && (confirmedWindowMs >= windowMs || overdue);
  }

  private synchronized Void confirm(long windowMs, int count) {
    partitions = Math.max(partitions, count);
    confirmedWindowMs = Math.max(confirmedWindowMs, windowMs);
    return null;
  }

  public int partitions() {
    return partitions;
  }
}
