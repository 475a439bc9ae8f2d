package dev.weir.engine.merge;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.engine.WorkerThread;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Grows a merger's heap between two closes, until it suits the number of its strata.
 *
 * <p>The G1 collector keeps a heap at about twice what is live. A close of many groups allocates
 * nearly the other half, so most closes would have a pause and a marking. And what G1 adds by
 * itself is first touched by whoever needs it, which is slow on a virtual machine. See
 * journal/decisions/a-mergers-heap.md.
 */
final class HeapGrower implements WorkerThread.Task {

  /** A stratum keeps about a kilobyte alive, and a window allocates two more for it. */
  private static final long BYTES_PER_STRATUM = 5 << 10;

  private static final long MOST_BYTES = 3L << 30;

  /** It outlasts a marking. */
  private static final long SETTLING_MS = 10_000;

  /** With its header, it fills a region. Other threads may have to wait while one is touched. */
  private static final int STEP_BYTES = (2 << 20) - 64;

  /** What it needs of the JVM. */
  interface Heap {
    long mostBytes();

    long usedBytes();

    /** Touches some memory, which is in use for as long as the result is held. */
    Object fill(int bytes);

    /** Says that the collector has had time to find out that none of those is held. */
    void settle();
  }

  private final Heap heap;
  private final DeadlineSchedule schedule;
  private final LongSupplier clock;
  private final LongSupplier strata;
  private final BooleanSupplier isClosing;

  /** At first it is what any merger's heap soon comes to. */
  private long touchedBytes = 256L << 20;

  private long settlesAtMs = Long.MAX_VALUE;

  HeapGrower(
      Heap heap,
      DeadlineSchedule schedule,
      LongSupplier clock,
      LongSupplier strata,
      BooleanSupplier isClosing) {
    this.isClosing = isClosing;
    this.heap = heap;
    this.schedule = schedule;
    this.clock = clock;
    this.strata = strata;
  }

  /** Empty if the node was given another collector. */
  static Optional<Heap> g1Heap() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .findAny()
        .map(any -> new G1Heap());
  }

  @Override
  public void step() {
    growIfDue();
    WorkerThread.rest(Math.min(500, schedule.windowLengthMs() / 10));
  }

  /** It lets go of all that it fills, and never takes the heap past a third of its limit. */
  void growIfDue() {
    long wanted = Math.min(BYTES_PER_STRATUM * strata.getAsLong(), MOST_BYTES);
    wanted = Math.min(wanted, heap.mostBytes() / 3);
    if (touchedBytes < wanted - wanted / 4 && fillsTo(wanted)) {
      touchedBytes = wanted;
    }
    if (clock.getAsLong() >= settlesAtMs) {
      settlesAtMs = Long.MAX_VALUE;
      heap.settle();
    }
  }

  private boolean fillsTo(long bytes) {
    List<Object> held = new ArrayList<>();
    try {
      while (heap.usedBytes() < bytes && isQuiet()) {
        held.add(heap.fill(STEP_BYTES));
        settlesAtMs = clock.getAsLong() + SETTLING_MS;
      }
      return isQuiet();
    } finally {
      Reference.reachabilityFence(held);
    }
  }

  /** It is wanted most after the node has taken on shards, which is when a close is late. */
  private boolean isQuiet() {
    return QuietCollector.isQuiet(schedule, clock.getAsLong()) && !isClosing.getAsBoolean();
  }

  @Override
  public void finish() {}

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  private static final class G1Heap implements Heap {
    private static final String LEAST_FREE = "MinHeapFreeRatio";

    /** The JVM's own setting, while it is suspended. Otherwise null. */
    private String leastFree;

    @Override
    public long mostBytes() {
      return Runtime.getRuntime().maxMemory();
    }

    @Override
    public long usedBytes() {
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public Object fill(int bytes) {
      if (leastFree == null) {
        // A marking would otherwise add untouched memory now, and give most of it all back later.
        leastFree = options().getVMOption(LEAST_FREE).getValue();
        options().setVMOption(LEAST_FREE, "0");
        options().setVMOption("MaxHeapFreeRatio", "100");
      }
      return new byte[bytes];
    }

    @Override
    public void settle() {
      options().setVMOption(LEAST_FREE, leastFree);
      leastFree = null;
    }

    private static HotSpotDiagnosticMXBean options() {
      return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    }
  }
}
