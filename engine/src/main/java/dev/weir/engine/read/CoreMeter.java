package dev.weir.engine.read;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * How much of a core one thread gets when it wants one. A quota, a hypervisor, interrupts and other
 * threads all take some, and whatever they take shows as wall time without CPU time. Time spent
 * waiting for the network says nothing either way, and is left out.
 */
final class CoreMeter {

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final double HALF_LIFE_NS = 700e6;

  /** It starts from a whole core, as if it had run so long, so that one pause proves little. */
  private static final double BENEFIT_OF_DOUBT_NS = 50e6;

  private long lapStartNs = System.nanoTime();
  private long lapStartCpuNs;
  private long waitedNs;
  private double ranNs;
  private double wantedNs;

  /** The CPU time that the calling thread has used. */
  static long cpuNs() {
    return THREADS.getCurrentThreadCpuTime();
  }

  void waitIn(Runnable call) {
    long offCpuNs = System.nanoTime() - cpuNs();
    call.run();
    waitedNs += System.nanoTime() - cpuNs() - offCpuNs;
  }

  /** Takes in the time since the last call, and gives the CPU time used in it. */
  long lap() {
    long elapsedNs = System.nanoTime() - lapStartNs;
    long spentNs = cpuNs() - lapStartCpuNs;
    double kept = Math.pow(0.5, elapsedNs / HALF_LIFE_NS);
    ranNs = kept * ranNs + (double) spentNs;
    wantedNs = kept * wantedNs + (double) Math.max(spentNs, elapsedNs - waitedNs);
    lapStartNs += elapsedNs;
    lapStartCpuNs += spentNs;
    waitedNs = 0;
    return spentNs;
  }

  double coreShare() {
    return (ranNs + BENEFIT_OF_DOUBT_NS) / (wantedNs + BENEFIT_OF_DOUBT_NS);
  }
}
