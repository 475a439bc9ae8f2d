package dev.weir.engine.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.engine.compose.RandomlyChangedJob.Event;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every event is ten minutes old, so it is late under each version, and should count once. */
class LateEventsAcrossChangesTest {

  private static final String TUMBLE = "TUMBLE(TABLE t, DESCRIPTOR(%s), INTERVAL '30' SECOND)";

  @Test
  void aLongerLatenessCountsEachOnce() {
    assertThat(excess(query(10, 10), query(10, 30))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 30, 10, 10", "5, 5, 10, 10", "10, 10, 5, 5", "5, 25, 10, 30"})
  void noneIsMissed(int pane, int lateness, int nextPane, int nextLateness) {
    assertThat(excess(query(pane, lateness), query(nextPane, nextLateness))).isNotNegative();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: CHANGE-4, late events are counted again after a shorter lateness",
      withExceptions = AssertionError.class)
  void aShorterLatenessCountsEachOnce() {
    assertThat(excess(query(10, 60), query(10, 10))).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: CHANGE-4, a pane that spans the last close counts late events again",
      withExceptions = AssertionError.class)
  void aLongerPaneCountsEachOnce() {
    assertThat(excess(query(5, 5), query(10, 10))).isZero();
  }

  private static RandomQuery query(int paneSeconds, int latenessSeconds) {
    return new RandomQuery(
        TUMBLE, "made", "SUM(cost) AS spend", 0, paneSeconds, latenessSeconds, 10);
  }

  /** By how many the recounts' late events exceed the log's. */
  private static long excess(RandomQuery before, RandomQuery after) {
    var job = new RandomlyChangedJob(new SplittableRandom(1), false, before, any -> after);
    job.log.replaceAll(e -> new Event(e.arrivedMs(), e.arrivedMs() - 600_000, e.cost()));
    List<ComposedWindow> windows =
        job.publish(true).stream().map(each -> each.composed().orElseThrow()).toList();
    long fromMs = windows.get(0).closeMs();
    long untilMs = windows.get(windows.size() - 1).closeMs();
    return windows.stream().skip(1).mapToLong(ComposedWindow::eventsLate).sum()
        - job.log.stream().filter(e -> fromMs <= e.arrivedMs() && e.arrivedMs() < untilMs).count();
  }
}
