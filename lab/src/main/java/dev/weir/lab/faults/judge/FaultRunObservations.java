package dev.weir.lab.faults.judge;

import dev.weir.lab.faults.model.FaultKind;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import java.util.List;
import java.util.Optional;

/**
 * All that was done and seen in one run, with no opinion on it. It is saved as JSON.
 *
 * @param warmMs when faults could begin
 * @param violations what {@code verify} found
 * @param stolenShare of the time for which the machine wanted its CPUs, the share that a hypervisor
 *     gave to others
 * @param crashes the last words of processes that ended by themselves
 */
public record FaultRunObservations(
    Setup setup,
    long warmMs,
    List<InjectedFault> strikes,
    List<WindowOutcome> windows,
    List<AuditReport.Violation> violations,
    List<AuditReport.Slice> coverage,
    AckOutcomeCounts acks,
    AuditReport.Recounts recounts,
    List<String> crashes,
    List<FirstAnswer> firstAnswers,
    GatewayResponses served,
    List<Vitals> vitals,
    List<CpuUse> cpuUse,
    double stolenShare) {

  public static final long DEADLINE_MS = 2000;

  static final long WINDOW_MS = 10_000;

  /** What was asked for. */
  public record Setup(
      String profile,
      long seed,
      double scale,
      int nodes,
      double cpus,
      boolean quota,
      List<String> traffic,
      List<PerformanceGoal> goals) {}

  /**
   * What a restarted node first gave as the latest window.
   *
   * @param knownEndMs the latest that the client had when the node was started
   * @param answeredEndMs -1 if it never answered
   */
  public record FirstAnswer(String node, long knownEndMs, long answeredEndMs) {}

  /** A node's health at one time. */
  public record Vitals(
      String node, long timeMs, long assignments, long liveHeapBytes, long residentBytes) {}

  /** The CPUs that a node really used in the second or so up to a time, by the kernel's count. */
  public record CpuUse(long timeMs, double cpus) {}

  String name() {
    return setup.profile() + " " + setup.seed();
  }

  /** The windows from the end of the warm-up on. */
  List<WindowOutcome> warmWindows() {
    return windows.stream().filter(window -> window.endMs() > warmMs).toList();
  }

  /** The windows that were, on average, at four times the normal rate or more. */
  List<WindowOutcome> burstWindows() {
    double normal = BaseLoad.reference(setup.scale()).eventsPerSecond() * WINDOW_MS / 1000;
    return windows.stream().filter(window -> window.events() >= 4 * normal).toList();
  }

  /** The mean for a running node during some windows. */
  double cpusUsedIn(List<WindowOutcome> some) {
    return cpuUse.stream()
        .filter(
            u -> some.stream().anyMatch(w -> w.startMs() < u.timeMs() && u.timeMs() <= w.endMs()))
        .mapToDouble(CpuUse::cpus)
        .average()
        .orElse(Double.NaN);
  }

  /** If so, the log's stamps on results say nothing sure about when they were written. */
  boolean skewedABroker() {
    return strikes.stream()
        .filter(
            injected ->
                injected.fault() == FaultKind.CLOCK_AHEAD
                    || injected.fault() == FaultKind.CLOCK_BEHIND)
        .anyMatch(injected -> injected.victim().startsWith("broker"));
  }

  /** If so, acknowledged events were destroyed on purpose. */
  boolean hadOperator() {
    return strikes.stream().anyMatch(injected -> injected.fault().isOperators());
  }

  List<WindowOutcome> touchedBy(InjectedFault injected) {
    return windows.stream().filter(injected::touches).toList();
  }

  /**
   * The windows that a fault answers for when faults come one at a time. Where two touch a window,
   * it goes to the later if that began before the result arrived, and else to the earlier.
   */
  List<WindowOutcome> chargedTo(InjectedFault injected) {
    return touchedBy(injected).stream()
        .filter(w -> culprit(w).equals(Optional.of(injected)))
        .toList();
  }

  private Optional<InjectedFault> culprit(WindowOutcome window) {
    List<InjectedFault> touching =
        strikes.stream().filter(injected -> injected.touches(window)).toList();
    return touching.stream()
        .filter(injected -> injected.startMs() < window.endMs() + window.delayMs())
        .reduce((earlier, later) -> later)
        .or(() -> touching.stream().findFirst());
  }
}
