package dev.weir.lab.faults.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.faults.Fault;
import dev.weir.lab.faults.Target;
import dev.weir.lab.verify.audit.Breach;
import dev.weir.lab.verify.audit.Report;
import dev.weir.lab.verify.truth.AckTally;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Starts from the record of a faultless run, and spoils it in one way at a time. */
class VerdictTest {

  private static final long BURST_EVENTS = 2_000_000;
  private static final Arrival GOOD = new Arrival("pacing", 0, 300, false, List.of(), false);
  private static final Arrival LATE = new Arrival("pacing", 0, 2500, true, List.of(), false);
  private static final Arrival MISSING =
      new Arrival("pacing", 0, 1400, false, List.of("missing_input"), false);

  private final List<Window> windows =
      new ArrayList<>(
          LongStream.rangeClosed(1, 6).mapToObj(n -> window(n * 10_000, GOOD)).toList());
  private final List<Strike> strikes = new ArrayList<>();
  private final List<Report.Violation> violations = new ArrayList<>();
  private final List<String> crashes = new ArrayList<>();
  private final List<Logbook.FirstAnswer> firstAnswers = new ArrayList<>();
  private final List<Logbook.Vitals> vitals = new ArrayList<>();
  private final List<Logbook.CpuUse> cpuUse = new ArrayList<>();
  private final List<Served.Latest> latest = new ArrayList<>();
  private Consumer<List<Served.Event>> spoilStream = events -> {};
  private Served.Sums totals = new Served.Sums(1, 100, 4, 0.95, List.of());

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
    set(new Window(20_000, BURST_EVENTS, 0, 300L, 0.01, 1, List.of(GOOD), Replayed.DIFFERENT));
    assertThat(broken()).singleElement().asString().startsWith("2. Replay");
  }

  @Test
  void everyBreachThatVerifyCanFindBreaksSomePromise() {
    for (Breach breach : Breach.values()) {
      violations.clear();
      violations.add(new Report.Violation(breach, 1, List.of()));
      assertThat(broken()).as(breach.name()).hasSize(1);
    }
  }

  @Test
  void aRunFailsIfAFaultDidNotFireOrAVictimNeverCameBack() {
    strikes.add(new Strike(Fault.KILL, Target.READER, "node-0", 0, 1, Strike.NEVER, false, ""));
    assertThat(broken()).hasSize(2);
  }

  @Test
  void aRunFailsIfARestartedNodeAnswersFromThePast() {
    firstAnswers.add(new Logbook.FirstAnswer("node-0", 30_000, 30_000));
    assertThat(broken()).isEmpty();
    firstAnswers.add(new Logbook.FirstAnswer("node-0", 30_000, 20_000));
    assertThat(broken()).singleElement().asString().contains("catches up");
  }

  @Test
  void aWrongClockDoesNotExcuseAnUnmarkedRowInALateResult() {
    strikes.add(new Strike(Fault.CLOCK_AHEAD, Target.BROKER, "broker-0", 0, 1, 2, true, ""));
    violations.add(new Report.Violation(Breach.UNMARKED_ROW, 1, List.of()));
    assertThat(broken()).isNotEmpty();
  }

  @Test
  void whenABrokersClockIsWrongLatenessIsJudgedByTheClientsClock() {
    strikes.add(new Strike(Fault.CLOCK_AHEAD, Target.BROKER, "broker-0", 0, 1, 2, true, ""));
    violations.add(new Report.Violation(Breach.UNMARKED_LATE, 1, List.of()));
    assertThat(broken()).isEmpty();
    set(window(20_000, new Arrival("pacing", 0, 2001, false, List.of(), false)));
    assertThat(broken()).singleElement().asString().startsWith("3.");
  }

  @Test
  void aStreamMayNotSkipRepeatOrAlterAWindow() {
    List<Consumer<List<Served.Event>>> spoilers =
        List.of(
            List::clear,
            events -> events.remove(2),
            events -> events.add(events.get(2)),
            events -> events.set(2, new Served.Event(30_000, false, false)),
            events -> events.set(2, new Served.Event(30_000, true, true)));
    for (Consumer<List<Served.Event>> spoiler : spoilers) {
      spoilStream = spoiler;
      assertThat(broken()).singleElement().asString().startsWith("A stream");
    }
  }

  @Test
  void aGatewayMustServeAWindowAsLateIfItsCommitWas() {
    set(new Window(20_000, BURST_EVENTS, 0, 2001L, 0.01, 1, List.of(GOOD), Replayed.SAME));
    assertThat(broken()).singleElement().asString().startsWith("A stream");
  }

  @Test
  void aGatewayMayBeBehindForFiveSecondsAndNoLonger() {
    latest.add(new Served.Latest("node-0", 35_000 + GOOD.delayMs(), 20_000));
    assertThat(broken()).isEmpty();
    latest.add(new Served.Latest("node-0", 35_001 + GOOD.delayMs(), 20_000));
    assertThat(broken()).singleElement().asString().contains("behind");
  }

  @Test
  void totalsMayMissNoMoreOftenThanTheirConfidenceAllows() {
    totals = new Served.Sums(1, 100, 6, 0.95, List.of());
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
    strikes.add(kill(17_500, 25_000));
    assertThat(broken(Goal.NODE_FAULTS_ON_TIME)).isEmpty();
    strikes.set(0, kill(17_000, 25_000));
    assertThat(broken(Goal.NODE_FAULTS_ON_TIME)).singleElement().asString().contains("missing");
  }

  @Test
  void aResultThatReachesTheClientLateCountsAsLateThoughItIsNotMarked() {
    set(window(20_000, new Arrival("pacing", 0, 2001, false, List.of(), false)));
    strikes.add(kill(20_100, 25_000));
    assertThat(broken(Goal.NODE_FAULTS_ON_TIME)).singleElement().asString().contains("on time");
  }

  @Test
  void aStruckCloseMayNotMissInputNorBeMuchWiderThanItsNeighbours() {
    strikes.add(kill(19_500, 45_000));
    assertThat(broken(Goal.NODE_FAULTS_COST_NO_ANSWER)).isEmpty();
    set(new Window(20_000, BURST_EVENTS, 0, 300L, 0.016, 1, List.of(MISSING), Replayed.SAME));
    assertThat(broken(Goal.NODE_FAULTS_COST_NO_ANSWER)).hasSize(2);
  }

  @Test
  void anOpenBoundInAnyWindowCountsAgainstRescue() {
    strikes.add(kill(19_500, 25_000));
    set(window(50_000, new Arrival("pacing", 0, 1400, false, List.of("missing_input"), true)));
    assertThat(broken(Goal.ON_TIME_AND_FINITE)).singleElement().asString().contains("open");
  }

  @Test
  void aBrokersFaultMayCostOneWindowButNotTwo() {
    strikes.add(kill(19_000, 35_000));
    set(window(20_000, LATE));
    assertThat(broken(Goal.BROKER_FAULTS_COST_ONE_WINDOW)).isEmpty();
    set(window(30_000, MISSING));
    assertThat(broken(Goal.BROKER_FAULTS_COST_ONE_WINDOW)).hasSize(1);
  }

  @Test
  void aRunThatHadCpuToSpareDoesNotCount() {
    assertThat(broken(Goal.SHEDS_HALF)).isEmpty();
    windows.replaceAll(
        w ->
            new Window(
                w.endMs(), w.events(), w.events(), 300L, 0.01, 1, w.arrivals(), w.replayed()));
    assertThat(broken(Goal.SHEDS_HALF)).hasSize(1);
  }

  @Test
  void theShareShedComesWithTheCpuThatNodesReallyUsedInThoseWindows() {
    cpuUse.add(new Logbook.CpuUse(5000, 0.2));
    cpuUse.add(new Logbook.CpuUse(15_000, 0.4));
    cpuUse.add(new Logbook.CpuUse(65_000, 9));
    assertThat(findings(Goal.SHEDS_HALF))
        .extracting(Finding::figures)
        .contains("90% in 6 windows, where a node used 0.30 CPUs and was told 0.10");
  }

  @Test
  void aSoakFailsOnARebalanceAndOnAGrowingHeap() {
    for (int minute = 0; minute < 6; minute++) {
      vitals.add(new Logbook.Vitals("node-0", minute, 1, 50_000_000, 300_000_000));
    }
    assertThat(broken(Goal.STEADY)).isEmpty();
    vitals.set(5, new Logbook.Vitals("node-0", 5, 2, 70_000_000, 300_000_000));
    assertThat(broken(Goal.STEADY)).hasSize(2);
  }

  private static Window window(long endMs, Arrival... arrivals) {
    return new Window(
        endMs, BURST_EVENTS, BURST_EVENTS / 10, 300L, 0.01, 1, List.of(arrivals), Replayed.SAME);
  }

  private static Strike kill(long startMs, long backMs) {
    return new Strike(Fault.KILL, Target.READER, "node-0", startMs, startMs, backMs, true, "");
  }

  private void set(Window... changed) {
    for (Window window : changed) {
      windows.set((int) (window.endMs() / 10_000) - 1, window);
    }
  }

  private List<Served.Event> stream() {
    List<Served.Event> events = new ArrayList<>();
    for (Window window : windows) {
      events.add(new Served.Event(window.endMs(), window.arrivals().contains(LATE), true));
    }
    spoilStream.accept(events);
    return events;
  }

  private List<String> broken(Goal... goals) {
    return findings(goals).stream().filter(f -> !f.holds()).map(Finding::claim).toList();
  }

  private List<Finding> findings(Goal... goals) {
    var setup = new Logbook.Setup("test", 1, 0.005, 4, 0.1, false, List.of(), List.of(goals));
    var logbook =
        new Logbook(
            setup,
            0,
            strikes,
            windows,
            violations,
            List.of(),
            new AckTally(1, 0, 0),
            Report.Recounts.NONE,
            crashes,
            firstAnswers,
            new Served(stream(), 1, latest, totals),
            vitals,
            cpuUse,
            0);
    return new Verdict(List.of(logbook)).findings();
  }
}
