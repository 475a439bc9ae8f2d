package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.read.Reader;
import dev.weir.engine.Context;
import dev.weir.engine.CpuLimit;
import dev.weir.engine.LogClock;
import dev.weir.engine.read.Lanes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;

/**
 * Holds a node's recounts to the CPU that nothing else wants. For any thread.
 *
 * <p>A low thread priority would not do. Under a cgroup quota, a thread of any priority spends the
 * same allowance, and then the kernel stops them all. So recounts draw on a token bucket that fills
 * at the rate of the spare CPU, and that is too small to use up a period's quota at once.
 */
final class Pacer {

  /** How long a thread waits before it asks again. */
  static final long REST_MS = 10;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The share of the node's CPU that is left unused, for live work to vary in. */
  private static final double HEADROOM = 0.07;

  /** Live load may be about to rise, and other processes on the machine need CPU too. */
  static final double MOST_SHARE = 0.5;

  private static final long BUCKET_MS = 2 * REST_MS;

  /** A burst may pause for breath. */
  private static final long CALM_MS = 2000;

  private static final long QUIET_BEFORE_CLOSE_MS = 100;

  private final Job job;
  private final LogClock clock;
  private final CpuLimit cpu;
  private final Lanes lanes;
  private final BooleanSupplier isWarm;

  private long filledNs = System.nanoTime();
  private double creditNs;
  private long shedMs;

  Pacer(Context context, CpuLimit cpu, Lanes lanes, BooleanSupplier isWarm) {
    job = context.layout().job();
    clock = context.clock();
    this.cpu = cpu;
    this.lanes = lanes;
    this.isWarm = isWarm;
  }

  /** Whether a window is closing, so that readers and mergers want all the CPU there is. */
  boolean isClosing() {
    long quietMs = Math.min(QUIET_BEFORE_CLOSE_MS + job.deadlineMs() / 4, job.windowMs() / 5);
    long beforeMs = Math.min(QUIET_BEFORE_CLOSE_MS, quietMs / 2);
    return Math.floorMod(clock.nowMs() + beforeMs, job.windowMs()) < quietMs;
  }

  /** Whether a thread may take a step now. */
  synchronized boolean mayRun() {
    long nowNs = System.nanoTime();
    double cores = spareCores();
    creditNs = Math.min(creditNs + cores * (double) (nowNs - filledNs), cores * BUCKET_MS * 1e6);
    filledNs = nowNs;
    return creditNs > 0 && !isClosing();
  }

  private double spareCores() {
    long nowMs = clock.nowMs();
    double liveCores = 0;
    for (Reader.Stats lane : lanes.stats()) {
      liveCores += lane.eventsPerSecond() * lane.exactNs() / 1e9;
      shedMs = lane.budget().decodesAll() ? shedMs : nowMs;
    }
    if (nowMs - shedMs < CALM_MS || !lanes.haveSpare() || !isWarm.getAsBoolean()) {
      return 0;
    }
    // What was measured is a second old. The arrival rate shows a rise in a tenth of that.
    double spare = Math.min(cpu.idleCores(), cpu.forLanes().cores() - liveCores);
    return Math.max(0, Math.min(spare - HEADROOM * cpu.cpus(), MOST_SHARE * cpu.cpus()));
  }

  /** Runs a step, and charges for its CPU. */
  void run(Runnable step) {
    long beforeNs = THREADS.getCurrentThreadCpuTime();
    try {
      step.run();
    } finally {
      long spentNs = THREADS.getCurrentThreadCpuTime() - beforeNs;
      cpu.spentInBackground(spentNs);
      synchronized (this) {
        creditNs -= (double) spentNs;
      }
    }
  }
}
