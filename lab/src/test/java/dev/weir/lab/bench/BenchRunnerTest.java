package dev.weir.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.lab.common.Quantiles;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.TypeConversionException;

class BenchRunnerTest {

  private static final List<String> NONE = List.of();

  @Test
  void goodCapacityIsEachRunsBestBudgetThatKeptEveryPromise() {
    var lie = List.of("an exact value is wrong");
    Quantiles capacity =
        MeasurementTables.goodCapacity(
            List.of(
                measured(1, 100, 1, 1, NONE),
                measured(1, 200, 0.99, 0.99, NONE),
                measured(1, 300, 0.98, 1, NONE),
                measured(1, 400, 1, 0.98, NONE),
                measured(1, 500, 1, 1, lie),
                measured(2, 600, 0.5, 0.5, NONE)));
    assertThat(capacity.sorted()).containsExactly(0.0, 200.0);
    assertThat(capacity.median()).as("the lower of two").isZero();
  }

  @Test
  void aShareOfExactIsRoundedDown() {
    assertThat(Contender.parse("weir:60%").inCpus(2.03).cpus()).isEqualTo(1.21);
    assertThatThrownBy(() -> Contender.parse("weir:lots"))
        .isInstanceOf(TypeConversionException.class);
  }

  @Test
  void contendersInAHeatNeverShareACore() {
    var all =
        Stream.of("flink:3", "weir:1.2", "weir:0.4", "exact:2").map(Contender::parse).toList();
    assertThat(BenchTrialScheduler.heats(all, 4))
        .containsExactly(List.of(all.get(0), all.get(2)), List.of(all.get(1), all.get(3)));
  }

  @Test
  void theBurstStartsInsideAWindowAndEndsOnAClose() {
    TrialSchedule schedule = TrialSchedule.startingAfter(3_000, 40_000, 25_000, 0);
    assertThat(schedule).isEqualTo(new TrialSchedule(3_000, 50_000, 65_000, 90_000, 0));
    assertThat(schedule.firstBurstWindowMs()).isEqualTo(60_000);
  }

  private static ContenderMeasurement measured(
      long seed, long eventsPerCpuSecond, double byGroup, double bySpend, List<String> violations) {
    return new ContenderMeasurement(
        "weir:1",
        EngineKind.WEIR,
        seed,
        1,
        true,
        1,
        1,
        eventsPerCpuSecond,
        1,
        0,
        byGroup,
        bySpend,
        1,
        0,
        List.of(),
        0,
        List.of(100L),
        0,
        violations,
        ReplayComparison.NOT_TRIED);
  }
}
