package dev.weir.query.json;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Gets some {@linkplain VectorLoop vector loops} compiled, one after the other, and again if the
 * JVM throws their code away. That takes about a second of CPU. One thread owns an instance.
 */
public final class VectorTrainer {
  /** How long to wait when there was nothing to practise. */
  public static final long IDLE_MS = 1000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A JVM that has not made a loop fast after this much practice never will. */
  private static final long MOST_CPU_NS = 5_000_000_000L;

  private static final AtomicBoolean HAS_THREAD = new AtomicBoolean();

  /** The CPU that one practice took, and that all of a loop's have taken. */
  public record Practice(VectorLoop loop, long tookNs, long allNs) {}

  private final List<VectorLoop> loops;
  private final Map<VectorLoop, Long> spentNs = new HashMap<>();

  public VectorTrainer(List<VectorLoop> loops) {
    this.loops = loops;
  }

  /** For a process that decodes every event and has no budget of CPU. It starts one daemon. */
  public static void trainDecodesInBackground() {
    if (HAS_THREAD.getAndSet(true)) {
      return;
    }
    VectorTrainer trainer = new VectorTrainer(List.of(VectorLoop.SHAPES, VectorLoop.VALIDATION));
    Thread thread = new Thread(trainer::practiseForEver, "weir-vectors");
    thread.setDaemon(true);
    thread.start();
  }

  private void practiseForEver() {
    loadModule();
    while (!Thread.currentThread().isInterrupted()) {
      long restNs = practise().map(Practice::tookNs).orElse(TimeUnit.MILLISECONDS.toNanos(IDLE_MS));
      LockSupport.parkNanos(restNs);
    }
  }

  /**
   * A JVM that is started with the module prints a warning, which would end up among a command's
   * CSV. So the launcher lets a command load it in the way that the JDK loads its own agents'.
   */
  private static void loadModule() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, "jdk.incubator.vector");
    } catch (ReflectiveOperationException notAllowedOrAbsent) {
      // Then vectors are used only if the JVM was started with them.
    }
  }

  /** Practises the first loop that needs it, for some milliseconds. */
  public Optional<Practice> practise() {
    for (VectorLoop loop : loops) {
      if (!loop.isFast() && spentNs.getOrDefault(loop, 0L) < MOST_CPU_NS && loop.mayBecomeFast()) {
        long beforeNs = THREADS.getCurrentThreadCpuTime();
        loop.practise();
        long tookNs = THREADS.getCurrentThreadCpuTime() - beforeNs;
        return Optional.of(new Practice(loop, tookNs, spentNs.merge(loop, tookNs, Long::sum)));
      }
    }
    // Loading a class can discard compiled code, which a burst must not be the first to find.
    loops.stream().filter(VectorLoop::isFast).forEach(VectorLoop::practise);
    return Optional.empty();
  }
}
