package dev.weir.lab.faults.rig;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.InterruptException;

/** Waiting by the harness's own clock, which no fault touches. */
public final class Wait {

  private static final long CHECK_EVERY_MS = 100;

  private Wait() {}

  public static void millis(long millis) {
    try {
      Thread.sleep(Math.max(0, millis));
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  public static void untilTime(long epochMs) {
    millis(epochMs - System.currentTimeMillis());
  }

  /** Whether the condition came true in time. */
  public static boolean until(Duration patience, BooleanSupplier condition) {
    long giveUpNs = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - giveUpNs > 0) {
        return false;
      }
      millis(CHECK_EVERY_MS);
    }
    return true;
  }
}
