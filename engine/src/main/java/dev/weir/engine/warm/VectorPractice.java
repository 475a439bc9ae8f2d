package dev.weir.engine.warm;

import dev.weir.engine.CpuLimit;
import dev.weir.engine.Worker;
import dev.weir.query.json.Vectors;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the peek's {@linkplain Vectors vector loop} compiled. That takes about a third of a second
 * of CPU, which is spent only by a node that is otherwise warm, has CPU to spare, and is far from a
 * close.
 */
public final class VectorPractice implements Worker.Task {

  private static final Logger LOG = LoggerFactory.getLogger(VectorPractice.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final long IDLE_MS = 1000;
  private static final double SHARE_OF_CPU = 0.15;

  /** A JVM that has not compiled the loop after this much practice never will. */
  private static final long MOST_CPU_NS = 2_000_000_000L;

  private final CpuLimit cpu;
  private final BooleanSupplier isQuietMoment;
  private long spentNs;

  public VectorPractice(CpuLimit cpu, BooleanSupplier isQuietMoment) {
    this.cpu = cpu;
    this.isQuietMoment = isQuietMoment;
  }

  @Override
  public void step() {
    if (Vectors.areFast()
        || !isQuietMoment.getAsBoolean()
        || cpu.idleCores() < SHARE_OF_CPU * cpu.cpus()) {
      Worker.rest(IDLE_MS);
      return;
    }
    long beforeNs = THREADS.getCurrentThreadCpuTime();
    if (spentNs > MOST_CPU_NS || !Vectors.areAvailable()) {
      LOG.debug("Peeks will not use vector instructions");
      Worker.rest(Long.MAX_VALUE);
      return;
    }
    Vectors.practise();
    long tookNs = THREADS.getCurrentThreadCpuTime() - beforeNs;
    spentNs += tookNs;
    if (Vectors.areFast()) {
      LOG.info("Peeks now use vector instructions");
    }
    Worker.rest((long) (tookNs / 1e6 / (SHARE_OF_CPU * Math.min(1, cpu.cpus()))));
  }

  @Override
  public void finish() {}
}
