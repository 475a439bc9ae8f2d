package dev.weir.engine.failover;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;

/**
 * The factor on a publisher's timeouts. A large window on a slow link would otherwise run out of
 * time at every attempt, so each slow failure doubles it.
 */
public final class WritePatience {

  /** The shortest of a producer's timeouts. */
  private static final long SLOW_MS = 5000;

  /** It keeps a transaction's timeout under the 15 minutes that stock brokers allow. */
  private static final int MOST = 32;

  private final LongSupplier clock;
  private int factor = 1;

  public WritePatience(LongSupplier clock) {
    this.clock = clock;
  }

  /** For the next producer. */
  public int factor() {
    return factor;
  }

  /** Runs a write, and learns from how long it took. */
  public <T> T timing(Supplier<T> write) {
    long beganMs = clock.getAsLong();
    try {
      T outcome = write.get();
      factor = clock.getAsLong() - beganMs < SLOW_MS ? 1 : factor;
      return outcome;
    } catch (KafkaException e) {
      factor = clock.getAsLong() - beganMs < SLOW_MS ? factor : Math.min(2 * factor, MOST);
      throw e;
    }
  }
}
