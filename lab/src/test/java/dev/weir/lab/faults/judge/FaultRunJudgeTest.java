package dev.weir.lab.faults.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.model.FaultTarget;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.audit.ContractBreachKind;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Starts from the record of a faultless run, and spoils it in one way at a time. */
class FaultRunJudgeTest {

  private static final long BURST_EVENTS = 2_000_000;
  private static final WindowArrival GOOD =
      new WindowArrival("pacing", 0, 300, false, List.of(), false);
  private static final WindowArrival LATE =
      new WindowArrival("pacing", 0, 2500, true, List.of(), false);
  private static final WindowArrival MISSING =
      new WindowArrival("pacing", 0, 1400, false, List.of("missing_input"), false);

  private final List<WindowOutcome> windows =
      new ArrayList<>(
          LongStream.rangeClosed(1, 6).mapToObj(n -> window(n * 10_000, GOOD)).toList());
  private final List<InjectedFault> injectedFaults = new ArrayList<>();
  private final List<AuditReport.Violation> violations = new ArrayList<>();
  private final List<String> crashes = new ArrayList<>();
  private final List<FaultRunObservations.FirstAnswer> firstAnswers = new ArrayList<>();
  private final List<FaultRunObservations.Vitals> vitals = new ArrayList<>();
  private final List<FaultRunObservations.CpuUse> cpuUse = new ArrayList<>();
  private final List<GatewayResponses.Latest> latest = new ArrayList<>();
  private Consumer<List<GatewayResponses.Event>> spoilStream = events -> {};
  private GatewayResponses.Sums totals = new GatewayResponses.Sums(1, 100, 4, 0.95, List.of());

