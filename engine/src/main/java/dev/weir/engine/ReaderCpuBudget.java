package dev.weir.engine;

import com.sun.management.OperatingSystemMXBean;
import dev.weir.core.control.ExponentialDecay;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * The CPU that a node may use, and what is left of it for reading once the rest of the process has
 * had its part: the collector, the compiler, mergers, the gateway and Kafka's clients. One thread
 * measures, and any may ask.
 */
public final class ReaderCpuBudget {

  /** Long enough that one merge or one compilation does not look like an overload. */
  private static final double OVERHEAD_HALF_LIFE_S = 4;

  /**
   * The largest share of the CPU that is set aside for work other than reading. It is capped
   * because shedding events would not reduce a cold JVM's compiling.
   */
  private static final double MOST_OVERHEAD = 0.4;

  /** The largest share of the CPU that background work may take from reading. */
  public static final double MOST_RESERVED = 0.25;

  /** Above this quota, a merger that competes with two reader threads has over half a core. */
  private static final double ENOUGH_FOR_A_MERGER = 1.5;

  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final double asked;
  private final DoubleSupplier grant;
  private final AtomicLong readerThreadCpuNs = new AtomicLong();
  private final AtomicLong backgroundCpuNs = new AtomicLong();
  private final AtomicLong yieldingCpuNs = new AtomicLong();
  private final AtomicLong reservedCpuNs = new AtomicLong();
  private volatile double reserved;
  private volatile double granted;
  private volatile double overhead;
  private volatile double used;
  private volatile double usedInForeground;
  private long measuredNs = System.nanoTime();
  private long processCpuNs = system.getProcessCpuTime();

  /**
   * Starts measuring.
   *
   * @param asked the most that the process may use, or infinity for all that it is granted
   */
  public ReaderCpuBudget(double asked) {
    this(asked, ReaderCpuBudget::granted);
  }

  ReaderCpuBudget(double asked, DoubleSupplier grant) {
    this.asked = asked;
    this.grant = grant;
    granted = grant.getAsDouble();
  }

  /** Notes CPU time that a reader thread has used. */
  public void spentReading(long cpuNs) {
    readerThreadCpuNs.addAndGet(cpuNs);
  }

  /**
   * Notes CPU time used by background work.
   *
   * @param yields whether it gives way to reading. If not, readers get that much less.
   */
  public void spentInBackground(long cpuNs, boolean yields) {
    backgroundCpuNs.addAndGet(cpuNs);
    (yields ? yieldingCpuNs : reservedCpuNs).addAndGet(cpuNs);
  }

  /** The CPU time of all background work so far. */
  public long backgroundNs() {
    return backgroundCpuNs.get();
  }

  /** What was left for background work when last measured. */
  public double idleCores() {
    return cpus() - usedInForeground;
  }

  /** How much of that the work which gives way to reading took, from 0 to 1. */
  public double yieldingShareOfIdle() {
    double yielding = used - usedInForeground;
    return yielding <= 0 ? 0 : yielding / Math.max(yielding, idleCores());
  }

  /** Call about once a second. */
  public void measure() {
    long nowNs = System.nanoTime();
    long totalNs = system.getProcessCpuTime();
    double elapsedNs = (double) (nowNs - measuredNs);
    used = (totalNs - processCpuNs) / elapsedNs;
    usedInForeground = used - (double) yieldingCpuNs.getAndSet(0) / elapsedNs;
    double taken = reservedCpuNs.getAndSet(0) / elapsedNs;
    double others =
        Math.min(cpus(), usedInForeground - taken - readerThreadCpuNs.getAndSet(0) / elapsedNs);
    double kept = ExponentialDecay.kept(elapsedNs / 1e9, OVERHEAD_HALF_LIFE_S);
    overhead = Math.max(0, Math.min(others + (overhead - others) * kept, MOST_OVERHEAD * cpus()));
    reserved = Math.min(taken + (reserved - taken) * kept, MOST_RESERVED * cpus());
    measuredNs = nowNs;
    processCpuNs = totalNs;
  }

  /** Looks again at what the system grants, which can change under a running process. */
  public void recheck() {
    granted = grant.getAsDouble();
  }

  /** The cores that are left for reading. */
  public double forReaderThreads() {
    return cpus() - overhead - reserved;
  }

  /** The cores that background work has lately taken from reading. */
  public double reservedCores() {
    return reserved;
  }

  /**
   * The cores that a reader thread uses while it is busy by the clock. Under a limit that is less
   * than one, since its time includes that for which it is held back.
   */
  public double coresOfBusyReader(int readerThreads) {
    return isEnforced() && cpus() >= readerThreads
        ? 1
        : Math.min(1, forReaderThreads() / readerThreads);
  }

  /** Whether the kernel holds the process to {@link #cpus}, so that it need not do so itself. */
  public boolean isEnforced() {
    return asked >= granted;
  }

  /**
   * Whether busy reader threads would leave a merger no more than half a core. A quota is shared
   * equally between the threads that want it, and one of just over a core has two reader threads.
   */
  public boolean readersWouldStarveMerger() {
    return cpus() <= 1 || (isEnforced() && cpus() <= ENOUGH_FOR_A_MERGER);
  }

  public double cpus() {
    return Math.min(asked, granted);
  }

  public double used() {
    return used;
  }

  /** The JVM rounds a cgroup quota up to whole cores, so the quota is read here. */
  private static double granted() {
    double cores = Runtime.getRuntime().availableProcessors();
    for (String line : lines(Path.of("/proc/self/cgroup"))) {
      String[] parts = line.split(":", 3);
      boolean unified = parts[1].isEmpty();
      if (unified || List.of(parts[1].split(",", -1)).contains("cpu")) {
        Path root = unified ? CGROUPS : CGROUPS.resolve("cpu");
        for (Path dir = Path.of(root + parts[2]); dir.startsWith(root); dir = dir.getParent()) {
          cores = Math.min(cores, quota(dir, unified));
        }
      }
    }
    return cores;
  }

  private static double quota(Path dir, boolean unified) {
    String text =
        unified
            ? String.join(" ", lines(dir.resolve("cpu.max")))
            : String.join("", lines(dir.resolve("cpu.cfs_quota_us")))
                + " "
                + String.join("", lines(dir.resolve("cpu.cfs_period_us")));
    if (!text.matches("\\d+ \\d+")) {
      return Double.POSITIVE_INFINITY;
    }
    String[] parts = text.split(" ", 2);
    return Double.parseDouble(parts[0]) / Double.parseDouble(parts[1]);
  }

  private static List<String> lines(Path file) {
    try {
      return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      return List.of();
    }
  }
}
