package dev.weir.engine;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the node's CPU among its lanes, after taking off what the rest of the process uses: the
 * collector, the compiler, mergers, the gateway and Kafka's clients. For any thread.
 */
public final class CpuShares {

  /** Long enough that one merge or one compilation does not look like an overload. */
  private static final double OVERHEAD_HALF_LIFE_S = 4;

  /** Shedding cannot make a cold JVM compile less, so lanes are never squeezed beyond this. */
  private static final double MOST_OVERHEAD = 0.4;

  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");

  private record Use(double demand, double cores) {}

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final double asked;
  private final Map<Object, Use> lanes = new HashMap<>();
  private double cpus;
  private double overhead;
  private double used;
  private long laneCpuNs;
  private long measuredNs = System.nanoTime();
  private long processCpuNs = system.getProcessCpuTime();

  /**
   * Starts measuring.
   *
   * @param asked the most that the process may use, or infinity for all that it is granted
   */
  CpuShares(double asked) {
    this.asked = asked;
    cpus = Math.min(asked, granted());
  }

  /**
   * Takes a lane's report and gives the cores that it may use: its share by demand, or what the
   * others leave, whichever is more.
   */
  public synchronized double grant(Object lane, double demand, long cpuNs, long elapsedNs) {
    laneCpuNs += cpuNs;
    Use before = lanes.getOrDefault(lane, new Use(0, 0));
    lanes.put(lane, new Use(demand + 1, (before.cores() + (double) cpuNs / elapsedNs) / 2));
    double allDemand = 0;
    double othersUse = -lanes.get(lane).cores();
    for (Use use : lanes.values()) {
      allDemand += use.demand();
      othersUse += use.cores();
    }
    double forLanes = forLanes();
    double share = Math.max((demand + 1) / allDemand, 0.1 / lanes.size());
    return Math.min(1, Math.max(forLanes * share, forLanes - othersUse));
  }

  /** Call about once a second. */
  synchronized void measure() {
    long nowNs = System.nanoTime();
    long totalNs = system.getProcessCpuTime();
    double elapsedNs = (double) (nowNs - measuredNs);
    used = (totalNs - processCpuNs) / elapsedNs;
    double others = Math.min(cpus, used - laneCpuNs / elapsedNs);
    overhead += (others - overhead) * (1 - Math.pow(0.5, elapsedNs / 1e9 / OVERHEAD_HALF_LIFE_S));
    overhead = Math.max(0, Math.min(overhead, MOST_OVERHEAD * cpus));
    measuredNs = nowNs;
    processCpuNs = totalNs;
    laneCpuNs = 0;
  }

  /** Looks again at what the system grants, which can change under a running process. */
  void recheck() {
    double now = Math.min(asked, granted());
    synchronized (this) {
      cpus = now;
    }
  }

  synchronized double forLanes() {
    return cpus - overhead;
  }

  synchronized double cpus() {
    return cpus;
  }

  synchronized double used() {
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
