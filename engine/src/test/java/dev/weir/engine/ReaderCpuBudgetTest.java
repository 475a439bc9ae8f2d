package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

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
}
