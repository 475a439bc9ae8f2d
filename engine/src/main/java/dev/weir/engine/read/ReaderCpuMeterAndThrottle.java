package dev.weir.engine.read;

import dev.weir.core.control.ExponentialDecay;
import dev.weir.core.read.Reader;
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

  /** The calling thread's clocks. */
  interface ThreadTime {
    long nowNs();

    long cpuNs();

    void sleep(long ms);
  }

  private static final class SystemThreadTime implements ThreadTime {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    @Override
    public long nowNs() {
      return System.nanoTime();
    }

    @Override
    public long cpuNs() {
      return threads.getCurrentThreadCpuTime();
    }

    @Override
    public void sleep(long ms) {
      WorkerThread.rest(ms);
    }
  }

  /** CPU time that was not used lately may be spent at once, as at a close. */
  private static final double MOST_CREDIT_NS = 100e6;

  private static final double MOST_OWED_NS = 2 * MOST_CREDIT_NS;

  private static final double LONGEST_SLEEP_NS = 1e6 * Reader.TICK_MS / 2;

  /** About as long as a reader remembers its speed. */
  private static final double SLOWDOWN_HALF_LIFE_NS = 500e6;

  private final ReaderCpuBudget cpu;
  private final ThreadTime time;
  private long lapStartNs;
  private long lapStartCpuNs;
  private long lapStartBackgroundNs;
  private long waitedNs;

  // In recent laps: how long it was busy, and for how much of that a recount had its core.
  private double recentBusyNs;
  private double recentTakenNs;

  private double creditNs;
  private long settledNs;
  private long settledCpuNs;

  /**
   * When its present stint of work began. A sleep is no part of a stint, or it would sleep after
   * every batch and scan the next on cold caches ({@code
   * journal/experiments/recounts/small-node-cpu.md}).
   */
  private long stintStartNs;

  /** The time that recent work takes at a limited share of a core, and that has yet to pass. */
  private double owedNs;

  ReaderCpuMeterAndThrottle(ReaderCpuBudget cpu) {
    this(cpu, new SystemThreadTime());
  }

  ReaderCpuMeterAndThrottle(ReaderCpuBudget cpu, ThreadTime time) {
    this.cpu = cpu;
    this.time = time;
    lapStartNs = settledNs = stintStartNs = time.nowNs();
  }

  /** Runs something that waits for the network. The CPU time that it takes counts as work. */
  void waitIn(Runnable call) {
    long offCpuNs = time.nowNs() - time.cpuNs();
    call.run();
    waitedNs += time.nowNs() - time.cpuNs() - offCpuNs;
  }

  /**
   * Sleeps off the CPU time that it has used beyond its limit. Call it often while working. A whole
   * tick of work costs a small node a second of sleep, which its reader would take for a pause and
   * leave out of its speed, and so go on reading everything long after it should have skipped.
   *
   * @param readerThreads how many reader threads share the node's CPU
   */
  void throttle(int readerThreads) {
    double cores = cores(readerThreads);
    if ((double) (time.nowNs() - stintStartNs) < cores * LONGEST_SLEEP_NS) {
      return;
    }
    long elapsedNs = time.nowNs() - settledNs;
    long spentNs = time.cpuNs() - settledCpuNs;
    settledNs += elapsedNs;
    settledCpuNs += spentNs;
    double earnedNs = cores * (double) elapsedNs;
    creditNs =
        limits(cores)
            ? Math.min(MOST_CREDIT_NS * cores, creditNs + earnedNs - (double) spentNs)
            : 0;
    if (creditNs < 0) {
      time.sleep((long) (-creditNs / cores / 1e6));
    }
    stintStartNs = time.nowNs();
  }

  private double cores(int readerThreads) {
    return Math.min(1, cpu.forReaderThreads() / readerThreads);
  }

  private boolean limits(double cores) {
    return !cpu.isEnforced() && cores < 1;
  }

  /**
   * Gives the busy share of the time since the last call.
   *
   * @param readerThreads how many reader threads share the node's CPU
   */
  double lap(int readerThreads) {
    long spentNs = time.cpuNs() - lapStartCpuNs;
    long elapsedNs = time.nowNs() - lapStartNs;
    // The kernel may stop a thread for its quota while it waits for the network, and that wait is
    // not spare time. So under a limit, work is also measured by the CPU time that it took.
    owedNs += (double) spentNs / cpu.coresOfBusyReader(readerThreads);
    double busyNs = Math.min((double) elapsedNs, Math.max((double) (elapsedNs - waitedNs), owedNs));
    owedNs = Math.max(0, Math.min(MOST_OWED_NS, owedNs - busyNs));
    cpu.spentReading(spentNs);
    long backgroundNs = cpu.backgroundNs() - lapStartBackgroundNs;
    long offCpuNs = elapsedNs - waitedNs - spentNs;
    double kept = ExponentialDecay.kept((double) elapsedNs, SLOWDOWN_HALF_LIFE_NS);
    recentBusyNs = kept * recentBusyNs + busyNs;
    recentTakenNs *= kept;
    if (cpu.isEnforced()) { // Otherwise recounts have cores of their own.
      recentTakenNs += (double) Math.max(0, Math.min(offCpuNs, backgroundNs / readerThreads));
    }
    lapStartBackgroundNs += backgroundNs;
    lapStartNs += elapsedNs;
    lapStartCpuNs += spentNs;
    waitedNs = 0;
    return busyNs / (double) Math.max(1, elapsedNs);
  }

  /**
   * How many times as fast it would lately have been without recounts, which stop once it is asked
   * for help. One that shares its core takes at most half.
   */
  double slowdownByRecounts() {
    return 1 / (1 - Math.min(0.5, recentTakenNs / Math.max(1, recentBusyNs)));
  }
}
