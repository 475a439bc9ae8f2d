package dev.weir.engine.merge;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.engine.WorkerThread;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Collects the old generation between two closes, once earlier windows have left much in it.
 *
 * <p>A window of many groups outlives the young generation. Left alone, the serial collector grows
 * the heap for each one, until it reaches its limit and stops the node in the middle of a close.
 * And a virtual machine is slow to give memory for the first time: see
 * journal/experiments/groups/closing-many-groups.md.
 */
final class QuietCollector implements WorkerThread.Task {

  private static final long LEAST_GARBAGE_BYTES = 256L << 20;

  /** After a longer pause, collections are made rare, since the node could be taken for dead. */
  private static final long LONGEST_PAUSE_MS = 700;

  /** What it needs of the JVM. */
  interface Heap {
    long usedBytes();

    /** What was used just after the last full collection. */
    long liveBytes();

    void collect();
  }

  private final Heap heap;
  private final DeadlineSchedule schedule;
  private final LongSupplier clock;
  private long lookedInWindowMs;
  private boolean lastWasSlow;

  QuietCollector(Heap heap, DeadlineSchedule schedule, LongSupplier clock) {
    this.heap = heap;
    this.schedule = schedule;
    this.clock = clock;
  }

  /** Empty if the node was given another collector. */
  static Optional<Heap> serialHeap() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("Tenured Gen"))
        .findAny()
        .map(OldGeneration::new);
  }

  @Override
  public void step() {
    collectIfDue();
    WorkerThread.rest(Math.min(500, schedule.windowLengthMs() / 10));
  }

  /** Whether the last close is over, and the next is not near. */
  static boolean isQuiet(DeadlineSchedule schedule, long nowMs) {
    long sinceCloseMs = nowMs - schedule.windowOf(nowMs);
    return sinceCloseMs >= Math.min(schedule.deadlineMs(), schedule.windowLengthMs() / 2)
        && sinceCloseMs < schedule.windowLengthMs() * 3 / 4;
  }

  void collectIfDue() {
    long nowMs = clock.getAsLong();
    long windowMs = schedule.windowOf(nowMs);
    if (!isQuiet(schedule, nowMs) || windowMs == lookedInWindowMs) {
      return;
    }
    lookedInWindowMs = windowMs;
    long live = heap.liveBytes();
    long toleratedBytes = Math.max(LEAST_GARBAGE_BYTES, lastWasSlow ? 3 * live : live / 2);
    if (heap.usedBytes() - live > toleratedBytes) {
      heap.collect();
      lastWasSlow = clock.getAsLong() - nowMs > LONGEST_PAUSE_MS;
    }
  }

  @Override
  public void finish() {}

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  private record OldGeneration(MemoryPoolMXBean pool) implements Heap {

    @Override
    public long usedBytes() {
      return pool.getUsage().getUsed();
    }

    @Override
    public long liveBytes() {
      return pool.getCollectionUsage().getUsed();
    }

    @Override
    public void collect() {
      ManagementFactory.getMemoryMXBean().gc();
    }
  }
}
