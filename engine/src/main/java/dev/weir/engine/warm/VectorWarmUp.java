package dev.weir.engine.warm;

import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.query.json.VectorLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the {@linkplain VectorLoop vector loops} of a JSON job compiled, one after the other. That
 * takes a second or two of CPU. It is spent at once, on a small share of the node's CPU, since the
 * node that has none to spare is the one that needs them most.
 */
public final class VectorWarmUp implements WorkerThread.Task {
  private static final Logger LOG = LoggerFactory.getLogger(VectorWarmUp.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long IDLE_MS = 1000;
  private static final double SHARE_OF_CPU = 0.15;

  /** A JVM that has not made a loop fast after this much practice never will. */
  private static final long MOST_CPU_NS = 5_000_000_000L;

  private final ReaderCpuBudget cpu;
  private final Map<VectorLoop, Long> spentNs = new HashMap<>();

  public VectorWarmUp(ReaderCpuBudget cpu) {
    this.cpu = cpu;
  }

  @Override
  public void step() {
    for (VectorLoop loop : VectorLoop.ALL) {
      if (!loop.isFast() && spentNs.getOrDefault(loop, 0L) < MOST_CPU_NS && loop.mayBecomeFast()) {
        practise(loop);
        return;
      }
    }
    WorkerThread.rest(IDLE_MS);
  }

  private void practise(VectorLoop loop) {
    long beforeNs = THREADS.getCurrentThreadCpuTime();
    loop.practise();
    long tookNs = THREADS.getCurrentThreadCpuTime() - beforeNs;
    long allNs = spentNs.merge(loop, tookNs, Long::sum);
    if (loop.isFast()) {
      LOG.info("{} now use vector instructions, after {} ms of practice", loop, allNs / 1_000_000);
    }
    WorkerThread.rest(1 + (long) (tookNs / 1e6 / (SHARE_OF_CPU * Math.min(1, cpu.cpus()))));
  }

  @Override
  public void finish() {}
}
