package dev.weir.engine.compose;

import static dev.weir.engine.compose.ChangedJob.START_MS;
import static dev.weir.engine.compose.ChangedJob.job;
import static dev.weir.engine.compose.ChangedJob.tumble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.compose.ChangeBoundary;
import dev.weir.core.job.Job;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowSpec;
import dev.weir.query.JobFile;
import org.junit.jupiter.api.Test;

class ChangeBoundaryTest {

  private static final String SPEND = "SUM(cost) AS spend";
  private static final String MINUTE = tumble(SPEND, "log_time", 60);
  private static final String DAY = tumble(SPEND, "log_time", 86_400);

  /** In seconds, for a change that could take effect 12 s into the day. */
  private static long boundary(String sql, String nextSql) {
    return (new ChangeBoundary(new ChangedJob(job(sql)), job(nextSql)).firstMs(START_MS + 12_000)
            - START_MS)
        / 1000;
  }

  @Test
  void aChangeOfLengthWaitsUntilWindowsOfBothLengthsBegin() {
    assertThat(boundary(MINUTE, tumble(SPEND, "log_time", 5))).isEqualTo(60);
    assertThat(boundary(tumble(SPEND, "log_time", 5), MINUTE)).isEqualTo(60);
    assertThat(boundary(MINUTE, tumble(SPEND, "log_time", 45))).isEqualTo(180);
  }

  @Test
  void aQueryThatIsRemovedOrGetsAnotherSumFinishesItsWindow() {
    assertThat(boundary(MINUTE, "")).isEqualTo(60);
    assertThat(boundary(MINUTE, tumble(SPEND + ", MAX(cost) AS m", "log_time", 60))).isEqualTo(60);
  }

  @Test
  void aChangeThatKeepsEveryOpenWindowDoesNotWait() {
    assertThat(boundary(DAY, tumble("SUM(cost) / 100.0 AS x", "log_time", 86_400))).isEqualTo(15);
    assertThat(boundary("", DAY)).isEqualTo(15);
  }

  @Test
  void inEventTimeTheLastOldWindowClosesFirst() {
    assertThat(boundary(tumble(SPEND, "made", 60), tumble(SPEND, "made", 5))).isEqualTo(65);
  }

  @Test
  void aQueryWhoseLatenessWasJustRaisedIsNotReplacedUntilItHasCaughtUp() {
    String sql = tumble(SPEND, "made", 10);
    Job patient = JobFile.parse(ChangedJob.file(sql, "lateness: 60s", 5));
    var boundary =
        new ChangeBoundary(
            new ChangedJob(job(sql)).then(105, patient), job(tumble(SPEND, "made", 5)));

    assertThat(boundary.firstMs(START_MS + 110_000)).isEqualTo(START_MS + 160_000);
  }

  @Test
  void windowsThatNeverMeetChangeWhereTheOldOneEnds() {
    String shifted =
        "SELECT g, SUM(cost) AS spend FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(log_time), INTERVAL '60'"
            + " SECOND, INTERVAL '20' SECOND)) GROUP BY window_start, window_end, g";

    assertThat(boundary(MINUTE, shifted)).isEqualTo(60);
  }

  @Test
  void aChangeOfOffsetThatWouldOverlapTumblingWindowsIsRefused() {
    Job next = job(MINUTE.replace("SECOND", "SECOND, INTERVAL '20' SECOND"));
    var boundary = new ChangeBoundary(new ChangedJob(job(MINUTE)), next);

    assertThatThrownBy(() -> boundary.firstWithoutOverlapMs(START_MS + 1))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("[q]", "--overlap-windows");
  }

  @Test
  void longerWindowsAndLatenessWouldOverlapInOneStepAndDoNotInTwo() {
    Job old = aloneInEventTime(10, 10);
    Job longer = aloneInEventTime(60, 10);
    Job both = aloneInEventTime(60, 60);
    var atOnce = new ChangeBoundary(new ChangedJob(old), both);

    assertThatThrownBy(() -> atOnce.firstWithoutOverlapMs(START_MS + 1))
        .hasMessageContaining("change it in a second step");
    assertThat(
            new ChangeBoundary(new ChangedJob(old), longer)
                .firstWithoutOverlapMs(START_MS + 20_000))
        .isEqualTo(START_MS + 70_000);
    assertThat(
            new ChangeBoundary(new ChangedJob(old).then(70, longer), both)
                .firstWithoutOverlapMs(START_MS + 80_000))
        .isEqualTo(START_MS + 120_000);
  }

  /** With no other query to keep its panes short. */
  private static Job aloneInEventTime(int seconds, int latenessSeconds) {
    String limits = "lateness: %ds".formatted(latenessSeconds);
    return JobFile.parse(
        ChangedJob.file(tumble(SPEND, "made", seconds), limits, 5).replaceAll("live:.*", ""));
  }

  @Test
  void aChangeOfOffsetIsMadeIfTheWindowsMeet() {
    Job next = job(tumble(SPEND, "log_time", 45).replace("SECOND", "SECOND, INTERVAL '15' SECOND"));
    var boundary = new ChangeBoundary(new ChangedJob(job(MINUTE)), next);

    long boundaryMs = boundary.firstWithoutOverlapMs(START_MS + 1);

    WindowSpec windows = ResultSchedule.of(next, next.query("q")).windows();
    assertThat(windows.isStart(boundaryMs)).isTrue();
    assertThat(boundaryMs % 60_000).isZero();
  }

  @Test
  void aChangeThatWouldHaveToWaitForHoursIsRefusedWithItsTime() {
    assertThatThrownBy(() -> boundary(DAY, MINUTE))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("[q]", "2024-10-05T00:00:00Z");
  }
}
