package dev.weir.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds each {@link WorkerThread} that makes no progress. It is first named, and if it stays stuck
 * for as long again its node fails, so that other nodes take its work.
 *
 * <p>One that spins is judged by its CPU time. One that waits is judged by the time for which it
 * has not run at all, while this thread did and Kafka was sound. One that polls through an outage
 * adds up CPU time too, slowly, and that is not held against it. So a pause, a starved node or an
 * outage is mistaken for neither.
 */
public final class StuckThreadDetector implements WorkerThread.Task {

  /** A step should take a second at most, and a long batch notes its progress. */
  public static final Duration USUAL_LIMIT = Duration.ofMinutes(1);

  /** A thread may wait this many times the limit, which outlasts every client's timeout. */
  private static final int WAIT_FACTOR = 3;

  /** Kafka is asked only once a thread has used this share of what is allowed. */
  private static final double SUSPECT_SHARE = 0.1;

  /** A thread that uses less than this share of a core may only be polling. */
  private static final double POLLING_SHARE = 0.25;

  private static final Logger LOG = LoggerFactory.getLogger(StuckThreadDetector.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long LOOK_MS = 1000;

  /** What a thread has done since it last made progress. */
  private static final class Standstill {
    final long progress;
    long sinceNs = System.nanoTime();
    long firstCpuNs;
    long cpuNs;
    long waitedNs;
    boolean isStuck;

    Standstill(long progress, long cpuNs) {
      this.progress = progress;
      this.firstCpuNs = this.cpuNs = cpuNs;
    }

    boolean isMostlyIdle() {
      return (double) (cpuNs - firstCpuNs) < POLLING_SHARE * (double) (System.nanoTime() - sinceNs);
    }

    void excuse() {
      waitedNs = 0;
      if (isMostlyIdle()) {
        firstCpuNs = cpuNs;
        sinceNs = System.nanoTime();
      }
    }
  }

  private final Duration limit;
  private final Consumer<List<String>> onLook;
  private final Map<WorkerThread, Standstill> seen = new HashMap<>();
  private final BooleanSupplier isKafkaSound;
  private final LongUnaryOperator cpuNsOfThread;
  private long lookedNs = System.nanoTime();

  /** After each look it gives the names of the threads that are stuck now. */
  public StuckThreadDetector(
      Duration limit, BooleanSupplier isKafkaSound, Consumer<List<String>> onLook) {
    this(limit, isKafkaSound, onLook, THREADS::getThreadCpuTime);
  }

  StuckThreadDetector(
      Duration limit,
      BooleanSupplier isKafkaSound,
      Consumer<List<String>> onLook,
      LongUnaryOperator cpuNsOfThread) {
    this.cpuNsOfThread = cpuNsOfThread;
    this.isKafkaSound = isKafkaSound;
    this.limit = limit;
    this.onLook = onLook;
  }

  @Override
  public void step() {
    look();
    WorkerThread.rest(LOOK_MS);
  }

  void look() {
    long nowNs = System.nanoTime();
    // A longer gap was a pause of the whole process.
    long passedNs = Math.min(nowNs - lookedNs, limit.toNanos() / 10);
    lookedNs = nowNs;
    seen.keySet().retainAll(WorkerThread.alive());
    WorkerThread.alive().forEach(worker -> lookAt(worker, passedNs));
    if (seen.values().stream().anyMatch(this::mayAwaitKafka) && !isKafkaSound.getAsBoolean()) {
      seen.values().forEach(Standstill::excuse);
    }
    seen.forEach(this::judge);
    onLook.accept(
        seen.keySet().stream()
            .filter(worker -> seen.get(worker).isStuck)
            .map(worker -> worker.thread().getName())
            .toList());
  }

  private void lookAt(WorkerThread worker, long passedNs) {
    long cpuNs = cpuNsOfThread.applyAsLong(worker.thread().getId());
    long progress = worker.progress();
    Standstill standstill = seen.get(worker);
    if (standstill == null || standstill.progress != progress || cpuNs < 0 || worker.isResting()) {
      seen.put(worker, new Standstill(progress, cpuNs));
    } else {
      boolean waits = cpuNs == standstill.cpuNs && !waitsItsTurn(worker.thread());
      standstill.waitedNs = waits ? standstill.waitedNs + passedNs : 0;
      // Where a clock is emulated, a step of it moves CPU times too. So no one look counts for
      // much.
      long usedNs = cpuNs - standstill.cpuNs;
      standstill.firstCpuNs += usedNs - Math.max(0, Math.min(usedNs, limit.toNanos() / 4));
      standstill.cpuNs = cpuNs;
    }
  }

  /** Whether it waits for a lock whose holder may yet let go. That thread is judged instead. */
  private static boolean waitsItsTurn(Thread thread) {
    ThreadInfo info = THREADS.getThreadInfo(thread.getId());
    if (info == null || info.getLockOwnerId() < 0) {
      return false;
    }
    long[] deadlocked = THREADS.findDeadlockedThreads();
    return deadlocked == null || Arrays.stream(deadlocked).noneMatch(id -> id == thread.getId());
  }

  private boolean mayAwaitKafka(Standstill standstill) {
    return waitedShare(standstill) > SUSPECT_SHARE
        || (spunShare(standstill) > SUSPECT_SHARE && standstill.isMostlyIdle());
  }

  private double spunShare(Standstill standstill) {
    return (double) (standstill.cpuNs - standstill.firstCpuNs) / (double) limit.toNanos();
  }

  private double waitedShare(Standstill standstill) {
    return (double) standstill.waitedNs / (double) (WAIT_FACTOR * limit.toNanos());
  }

  private void judge(WorkerThread worker, Standstill standstill) {
    double share = Math.max(spunShare(standstill), waitedShare(standstill));
    Thread thread = worker.thread();
    if (share > 1 && !standstill.isStuck) {
      LOG.error(
          "Thread {} is stuck, so /healthz fails until it moves on. It is at {}",
          thread.getName(),
          List.of(thread.getStackTrace()));
    } else if (share > 2 && worker.holdsUpOthers()) {
      var stuck = new IllegalStateException("Thread " + thread.getName() + " is stuck");
      stuck.setStackTrace(thread.getStackTrace());
      worker.fail(stuck);
    }
    standstill.isStuck = share > 1;
  }

  @Override
  public void finish() {}
}
