package dev.weir.gateway.log;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/** Holds one thread to a share of a core, since a reader may share the process. */
final class CpuShare {
  /** It uses this much CPU before it first rests, which is enough for a small job's whole day. */
  private static final long FREE_CPU_NS = 200_000_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final DoubleSupplier cpus;
  private long paidCpuNs = FREE_CPU_NS;

  CpuShare(DoubleSupplier cpus) {
    this.cpus = cpus;
  }

  void rest() {
    long owedNs = threads.getCurrentThreadCpuTime() - paidCpuNs;
    if (owedNs > 0) {
      paidCpuNs += owedNs;
      LockSupport.parkNanos((long) (owedNs * (1 / cpus.getAsDouble() - 1)));
    }
  }
}
