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

  private static final double MOST_OWED_NS = 200e6;

  private final ReaderCpuBudget cpu;
  private final CpuTokenBucket allowance = new CpuTokenBucket();
  private long lapStartNs = System.nanoTime();
  private long lapStartCpuNs;
  private long waitedNs;
  private boolean wasClosing;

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
   * @param isClosing whether it is reading a window that has ended and can still be on time
   */
  double lap(int readerThreads, boolean isClosing) {
    long spentNs = THREADS.getCurrentThreadCpuTime() - lapStartCpuNs;
    double cores = Math.min(1, cpu.forReaderThreads() / readerThreads);
    boolean limits = !cpu.isEnforced() && cores < 1;
    if (limits) {
      WorkerThread.rest(
          allowance.restMs(
              System.nanoTime() - lapStartNs, spentNs, cores, isClosing || wasClosing));
    }
    wasClosing = isClosing;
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
