package dev.weir.gateway.store;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.store.SampledHour.WINDOWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Query;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.totals.BreakdownTotals;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.UnusedEvents;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How often totals hold the truth. For the journal's table, run it with -Dhours=10. */
class CoverageTest {

  private static final int HOURS = Integer.getInteger("hours", 1);

  private final Map<String, Score> scores = new LinkedHashMap<>();

  private static final class Score {
    final List<Double> widths = new ArrayList<>();
    int covered;

    double coverage() {
      return (double) covered / widths.size();
    }

    double medianWidth() {
      return widths.stream().sorted().toList().get(widths.size() / 2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void totalsHoldTheTruthOverGroupsAndOver360Windows(SampledHour.Trouble trouble)
      throws IOException {
    for (int seed = 0; seed < HOURS; seed++) {
      SampledHour hour = new SampledHour(trouble, seed);
      total(hour, "a group for an hour", 0, WINDOWS, 0, 1);
      total(hour, "a campaign for an hour", 0, WINDOWS, 0);
      total(hour, "a region for an hour", 0, WINDOWS, 1);
      for (int nth = 0; nth < WINDOWS; nth++) {
        total(hour, "a campaign for a window", nth, nth + 1, 0);
        total(hour, "everything for a window", nth, nth + 1);
      }
      breakDown(hour, "publisher for an hour", 0, WINDOWS);
      for (int nth = 0; nth < WINDOWS; nth += 6) {
        breakDown(hour, "publisher for a minute", nth, nth + 6);
      }
    }

    scores.forEach(
        (name, score) ->
            System.out.printf(
                "%-15s %-29s %6d totals, %5.1f%% covered, median width %.2f%%%n",
                trouble,
                name,
                score.widths.size(),
                100 * score.coverage(),
                100 * score.medianWidth()));
    assertThat(scores)
        .allSatisfy(
            (name, score) -> assertThat(score.coverage()).as(name).isGreaterThanOrEqualTo(0.95));
    if (trouble == SampledHour.Trouble.NONE) {
      assertThat(scores.get("a campaign for an hour").medianWidth())
          .isLessThan(scores.get("a campaign for a window").medianWidth() / 3);
      assertThat(scores.get("top publisher for an hour").medianWidth()).isLessThan(0.5);
    }
  }

  private void total(SampledHour hour, String name, int from, int to, int... by) {
    Query wholes = hour.job.queries().get(0);
    RangeContributions span =
        hour.store.totals().span(wholes, START + from * WINDOW, START + to * WINDOW);
    score(name, span.totals(GroupFilter.ALL, by), hour.truth.subList(from, to), by);
  }

  private void breakDown(SampledHour hour, String name, int from, int to) {
    Query wholes = hour.job.queries().get(0);
    Query parts = hour.job.queries().get(1);
    List<BreakdownTotals.Pair> windows =
        BreakdownTotals.Pair.match(
            hour.store.windows(wholes, START + from * WINDOW, START + to * WINDOW),
            hour.store.windows(parts, START + from * WINDOW, START + to * WINDOW));
    BreakdownTotals breakdown = BreakdownTotals.of(hour.job, wholes, parts).orElseThrow();
    // The first has half of each group. The last has 1/128, and mostly no row.
    Map<Boolean, List<GroupTotal>> byWhetherFirst =
        breakdown.totals(windows, 0, UnusedEvents.NONE, GroupFilter.ALL, 0, 2).stream()
            .collect(Collectors.partitioningBy(total -> "p0".equals(total.group().value(1))));
    score("top " + name, byWhetherFirst.get(true), hour.truth.subList(from, to), 0, 2);
    score("other " + name, byWhetherFirst.get(false), hour.truth.subList(from, to), 0, 2);
  }

  private void score(
      String name, List<GroupTotal> totals, List<Map<GroupKeyValues, Long>> windows, int... by) {
    Map<GroupKeyValues, Long> truth = new HashMap<>();
    for (Map<GroupKeyValues, Long> window : windows) {
      window.forEach((group, spend) -> truth.merge(group.project(by), spend, Long::sum));
    }
    Score score = scores.computeIfAbsent(name, n -> new Score());
    for (GroupTotal total : totals) {
      ServedBound bound = total.bounds().get(0);
      double actual = (double) truth.getOrDefault(total.group(), 0L);
      score.covered += bound.low() <= actual && actual <= bound.high() ? 1 : 0;
      score.widths.add((bound.high() - bound.low()) / actual);
    }
  }
}
