package dev.weir.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds each {@link WorkerThread} that spins with no progress, as a reader would on an event that
 * some code takes for ever to read. It goes by the thread's CPU time, so a pause, a starved node or
 * a Kafka that does not answer is not mistaken for that.
 */
public final class StuckThreadDetector implements WorkerThread.Task {

  /** A step should take a second at most, and the largest batch takes a few. */
  public static final Duration USUAL_LIMIT = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(StuckThreadDetector.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long LOOK_MS = 1000;

  /** A thread's progress, and its CPU time when that was first seen. */
  private record Sighting(long progress, long cpuNs, boolean isStuck) {}

  private final Duration limit;
  private final Consumer<List<String>> onLook;
  private final Map<WorkerThread, Sighting> seen = new HashMap<>();

  /** After each look it gives the names of the threads that are stuck now. */
  public StuckThreadDetector(Duration limit, Consumer<List<String>> onLook) {
    this.limit = limit;
    this.onLook = onLook;
  }

  @Override
  public void step() {
    look();
    WorkerThread.rest(LOOK_MS);
  }

  void look() {
    seen.keySet().retainAll(WorkerThread.alive());
    WorkerThread.alive().forEach(this::lookAt);
    onLook.accept(
        seen.keySet().stream()
            .filter(worker -> seen.get(worker).isStuck)
            .map(worker -> worker.thread().getName())
            .toList());
  }

  private void lookAt(WorkerThread worker) {
    Thread thread = worker.thread();
    long cpuNs = THREADS.getThreadCpuTime(thread.getId());
    long progress = worker.progress();
    Sighting first = seen.get(worker);
    if (first == null || first.progress != progress) {
      seen.put(worker, new Sighting(progress, cpuNs, false));
    } else if (!first.isStuck && cpuNs - first.cpuNs > limit.toNanos()) {
      seen.put(worker, new Sighting(progress, cpuNs, true));
      LOG.error(
          "Thread {} is stuck, so /healthz fails until it moves on. It is at {}",
          thread.getName(),
          List.of(thread.getStackTrace()));
    }
  }

  @Override
  public void finish() {}
}
