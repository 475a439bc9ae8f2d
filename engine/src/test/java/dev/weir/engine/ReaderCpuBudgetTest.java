package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderCpuBudgetTest {

  @ParameterizedTest
  @CsvSource({
    "Infinity, 0.3, true",
    "Infinity, 1, true",
    "Infinity, 1.15, true",
    "1.3, 1.3, true",
    "1.3, 8, false", // Only reader threads are held to a limit that the kernel does not enforce.
    "Infinity, 2, false"
  })
  void readersWouldStarveAMergerOnOneCoreOrUnderAQuotaOfLittleMore(
      double asked, double granted, boolean starves) {
    assertThat(new ReaderCpuBudget(asked, () -> granted).readersWouldStarveMerger())
        .isEqualTo(starves);
  }

  @ParameterizedTest
  @CsvSource({
    "0.2, 8, 1, 0.2",
    "Infinity, 0.3, 1, 0.3",
    "Infinity, 1.5, 2, 0.75",
    "Infinity, 4, 4, 1"
  })
  void aReaderThatIsHeldBackIsBusyByTheClockOnLessThanACore(
      double asked, double granted, int threads, double cores) {
    assertThat(new ReaderCpuBudget(asked, () -> granted).coresOfBusyReader(threads))
        .isEqualTo(cores);
  }

  @Test
  void readersLoseWhatRecountsTakeFromThemButNeverOverAQuarter() {
    var budget = new ReaderCpuBudget(0.2, () -> 8);
    budget.spentInBackground(Long.MAX_VALUE / 2, false);
    budget.measure();

    assertThat(budget.reservedCores()).isEqualTo(0.05);
    assertThat(budget.forReaderThreads()).isCloseTo(0.15, within(1e-9));
  }
}
