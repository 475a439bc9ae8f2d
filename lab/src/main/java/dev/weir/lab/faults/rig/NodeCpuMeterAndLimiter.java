package dev.weir.lab.faults.rig;

import dev.weir.lab.bench.CpuQuota;
import dev.weir.lab.faults.judge.FaultRunObservations.CpuUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Measures the CPU that nodes really use, and imposes their quota if they have one. Both begin when
 * a node says that it is running: on a sixth of a core, a JVM would take a minute to start.
 */
public final class NodeCpuMeterAndLimiter {

  private static final String RUNNING = " is running";

  private record Reading(ProcessHandle process, long timeMs, long cpuMs) {}

  /** The whole machine's time since it started, as {@code /proc/stat} counts it. */
  private record Ticks(long worked, long stolen) {
    static Ticks read() {
      String[] sums =
          Shell.run("awk '{print $2+$3+$4+$7+$8, $9; exit}' OFMT=%.0f /proc/stat")
              .strip()
              .split(" ", 2);
      return new Ticks(Long.parseLong(sums[0]), Long.parseLong(sums[1]));
    }
  }

  private final List<FaultableHost> nodes;
  private final TestCluster.Spec spec;
  private final Map<FaultableHost, Reading> readings = new HashMap<>();
  private final List<CpuUse> uses = new ArrayList<>();
  private final Ticks ticksAtStart = Ticks.read();
  private final Map<FaultableHost, Long> startedMs = new HashMap<>();
  private final Map<FaultableHost, Long> limitedMs = new HashMap<>();
  private long peakMs = Long.MAX_VALUE / 2;
  private boolean heldAll;

  public NodeCpuMeterAndLimiter(List<FaultableHost> nodes, TestCluster.Spec spec) {
    this.nodes = nodes;
    this.spec = spec;
    heldAll = spec.quota();
  }

  /** Call it every second or so. */
  public synchronized void read() {
    for (FaultableHost node : nodes) {
      Reading last = readings.remove(node);
      if (last != null && last.process().isAlive()) {
        read(node, last.process()).ifPresent(next -> uses.add(between(last, next)));
      } else {
        limitedMs.remove(node);
        node.processThatLogged(RUNNING)
            .flatMap(p -> read(node, p))
            .ifPresent(first -> startedMs.put(node, first.timeMs()));
      }
      Reading now = readings.get(node);
      if (now != null && !limitedMs.containsKey(node) && isWarm(node, now.timeMs())) {
        limit(now);
        limitedMs.put(node, now.timeMs());
      }
    }
  }

  private boolean isWarm(FaultableHost node, long nowMs) {
    return spec.quotaAfterMs() == 0
        || nowMs - Math.max(peakMs, startedMs.get(node)) >= spec.quotaAfterMs();
  }

  /** Tells it when the load is at its peak, before which no node is warming up. */
  public synchronized void peakFrom(long timeMs) {
    peakMs = timeMs;
  }

  /** Whether every node has had its quota for so long. */
  public synchronized boolean hasHeldAllFor(long ms) {
    long sinceMs = System.currentTimeMillis() - ms;
    return nodes.stream().allMatch(node -> limitedMs.getOrDefault(node, Long.MAX_VALUE) <= sinceMs);
  }

  private Optional<Reading> read(FaultableHost node, ProcessHandle process) {
    long nowMs = System.currentTimeMillis();
    Optional<Reading> reading =
        process.info().totalCpuDuration().map(cpu -> new Reading(process, nowMs, cpu.toMillis()));
    reading.ifPresent(taken -> readings.put(node, taken));
    return reading;
  }

  private static CpuUse between(Reading last, Reading next) {
    double elapsedMs = (double) (next.timeMs() - last.timeMs());
    return new CpuUse(next.timeMs(), (next.cpuMs() - last.cpuMs()) / elapsedMs);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A group that is left is removed at exit.
  private void limit(Reading first) {
    if (spec.quota()) {
      Optional<CpuQuota> quota = CpuQuota.impose(first.process().pid(), spec.cpus());
      quota.ifPresent(imposed -> first.process().onExit().thenRun(imposed::close));
      heldAll &= quota.isPresent() || !first.process().isAlive();
    }
  }

  public synchronized List<CpuUse> uses() {
    return List.copyOf(uses);
  }

  public double stolenShare() {
    Ticks now = Ticks.read();
    double stolen = (double) (now.stolen() - ticksAtStart.stolen());
    return stolen / (stolen + (double) (now.worked() - ticksAtStart.worked()));
  }

  /** Whether a quota was asked for, and the kernel took it every time. */
  public synchronized boolean heldAll() {
    return heldAll;
  }
}
