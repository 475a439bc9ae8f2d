package dev.weir.kafka.connect;

import java.time.Duration;

/** When this process last heard from no broker for as long as a restart takes. For any thread. */
public final class KafkaSilence {
  private static final long RESTART_NS = Duration.ofMillis(1500).toNanos();

  /** Spares threads from all writing at each answer. */
  private static final long PRECISION_NS = Duration.ofMillis(10).toNanos();

  private static volatile long heardNs = System.nanoTime();
  private static volatile long endedNs = heardNs;

  private KafkaSilence() {}

  static void noteAnswer() {
    long nowNs = System.nanoTime();
    long silentNs = nowNs - heardNs;
    if (silentNs > RESTART_NS) {
      endedNs = nowNs;
    }
    if (silentNs > PRECISION_NS) {
      heardNs = nowNs;
    }
  }

  /** The end of the last such silence, which is now if it lasts. */
  public static long untilNs() {
    long nowNs = System.nanoTime();
    return nowNs - heardNs > RESTART_NS ? nowNs : endedNs;
  }
}
