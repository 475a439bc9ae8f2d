package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.Controller.Cpu;
import dev.weir.core.control.Controller.Late;
import dev.weir.core.control.Controller.Live;
import dev.weir.core.control.Controller.Load;
import dev.weir.core.sample.Budget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two readers, to which an exact event costs 740 ns and a scanned one 290. */
class PoolTest {

  private static final long CLOSE_MS = 20_000;

  private Pool.Allowance allowance = new Pool.Allowance(1.3, true);
  private final Pool pool = new Pool(new LoadShedder(Plant.SCHEDULE, false), () -> allowance);
  private final Controller hot = pool.join();
  private final Controller light = pool.join();

  @Test
  void aLightReaderGivesUpDecodesWhenTheNodeIsShort() {
    report(light, 19_000, 0.2, 300_000, 0);
    assertThat(light.ruling().budget()).isEqualTo(Budget.EXACT);

    reportForAWhile(hot, 19_400, 1, 2_500_000, 0);
    assertThat(light.ruling().budget()).isEqualTo(Budget.ON_TARGET);
  }

  @Test
  void aHotReaderKeepsItsBlocksWhileItsCoreAndTheNodeCanMakeTheDeadline() {
    report(light, 19_900, 0.3, 1_000_000, 0);
    reportForAWhile(hot, 19_900, 1, 3_200_000, 2_000_000);

    assertThat(hot.ruling().budget().blockKeep()).isEqualTo(1);
  }

  @Test
  void aWindowThatIsAllButReadKeepsItsBlocksHoweverLate() {
    report(light, CLOSE_MS + 1100, 0.3, 1_000_000, 1_100_000);
    report(hot, CLOSE_MS + 700, 1, 3_400_000, 2_540_000);
    report(hot, CLOSE_MS + 1100, 1, 3_400_000, 3_900_000);

    assertThat(hot.ruling().budget().blockKeep()).isEqualTo(1);
  }

  @Test
  void cpuThatTheSlowestReaderCannotUseIsNoHelp() {
    allowance = new Pool.Allowance(8, true);
    report(light, 19_900, 0.1, 100_000, 0);
    reportForAWhile(hot, 19_900, 1, 6_000_000, 6_000_000);

    assertThat(hot.ruling().budget().blockKeep()).isLessThan(1);
  }

  @Test
  void cpuThatAReaderLostToBackgroundWorkIsNoReasonToShed() {
    for (double backgroundCores : new double[] {0.5, 0}) {
      var withBackground = new Pool.Allowance(1, true, backgroundCores);
      Controller reader =
          new Pool(new LoadShedder(Plant.SCHEDULE, false), () -> withBackground).join();
      double rate = 0.7e9 / reader.ruling().exactNs();
      var live = new Live(rate, 0, CLOSE_MS, rate * 5, List.of(rate));
      for (long nowMs = 15_000; nowMs < 16_000; nowMs += 100) {
        var halfACore = new Cpu(0.5, 0.5, 0);
        reader.tick(new Load(nowMs, halfACore, live, Late.NONE, false), new Usage());
      }

      assertThat(reader.ruling().budget().decodesAll()).isEqualTo(backgroundCores > 0);
    }
  }

  @Test
  void readersFarOverALimitThatNothingEnforcesRestUntilTheDebtIsPaid() {
    allowance = new Pool.Allowance(0.1, false);
    report(hot, 1_000, 1, 0, 0);
    assertThat(light.ruling().mayRead()).as("while warming up").isTrue();
    report(hot, 3_000, 1, 0, 0);
    assertThat(light.ruling().mayRead()).isFalse();

    for (long nowMs = 4_000; nowMs <= 8_000; nowMs += 1_000) {
      report(hot, nowMs, 0, 0, 0);
    }
    assertThat(light.ruling().mayRead()).isTrue();
  }

  @Test
  void readersWhoseWaitingAloneIsOverTheLimitStillGetTurnsToRead() {
    allowance = new Pool.Allowance(0.01, false);
    report(hot, 3_000, 1, 0, 0); // Warming up is free.
    List<Boolean> mayRead = new ArrayList<>();
    for (long nowMs = 4_000; nowMs <= 18_000; nowMs += 1_000) {
      report(hot, nowMs, 0.02, 0, 0);
      mayRead.add(hot.ruling().mayRead());
    }

    assertThat(mayRead).containsSubsequence(false, true);
  }

  @Test
  void whatAQuotaLetThemUseIsNoDebt() {
    allowance = new Pool.Allowance(0.1, true);
    report(hot, 3_000, 1, 0, 0);

    assertThat(hot.ruling().mayRead()).isTrue();
  }

  /** For long enough that a shortage is believed. */
  private void reportForAWhile(
      Controller reader, long untilMs, double used, double rate, long backlog) {
    for (long nowMs = untilMs - 400; nowMs <= untilMs; nowMs += 100) {
      report(reader, nowMs, used, rate, backlog);
    }
  }

  private void report(Controller reader, long nowMs, double used, double rate, long backlog) {
    Live live =
        new Live(rate, backlog, CLOSE_MS, backlog + rate * (CLOSE_MS - nowMs) / 1e3, List.of(rate));
    reader.tick(new Load(nowMs, new Cpu(1, used, 0), live, Late.NONE, false), new Usage());
  }
}
