package dev.weir.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reports a {@link WorkerThread} that spins in one step, as a reader would on an event that some
 * code takes for ever to read. It goes by the thread's CPU time, so a pause, a starved node or a
 * Kafka that does not answer is never mistaken for that.
 */
public final class StuckThreadDetector implements WorkerThread.Task {

  /** A step should take a second at most, and the largest batch takes a few. */
  public static final Duration USUAL_LIMIT = Duration.ofMinutes(1);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long LOOK_MS = 1000;

  /** A step, and the thread's CPU time when it was first seen. */
  private record Sighting(long step, long cpuNs, boolean reported) {}

  private final Duration limit;
  private final Consumer<Thread> onStuck;
  private final Map<WorkerThread, Sighting> seen = new HashMap<>();

  public StuckThreadDetector(Duration limit, Consumer<Thread> onStuck) {
    this.limit = limit;
    this.onStuck = onStuck;
  }

  @Override
  public void step() {
    look();
    WorkerThread.rest(LOOK_MS);
  }

  void look() {
    seen.keySet().retainAll(WorkerThread.alive());
    for (WorkerThread worker : WorkerThread.alive()) {
      long cpuNs = THREADS.getThreadCpuTime(worker.thread().getId());
      long step = worker.steps();
      Sighting first = seen.get(worker);
      if (first == null || first.step != step) {
        seen.put(worker, new Sighting(step, cpuNs, false));
      } else if (!first.reported && cpuNs - first.cpuNs > limit.toNanos()) {
        seen.put(worker, new Sighting(step, cpuNs, true));
        onStuck.accept(worker.thread());
      }
    }
  }

  @Override
  public void finish() {}
}
