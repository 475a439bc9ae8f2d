package dev.weir.lab.sim.cluster;

import java.util.function.LongSupplier;

/**
 * The time as one thread sees it. It advances as the thread uses CPU, so it can be ahead of the
 * cluster's clock, and the thread then does nothing more until the cluster has caught up.
 */
final class ThreadClock {

  private final LongSupplier cpuNs;
  private double sinceMs;
  private long sinceCpuNs;
  private double cores = 1;

  ThreadClock(LongSupplier cpuNs) {
    this.cpuNs = cpuNs;
  }

  double nowMs() {
    return sinceMs + (cpuNs.getAsLong() - sinceCpuNs) / cores / 1e6;
  }

  /** Does nothing if that time has passed. */
  void waitUntil(double untilMs) {
    sinceMs = Math.max(nowMs(), untilMs);
    sinceCpuNs = cpuNs.getAsLong();
  }

  /** Sets the speed of the work that follows. */
  void runOn(double newCores) {
    waitUntil(0);
    cores = newCores;
  }
}
