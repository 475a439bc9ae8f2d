package dev.weir.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.SetupException;
import dev.weir.query.JobFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportStepTest {

  @ParameterizedTest
  @CsvSource({"60m, 1h", "24h, 1d", "90s, 90s", "900s, 15m"})
  void oneLengthHasOneName(String given, String name) {
    assertThat(ExportStep.parse(given)).hasToString(name);
  }

  @ParameterizedTest
  @CsvSource({
    "'', Write it like",
    "0s, Write it like",
    "-1h, Write it like",
    "1.5h, Write it like",
    "3600, Write it like",
    "99999999999999999999d, Write it like",
    "7m, does not divide a day",
    "2d, does not divide a day",
    "15s, 'windows of pacing, which last 10s'",
    "5s, 'windows of pacing, which last 10s'"
  })
  void aBadStepIsExplained(String given, String advice) {
    assertThatThrownBy(() -> requireFit(JobFile.defaultText(), given))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("--step " + given, advice);
  }

  @Test
  void aQueryWithNoTotalsIsRefused() {
    String hopping = JobFile.defaultText().replace("TUMBLE(", "HOP(INTERVAL '5' SECOND, ");

    assertThatThrownBy(() -> requireFit(hopping, "1h"))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining("windows overlap");
  }

  private static void requireFit(String job, String step) {
    StepExporter.requireFit(JobFile.parse(job), "pacing", ExportStep.parse(step));
  }
}
