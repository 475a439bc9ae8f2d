package dev.weir.lab.faults.slowness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.slowness.DisturbanceEpisode.Kind;
import dev.weir.lab.firehose.KeyPartitioning;
import dev.weir.lab.firehose.WindowReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlownessVerdictTest {

  private static final double RATE = 1000;
  private static final double USUAL = 0.03;
  private static final Look SOUND = new Look(500, 0, USUAL);
  private static final Look LATE = new Look(2500, 0, USUAL);
  private static final Look MISSING = new Look(500, 0.01, 1000 * USUAL);
  private static final Look OPEN =
      new Look(500, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** How a window came out. Window {@code n} ends at {@code 10 n} seconds. */
  private record Look(long delayMs, double missing, double bound) {}

  @Test
  void twoLateDisturbancesInTwoHundredPassAndThreeDoNot() {
    assertThat(failures(pauses(200, 2, LATE))).isEmpty();
    assertThat(failures(pauses(200, 3, LATE))).singleElement().asString().contains("197 of 200");
  }

  @Test
  void quietWindowsDoNotDiluteTheShareWithMissingInput() {
    assertThat(failures(pauses(200, 10, MISSING))).isEmpty();
    assertThat(failures(pauses(200, 11, MISSING)))
        .singleElement()
        .asString()
        .contains("189 of 200");
  }

  @Test
  void boundsAreComparedWithThoseOfTheWindowsAround() {
    assertThat(failures(pauses(200, 200, new Look(500, 0, 1.4 * USUAL)))).isEmpty();
    assertThat(failures(pauses(200, 21, new Look(500, 0, 1.6 * USUAL))))
        .singleElement()
        .asString()
        .contains("1.5 times");
  }

  @Test
  void oneOpenOrVeryWideWindowFails() {
    assertThat(failures(pauses(200, 1, OPEN))).anyMatch(line -> line.contains("no open bound"));
    assertThat(failures(pauses(200, 1, new Look(500, 0, 0.31)))).hasSize(1);
  }

  @Test
  void runsArePooledUntilThereAreEnoughDisturbances() {
    assertThat(failures(pauses(100, 0, SOUND))).singleElement().asString().contains("200 needed");
    assertThat(failures(pauses(100, 0, SOUND), pauses(100, 0, SOUND))).isEmpty();
  }

  @Test
  void aSlowBrokerMayCostOnlyItsFirstWindow() {
    List<DisturbanceEpisode> slow = List.of(episode(Kind.SLOW_BROKER, 23_000, 83_000, 4));
    assertThat(failures(run(slow, 0, 10, n -> n == 3 ? LATE : SOUND))).isEmpty();
    assertThat(failures(run(slow, 0, 10, n -> n == 4 ? MISSING : SOUND))).hasSize(1);
  }

  @Test
  void aRollingRestartMayCostNothingAndDeathsOnlyFiniteBounds() {
    List<DisturbanceEpisode> roll = List.of(episode(Kind.ROLLING_RESTART, 23_000, 53_000, 4));
    List<DisturbanceEpisode> deaths = List.of(episode(Kind.TENTH_KILLED, 29_000, 35_000, 4));
    assertThat(failures(run(roll, 0, 10, n -> n == 3 ? MISSING : SOUND))).hasSize(1);
    assertThat(failures(run(deaths, 0, 10, n -> n == 3 ? MISSING : SOUND))).isEmpty();
    assertThat(failures(run(deaths, 0, 10, n -> n == 3 ? OPEN : SOUND))).hasSize(1);
  }

  @Test
  void theLadderMustSpanItsRangeAndNeverWidenWithMoreCpu() {
    assertThat(ShrinkingClusterExperiment.rungs(4, 16)).containsExactly(8, 6, 4, 3, 2, 1);
    IntFunction<Look> widening = n -> new Look(500, 0, 0.001 * n);
    assertThat(failures(ladder(4, 8, widening))).isEmpty();
    assertThat(failures(ladder(4, 8, n -> new Look(500, 0, n < 6 ? 0.02 : 0.01)))).hasSize(1);
    assertThat(failures(ladder(4, 4, widening))).singleElement().asString().contains("to 1.00");
    assertThat(failures(ladder(4, 4, widening), ladder(2, 4, widening))).isEmpty();
  }

  /** A pause near every third close, of which the first few leave their window looking so. */
  private static SlownessRunObservations pauses(int count, int harmful, Look harmed) {
    List<DisturbanceEpisode> pauses =
        IntStream.rangeClosed(1, count)
            .mapToObj(i -> episode(Kind.PAUSE, 30_000L * i - 2000, 30_000L * i - 1000, 4))
            .toList();
    return run(pauses, 0, 3 * count + 2, n -> n % 3 == 0 && n <= 3 * harmful ? harmed : SOUND);
  }

  private static SlownessRunObservations ladder(
      double exactCores, int mostReaders, IntFunction<Look> looks) {
    List<DisturbanceEpisode> rungs = new ArrayList<>();
    for (int readers : ShrinkingClusterExperiment.rungs(exactCores, mostReaders)) {
      long startMs = 10_000 + 50_000L * rungs.size();
      rungs.add(episode(Kind.RUNG, startMs, startMs + 42_000, readers));
    }
    return run(rungs, exactCores, 5 * rungs.size() + 1, looks);
  }

  private static DisturbanceEpisode episode(Kind kind, long startMs, long endMs, int readers) {
    return new DisturbanceEpisode(kind, startMs, endMs, true, "made up", readers);
  }

  private static SlownessRunObservations run(
      List<DisturbanceEpisode> episodes, double exactCores, int windows, IntFunction<Look> looks) {
    CpuCoreTicks.Use use = new CpuCoreTicks.Use(0.5, 0);
    List<WindowReport> reports =
        IntStream.rangeClosed(1, windows).mapToObj(n -> report(n, looks.apply(n))).toList();
    SlownessRunObservations run =
        new SlownessRunObservations(
            1, KeyPartitioning.SPREAD, RATE, exactCores, use, use, episodes, reports, List.of());
    return JsonRecords.read(JsonRecords.write(run), SlownessRunObservations.class);
  }

  private static WindowReport report(int number, Look look) {
    double bound = look.bound();
    return new WindowReport(
        "weir",
        10_000L * number,
        (long) (10 * RATE),
        0,
        false,
        true,
        new WindowReport.Timing(look.delayMs(), look.delayMs(), false),
        look.missing(),
        0.5,
        Double.isInfinite(bound),
        new WindowReport.Accuracy(bound, bound, bound, bound, 0, 0, 0, 0, 0, 100, 100, 0),
        List.of());
  }

  private static List<String> failures(SlownessRunObservations... runs) {
    SlownessVerdict verdict = new SlownessVerdict(List.of(runs), 200);
    List<String> failures = verdict.lines().stream().filter(l -> l.startsWith("FAIL")).toList();
    assertThat(verdict.passed()).isEqualTo(failures.isEmpty());
    return failures;
  }
}
