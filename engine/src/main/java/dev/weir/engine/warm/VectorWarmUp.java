package dev.weir.engine.warm;

import dev.weir.engine.ReaderCpuBudget;
import dev.weir.engine.WorkerThread;
import dev.weir.query.json.VectorApiSwitch;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the peek's {@linkplain VectorApiSwitch vector loop} compiled. That takes about a third of a
 * second of CPU, which is spent only by a node that is otherwise warm, has CPU to spare, and is far
 * from a close.
 */
public final class VectorWarmUp implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(VectorWarmUp.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long IDLE_MS = 1000;
  private static final double SHARE_OF_CPU = 0.15;

  /** A JVM that has not compiled the loop after this much practice never will. */
  private static final long MOST_CPU_NS = 2_000_000_000L;

  private final ReaderCpuBudget cpu;
  private final BooleanSupplier isQuietMoment;
  private long spentNs;

  public VectorWarmUp(ReaderCpuBudget cpu, BooleanSupplier isQuietMoment) {
    this.cpu = cpu;
    this.isQuietMoment = isQuietMoment;
  }

  @Override
  public void step() {
    if (VectorApiSwitch.areFast()
        || !isQuietMoment.getAsBoolean()
        || cpu.idleCores() < SHARE_OF_CPU * cpu.cpus()) {
      WorkerThread.rest(IDLE_MS);
      return;
    }
    long beforeNs = THREADS.getCurrentThreadCpuTime();
    if (spentNs > MOST_CPU_NS || !VectorApiSwitch.areAvailable()) {
      LOG.debug("Peeks will not use vector instructions");
      WorkerThread.rest(Long.MAX_VALUE);
      return;
    }
    VectorApiSwitch.practise();
    long tookNs = THREADS.getCurrentThreadCpuTime() - beforeNs;
    spentNs += tookNs;
    if (VectorApiSwitch.areFast()) {
      LOG.info("Peeks now use vector instructions");
    }
    WorkerThread.rest((long) (tookNs / 1e6 / (SHARE_OF_CPU * Math.min(1, cpu.cpus()))));
  }

  @Override
  public void finish() {}
}