  @Test
  void aLateOrFlaggedResultBreaksNoPromise() {
    set(window(20_000, LATE), window(30_000, MISSING));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aResultThatArrivesTwiceOrNeverBreaksTheThirdPromise() {
    set(window(20_000, GOOD, GOOD));
    assertThat(broken()).singleElement().asString().startsWith("3.");
    set(window(20_000));
    assertThat(broken()).singleElement().asString().startsWith("3.");
  }

  @Test
  void aReplayThatDiffersBreaksTheSecondPromise() {
    set(
        new WindowOutcome(
            20_000, BURST_EVENTS, 0, 300L, 0.01, 1, List.of(GOOD), WindowReplayOutcome.DIFFERENT));
    assertThat(broken()).singleElement().asString().startsWith("2. Replay");
  }

  @Test
  void everyBreachThatVerifyCanFindBreaksSomePromise() {
    for (ContractBreachKind breach : ContractBreachKind.values()) {
      violations.clear();
      violations.add(new AuditReport.Violation(breach, 1, List.of()));
      assertThat(broken()).as(breach.name()).hasSize(1);
    }
  }

  @Test
  void aRunFailsIfAFaultDidNotFireOrAVictimNeverCameBack() {
    injectedFaults.add(
        new InjectedFault(
            FaultKind.KILL, FaultTarget.READER, "node-0", 0, 1, InjectedFault.NEVER, false, ""));
    assertThat(broken()).hasSize(2);
  }

  @Test
  void aRunFailsIfARestartedNodeAnswersFromThePast() {
    firstAnswers.add(new FaultRunObservations.FirstAnswer("node-0", 30_000, 30_000));
    assertThat(broken()).isEmpty();
    firstAnswers.add(new FaultRunObservations.FirstAnswer("node-0", 30_000, 20_000));
    assertThat(broken()).singleElement().asString().contains("catches up");
  }

  @Test
  void aWrongClockDoesNotExcuseAnUnmarkedRowInALateResult() {
    injectedFaults.add(
        new InjectedFault(
            FaultKind.CLOCK_AHEAD, FaultTarget.BROKER, "broker-0", 0, 1, 2, true, ""));
    violations.add(new AuditReport.Violation(ContractBreachKind.UNMARKED_ROW, 1, List.of()));
    assertThat(broken()).isNotEmpty();
  }

  @Test
  void whenABrokersClockIsWrongLatenessIsJudgedByTheClientsClock() {
    injectedFaults.add(
        new InjectedFault(
            FaultKind.CLOCK_AHEAD, FaultTarget.BROKER, "broker-0", 0, 1, 2, true, ""));
    violations.add(new AuditReport.Violation(ContractBreachKind.UNMARKED_LATE, 1, List.of()));
    assertThat(broken()).isEmpty();
    set(window(20_000, new WindowArrival("pacing", 0, 2001, false, List.of(), false)));
    assertThat(broken()).singleElement().asString().startsWith("3.");
  }

  @Test
  void aStreamMayNotSkipRepeatOrAlterAWindow() {
    List<Consumer<List<GatewayResponses.Event>>> spoilers =
        List.of(
            List::clear,
            events -> events.remove(2),
            events -> events.add(events.get(2)),
            events -> events.set(2, new GatewayResponses.Event(30_000, false, false)),
            events -> events.set(2, new GatewayResponses.Event(30_000, true, true)));
    for (Consumer<List<GatewayResponses.Event>> spoiler : spoilers) {
      spoilStream = spoiler;
      assertThat(broken()).singleElement().asString().startsWith("A stream");
    }
  }

  @Test
  void aGatewayMustServeAWindowAsLateIfItsCommitWas() {
    set(
        new WindowOutcome(
            20_000, BURST_EVENTS, 0, 2001L, 0.01, 1, List.of(GOOD), WindowReplayOutcome.SAME));
    assertThat(broken()).singleElement().asString().startsWith("A stream");
  }

  @Test
  void aGatewayMayBeBehindForFiveSecondsAndNoLonger() {
    latest.add(new GatewayResponses.Latest("node-0", 35_000 + GOOD.delayMs(), 20_000));
    assertThat(broken()).isEmpty();
    latest.add(new GatewayResponses.Latest("node-0", 35_001 + GOOD.delayMs(), 20_000));
    assertThat(broken()).singleElement().asString().contains("behind");
  }

  @Test
  void totalsMayMissNoMoreOftenThanTheirConfidenceAllows() {
    totals = new GatewayResponses.Sums(1, 100, 6, 0.95, List.of());
    assertThat(broken()).singleElement().asString().startsWith("Totals");
  }

  @Test
  void aRunFailsIfAProcessCrashed() {
    crashes.add("node-0 exited with 1");
    assertThat(broken()).singleElement().asString().startsWith("No process");
  }

  @Test
  void aNodesFaultMayCostInputOnlyCloseToAWindowsEnd() {
    set(window(20_000, MISSING));
    injectedFaults.add(kill(17_500, 25_000));
    assertThat(broken(PerformanceGoal.NODE_FAULTS_ON_TIME)).isEmpty();
    injectedFaults.set(0, kill(17_000, 25_000));
    assertThat(broken(PerformanceGoal.NODE_FAULTS_ON_TIME))
        .singleElement()
        .asString()
        .contains("missing");
  }

  @Test
  void aResultThatReachesTheClientLateCountsAsLateThoughItIsNotMarked() {
    set(window(20_000, new WindowArrival("pacing", 0, 2001, false, List.of(), false)));
    injectedFaults.add(kill(20_100, 25_000));
    assertThat(broken(PerformanceGoal.NODE_FAULTS_ON_TIME))
        .singleElement()
        .asString()
        .contains("on time");
  }

  @Test
  void aStruckCloseMayNotMissInputNorBeMuchWiderThanItsNeighbours() {
    injectedFaults.add(kill(19_500, 45_000));
    assertThat(broken(PerformanceGoal.NODE_FAULTS_COST_NO_ANSWER)).isEmpty();
    set(
        new WindowOutcome(
            20_000, BURST_EVENTS, 0, 300L, 0.016, 1, List.of(MISSING), WindowReplayOutcome.SAME));
    assertThat(broken(PerformanceGoal.NODE_FAULTS_COST_NO_ANSWER)).hasSize(2);
  }

  @Test
  void anOpenBoundInAnyWindowCountsAgainstRescue() {
    injectedFaults.add(kill(19_500, 25_000));
    set(
        window(
            50_000, new WindowArrival("pacing", 0, 1400, false, List.of("missing_input"), true)));
    assertThat(broken(PerformanceGoal.ON_TIME_AND_FINITE))
        .singleElement()
        .asString()
        .contains("open");
  }

  @Test
  void aBrokersFaultMayCostOneWindowButNotTwo() {
    injectedFaults.add(kill(19_000, 35_000));
    set(window(20_000, LATE));
    assertThat(broken(PerformanceGoal.BROKER_FAULTS_COST_ONE_WINDOW)).isEmpty();
    set(window(30_000, MISSING));
    assertThat(broken(PerformanceGoal.BROKER_FAULTS_COST_ONE_WINDOW)).hasSize(1);
  }

  @Test
  void aRunThatHadCpuToSpareDoesNotCount() {
    assertThat(broken(PerformanceGoal.SHEDS_HALF)).isEmpty();
    windows.replaceAll(
        w ->
            new WindowOutcome(
                w.endMs(), w.events(), w.events(), 300L, 0.01, 1, w.arrivals(), w.replayed()));
    assertThat(broken(PerformanceGoal.SHEDS_HALF)).hasSize(1);
  }

  @Test
  void theShareShedComesWithTheCpuThatNodesReallyUsedInThoseWindows() {
    cpuUse.add(new FaultRunObservations.CpuUse(5000, 0.2));
    cpuUse.add(new FaultRunObservations.CpuUse(15_000, 0.4));
    cpuUse.add(new FaultRunObservations.CpuUse(65_000, 9));
    assertThat(findings(PerformanceGoal.SHEDS_HALF))
        .extracting(CheckedClaim::figures)
        .contains("90% in 6 windows, where a node used 0.30 CPUs and was told 0.10");
  }

  @Test
  void aSoakFailsOnARebalanceAndOnAGrowingHeap() {
    for (int minute = 0; minute < 6; minute++) {
      vitals.add(new FaultRunObservations.Vitals("node-0", minute, 1, 50_000_000, 300_000_000));
    }
    assertThat(broken(PerformanceGoal.STEADY)).isEmpty();
    vitals.set(5, new FaultRunObservations.Vitals("node-0", 5, 2, 70_000_000, 300_000_000));
    assertThat(broken(PerformanceGoal.STEADY)).hasSize(2);
  }

  private static WindowOutcome window(long endMs, WindowArrival... arrivals) {
    return new WindowOutcome(
        endMs,
        BURST_EVENTS,
        BURST_EVENTS / 10,
        300L,
        0.01,
        1,
        List.of(arrivals),
        WindowReplayOutcome.SAME);
  }

  private static InjectedFault kill(long startMs, long backMs) {
    return new InjectedFault(
        FaultKind.KILL, FaultTarget.READER, "node-0", startMs, startMs, backMs, true, "");
  }

  private void set(WindowOutcome... changed) {
    for (WindowOutcome window : changed) {
      windows.set((int) (window.endMs() / 10_000) - 1, window);
    }
  }

  private List<GatewayResponses.Event> stream() {
    List<GatewayResponses.Event> events = new ArrayList<>();
    for (WindowOutcome window : windows) {
      events.add(
          new GatewayResponses.Event(window.endMs(), window.arrivals().contains(LATE), true));
    }
    spoilStream.accept(events);
    return events;
  }

  private List<String> broken(PerformanceGoal... goals) {
    return findings(goals).stream().filter(f -> !f.holds()).map(CheckedClaim::claim).toList();
  }

  private List<CheckedClaim> findings(PerformanceGoal... goals) {
    var setup =
        new FaultRunObservations.Setup("test", 1, 0.005, 4, 0.1, false, List.of(), List.of(goals));
    var logbook =
        new FaultRunObservations(
            setup,
            0,
            injectedFaults,
            windows,
            violations,
            List.of(),
            new AckOutcomeCounts(1, 0, 0),
            AuditReport.Recounts.NONE,
            crashes,
            firstAnswers,
            new GatewayResponses(stream(), 1, latest, totals),
            vitals,
            cpuUse,
            0);
    return new FaultRunJudge(List.of(logbook)).findings();
  }
}
