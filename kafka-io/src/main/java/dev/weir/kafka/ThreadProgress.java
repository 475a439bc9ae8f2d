package dev.weir.kafka;

import java.util.concurrent.atomic.AtomicLong;

/** A count that a thread raises as it works, so that another can tell slow from stuck. */
public final class ThreadProgress {

  private static final ThreadLocal<ThreadProgress> OWN =
      ThreadLocal.withInitial(ThreadProgress::new);

  private final AtomicLong count = new AtomicLong();

  /** Raises the calling thread's count. */
  public static void note() {
    OWN.get().count.incrementAndGet();
  }

  /** Makes this the calling thread's count. */
  public void adopt() {
    OWN.set(this);
  }

  /** For any thread. */
  public long count() {
    return count.get();
  }
}
