package dev.weir.engine.compose;

import static dev.weir.engine.compose.ChangedJob.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.engine.compose.RandomlyChangedJob.Event;
import dev.weir.engine.compose.RandomlyChangedJob.Published;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a query is changed, its recounts count each late or wild event just once. */
class LateEventsAcrossChangesTest {

  private static final int SEQUENCES = Integer.getInteger("weir.sequences", 30);
  private static final String TUMBLE = "TUMBLE(TABLE t, DESCRIPTOR(%s), INTERVAL '30' SECOND)";

  @Test
  void aLongerLatenessCountsEachOnce() {
    assertThat(excess(query(10, 10), query(10, 30))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, 30, 10, 10", "10, 10, 5, 5", "5, 25, 10, 30"})
  void noneIsMissedOrRepeated(int pane, int lateness, int nextPane, int nextLateness) {
    assertThat(excess(query(pane, lateness), query(nextPane, nextLateness))).isZero();
  }

  @Test
  void aShorterLatenessCountsEachOnce() {
    assertThat(excess(query(10, 60), query(10, 10))).isZero();
  }

  @Test
  void aLongerPaneCountsEachOnce() {
    assertThat(excess(query(5, 5), query(10, 10))).isZero();
  }

  /** Whether one of these events is late depends on which version published its window. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        TUMBLE,
        "TUMBLE(TABLE t, DESCRIPTOR(%s), INTERVAL '10' SECOND)",
        "HOP(TABLE t, DESCRIPTOR(%s), INTERVAL '20' SECOND, INTERVAL '60' SECOND)",
        "CUMULATE(TABLE t, DESCRIPTOR(%s), INTERVAL '10' SECOND, INTERVAL '40' SECOND)"
      })
  void theLateAreThoseThatCameAfterTheirFirstWindowClosed(String windows) {
    for (int seed = 0; seed < SEQUENCES; seed++) {
      var random = new SplittableRandom(seed);
      RandomlyChangedJob job = changedAtRandom(windows, random);
      List<Published> recounts = job.publish(true);

      assertThat(sum(recounts, ComposedWindow::eventsLate))
          .as("Seed %d: %s", seed, job.queries)
          .isPositive()
          .isEqualTo(job.log.stream().filter(event -> missedItsWindow(event, recounts)).count());
    }
  }

  @Test
  void aBillLeavesOutAsManyAsTheRecountsDo() {
    int given = 0;
    for (int seed = 0; seed < SEQUENCES; seed++) {
      RandomlyChangedJob job = changedAtRandom(TUMBLE, new SplittableRandom(seed));
      var bill = job.bill(START_MS + 60_000, job.endMs - 90_000);
      if (bill.isPresent()) {
        given++;
        assertThat(job.lateEventsOf(bill.get()))
            .as("Seed %d: %s", seed, job.queries)
            .isEqualTo(sum(job.publish(true), ComposedWindow::eventsLate));
      }
    }
    assertThat(given).isPositive();
  }

  @Test
  void eventsThatAShorterEarlinessMakesWildAreCounted() {
    var before = new RandomQuery(TUMBLE, "made", "SUM(cost) AS spend", 0, 10, 30, 30);
    var job = new RandomlyChangedJob(new SplittableRandom(1), false, before, any -> query(10, 30));
    move(job, () -> 25_000L);
    List<Published> recounts = job.publish(true);
    long lastOldEndMs =
        recounts.stream()
            .filter(w -> w.version() == 1)
            .mapToLong(Published::endMs)
            .max()
            .orElseThrow();

    assertThat(job.log)
        .filteredOn(e -> e.madeMs() > e.arrivedMs() && e.arrivedMs() >= lastOldEndMs - 10_000)
        .hasSize((int) sum(recounts, ComposedWindow::eventsWild));
  }

  private static RandomlyChangedJob changedAtRandom(String windows, SplittableRandom random) {
    Supplier<RandomQuery> any =
        () ->
            new RandomQuery(
                windows,
                "made",
                "SUM(cost) AS spend",
                0,
                5 * random.nextInt(1, 3),
                5 * random.nextInt(13),
                10 * random.nextInt(3));
    var job = new RandomlyChangedJob(random, random.nextBoolean(), any.get(), last -> any.get());
    move(job, () -> -random.nextLong(100_000));
    return job;
  }

  /** Sets events' times off from their arrivals, except near the ends of the log. */
  private static void move(RandomlyChangedJob job, Supplier<Long> byMs) {
    job.log.replaceAll(
        e -> {
          long madeMs = e.arrivedMs() + byMs.get();
          boolean isInside = madeMs >= START_MS + 90_000 && e.arrivedMs() < job.endMs - 120_000;
          return new Event(e.arrivedMs(), isInside ? madeMs : e.arrivedMs(), e.cost());
        });
  }

  private static boolean missedItsWindow(Event event, List<Published> windows) {
    return windows.stream()
        .filter(window -> window.composed().orElseThrow().composition().eventTime().isPresent())
        .filter(window -> window.endMs() > event.madeMs())
        .findFirst()
        .filter(window -> window.startMs() <= event.madeMs())
        .filter(window -> event.arrivedMs() >= window.composed().orElseThrow().closeMs())
        .isPresent();
  }

  private static long sum(List<Published> windows, ToLongFunction<ComposedWindow> count) {
    return windows.stream().map(each -> each.composed().orElseThrow()).mapToLong(count).sum();
  }

  private static RandomQuery query(int paneSeconds, int latenessSeconds) {
    return new RandomQuery(
        TUMBLE, "made", "SUM(cost) AS spend", 0, paneSeconds, latenessSeconds, 10);
  }

  /** By how many the recounts' late events exceed the log's, if all are ten minutes old. */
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
