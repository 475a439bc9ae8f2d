package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.commons.math3.stat.StatUtils;

/**
 * How good some of a window's pacing answers are. An arm is a row's widest, over its estimate.
 *
 * @param decodedShare of all the window's events
 * @param good the share of groups with every arm within the target
 * @param goodBySpend the same, with each group weighted by its true spend
 * @param unflaggedWide rows that are wider than the target and not flagged; there must be none
 */
record AccuracyScore(
    double decodedShare,
    int groups,
    double good,
    double goodBySpend,
    double medianArm,
    double widestArm,
    int unflaggedWide) {

  static AccuracyScore of(Result result, WindowPopulation window) {
    return of(result, window, group -> true);
  }

  static AccuracyScore of(Result result, WindowPopulation window, Predicate<List<String>> among) {
    Result.Answer answer = result.answers().get(0);
    Query query = answer.query();
    Map<List<String>, ExactGroupTotals> truth = window.truth().groups(query);
    List<Result.Row> rows = answer.rows().stream().filter(row -> among.test(row.group())).toList();
    double[] arms = rows.stream().mapToDouble(AccuracyScore::arm).toArray();
    int good = 0;
    int unflaggedWide = 0;
    double spend = 0;
    double goodSpend = 0;
    for (Result.Row row : rows) {
      double own = truth.get(row.group()).value(query, 0);
      spend += own;
      if (arm(row) <= query.target()) {
        good++;
        goodSpend += own;
      } else if (!row.reasons().contains(Result.Reason.ACCURACY)) {
        unflaggedWide++;
      }
    }
    int groups = (int) truth.keySet().stream().filter(among).count();
    return new AccuracyScore(
        (double) result.eventsDecoded() / result.events(),
        groups,
        (double) good / groups,
        goodSpend / spend,
        StatUtils.percentile(arms, 50),
        StatUtils.max(arms),
        unflaggedWide);
  }

  private static double arm(Result.Row row) {
    return row.measures().stream().mapToDouble(AccuracyScore::arm).max().orElseThrow();
  }

  private static double arm(Bound bound) {
    double widest = Math.max(bound.estimate() - bound.low(), bound.high() - bound.estimate());
    return bound.isExact() ? 0 : widest / bound.estimate();
  }
}
