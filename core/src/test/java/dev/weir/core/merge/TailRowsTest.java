package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The last rows of a window of many small groups, which are all of its tail. */
class TailRowsTest {
  private static final int ROWS = 10_000;
  private static final int IMPRESSIONS = 1;
  private static final int CLICKS = 2;
  private static final int CTR = 3;

  private final AdJob job =
      new AdJob(
          new AdTraffic(AdTraffic.Keys.SPREAD, AdTraffic.Shape.STEADY, 50_000, 2, 400_000, 1),
          2,
          Job.Bounds.LEARNED);

  @Test
  void rowsWithTheSameCountsComeTogether() {
    List<List<Bound>> counts =
        lastRows(AdJob.Reading.ALL).stream().map(row -> row.subList(IMPRESSIONS, CTR)).toList();

    long runs =
        IntStream.range(1, ROWS).filter(n -> !counts.get(n).equals(counts.get(n - 1))).count();

    assertThat(runs + 1).isEqualTo(counts.stream().distinct().count());
  }

  /** A row costs half the bytes if it ends as the one before did. */
  @Test
  void soDoMostRowsIfEachRangeWasSkippedWithAnotherChance() {
    List<List<Bound>> counts =
        lastRows((reader, step) -> 0.3 + (step * 37 + reader * 11) % 100 / 200.0).stream()
            .map(row -> row.subList(IMPRESSIONS, CTR + 1))
            .toList();

    long runs =
        IntStream.range(1, ROWS).filter(n -> !counts.get(n).equals(counts.get(n - 1))).count();

    assertThat(runs).isLessThan(ROWS / 20);
  }

  @Test
  void anExtrapolatedRatioHasFewDigitsAndStillHoldsAllThatItsSumsAllow() {
    List<List<Bound>> rows = lastRows((reader, step) -> reader == 0 && step > 80 ? 0.5 : 1);

    for (List<Bound> row : rows) {
      Bound ctr = row.get(CTR);
      assertThat(ctr.low())
          .isLessThanOrEqualTo(row.get(CLICKS).low() / row.get(IMPRESSIONS).high());
      if (row.get(IMPRESSIONS).low() > 0) {
        assertThat(ctr.high())
            .isGreaterThanOrEqualTo(row.get(CLICKS).high() / row.get(IMPRESSIONS).low());
        assertThat(ctr.estimate()).isBetween(ctr.low(), ctr.high());
        assertThat(BigDecimal.valueOf(ctr.high()).precision()).isLessThanOrEqualTo(6);
      }
    }
    assertThat(rows).noneMatch(row -> row.get(CTR).isExact());
  }

  private List<List<Bound>> lastRows(AdJob.Reading reading) {
    List<Result.Row> rows = job.next(reading).result().answers().get(0).rows();
    return rows.subList(rows.size() - ROWS, rows.size()).stream()
        .map(Result.Row::measures)
        .toList();
  }
}
