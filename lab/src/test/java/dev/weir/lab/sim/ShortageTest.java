package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers of a long tail have about as much load as CPU, and closes are slow. Time is virtual. */
class ShortageTest {
  private static final int LATEST_MS_COLUMN = 8;

  @Test
  @ExpectedToFail(
      value = "Known issue: SKIP-1, readers with only just enough CPU read on until it is late",
      withExceptions = AssertionError.class)
  void theyEndAWindowInTimeForItsClose() {
    StudyRun run =
        StudyRun.of("shortage --loads 0.97 --runs 1 --far --readers 2 --windows 2 --row-us 40");
    String[] row = run.linesThatBegin("| 0.97").get(0).split("\\|", -1);

    assertThat(Long.parseLong(row[LATEST_MS_COLUMN].strip())).as("%s", run).isLessThan(2000);
  }
}
