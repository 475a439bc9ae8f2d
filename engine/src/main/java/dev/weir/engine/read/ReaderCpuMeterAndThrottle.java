package dev.weir.engine.read;

import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures the share of its time that a reader thread spends working and not waiting for the
 * network. It also holds the reader thread to its part of a {@code --cpus} limit that nothing else
 * enforces, by sleeping. To the reader that looks like any other slow CPU.
 */
final class ReaderCpuMeterAndThrottle {

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** CPU time that was not used lately may be spent at once, as at a close. */
  private static final double MOST_CREDIT_NS = 100e6;

  private static final double MOST_OWED_NS = 2 * MOST_CREDIT_NS;

  private final ReaderCpuBudget cpu;
  private long lapStartNs = System.nanoTime();
  private long lapStartCpuNs;
  private long waitedNs;
  private double creditNs;

  /** The time that recent work takes at a limited share of a core, and that has yet to pass. */
  private double owedNs;

  ReaderCpuMeterAndThrottle(ReaderCpuBudget cpu) {
    this.cpu = cpu;
  }

  /** Runs something that waits for the network. The CPU time that it takes counts as work. */
  void waitIn(Runnable call) {
    long offCpuNs = System.nanoTime() - THREADS.getCurrentThreadCpuTime();
    call.run();
    waitedNs += System.nanoTime() - THREADS.getCurrentThreadCpuTime() - offCpuNs;
  }

  /**
   * Gives the busy share of the time since the last call.
   *
   * @param readerThreads how many reader threads share the node's CPU
   */
  double lap(int readerThreads) {
    long spentNs = THREADS.getCurrentThreadCpuTime() - lapStartCpuNs;
    double cores = Math.min(1, cpu.forReaderThreads() / readerThreads);
    boolean limits = !cpu.isEnforced() && cores < 1;
    if (limits) {
      double earnedNs = cores * (double) (System.nanoTime() - lapStartNs);
      creditNs = Math.min(MOST_CREDIT_NS * cores, creditNs + earnedNs - (double) spentNs);
      if (creditNs < 0) {
        long sleepMs = (long) (-creditNs / cores / 1e6);
        WorkerThread.rest(sleepMs);
        creditNs += cores * 1e6 * (double) sleepMs;
      }
    }
    long elapsedNs = System.nanoTime() - lapStartNs;
    // The kernel may stop a thread for its quota while it waits for the network, and that wait is
    // not spare time. So under a limit, work is also measured by the CPU time that it took.
    owedNs += (double) spentNs / (limits || cpu.cpus() < readerThreads ? cores : 1);
    double busyNs = Math.min((double) elapsedNs, Math.max((double) (elapsedNs - waitedNs), owedNs));
    owedNs = Math.max(0, Math.min(MOST_OWED_NS, owedNs - busyNs));
    cpu.spentReading(spentNs);
    lapStartNs += elapsedNs;
    lapStartCpuNs += spentNs;
    waitedNs = 0;
    return busyNs / (double) Math.max(1, elapsedNs);
  }
}
