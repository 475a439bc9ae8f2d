package dev.weir.tools.verify.audit;

import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.tools.verify.audit.ResultRecord.Row;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The contract's statements about one answer's bounds, checked against the exact answers. */
final class ValueChecks {

  /** A ratio may be written with as few as six digits. */
  private static final double FRACTION_TOLERANCE = 5e-6;

  private final PublishedWindow answer;
  private final Query query;
  private final BreachTally findings;
  private final BoundCoverage coverage;
  private final Set<List<String>> listed = new HashSet<>();

  ValueChecks(PublishedWindow answer, BreachTally findings, BoundCoverage coverage) {
    this.answer = answer;
    this.query = answer.query();
    this.findings = findings;
    this.coverage = coverage;
  }

  /** Whether no arm of a row is wider than its query's target. */
  static boolean meetsTarget(Row row) {
    Query query = row.heading().query();
    return IntStream.range(0, row.measures().size())
        .allMatch(i -> meetsTarget(row.measures().get(i), query, query.measures().get(i)));
  }

  private static boolean meetsTarget(Bound bound, Query query, Measure measure) {
    double arm = Math.max(bound.estimate() - bound.low(), bound.high() - bound.estimate());
    return meetsTarget(bound, query) || arm <= measure.absoluteTarget() * (1 + FRACTION_TOLERANCE);
  }

  static boolean meetsTarget(Bound bound, Query query) {
    return bound.arm() <= query.target() * (1 + FRACTION_TOLERANCE);
  }

  void check(Map<List<String>, ExactGroupTotals> truth) {
    ExactGroupTotals zero = ExactGroupTotals.zero(query);
    for (PublishedWindow.Shard shard : answer.shards()) {
      for (Row row : shard.rows) {
        if (listed.add(row.group())) {
          checkRow(row, truth.getOrDefault(row.group(), zero));
        } else {
          findings.add(ContractBreach.REPEATED_GROUP, answer.at(row.group().toString()));
        }
      }
    }
    if (answer.isComplete()) {
      checkUnlisted(truth);
    }
  }

  private void checkRow(Row row, ExactGroupTotals totals) {
    if (!meetsTarget(row) && !row.heading().reasons().contains(DegradedReasons.ACCURACY)) {
      findings.add(
          ContractBreach.UNFLAGGED_WIDTH, answer.at(row.group() + " has " + row.measures()));
    }
    if (row.basis() == Basis.EXACT && !row.measures().stream().allMatch(Bound::isExact)) {
      findings.add(ContractBreach.BASIS, answer.at(row.group() + " has " + row.measures()));
    }
    for (int i = 0; i < query.measures().size(); i++) {
      Bound bound = row.measures().get(i);
      double tolerance = tolerance(query.measures().get(i));
      double truth = totals.value(query, i);
      if (bound.low() > bound.high() || !bound.covers(bound.estimate(), tolerance)) {
        report(ContractBreach.ESTIMATE_OUTSIDE_BOUND, row.group(), i, bound, truth);
      }
      if (bound.isExact()) {
        boolean agreeOnUndefined = Double.isNaN(truth) == Double.isNaN(bound.estimate());
        if (!agreeOnUndefined || !bound.covers(truth, tolerance)) {
          report(ContractBreach.EXACT_IS_WRONG, row.group(), i, bound, truth);
        }
      } else if (query.measures().get(i).isExtreme()) {
        boolean invented = Double.isNaN(truth) && !Double.isNaN(bound.estimate());
        if (invented || !bound.covers(truth, tolerance)) {
          report(ContractBreach.EXTREME_OUTSIDE_BOUND, row.group(), i, bound, truth);
        }
      } else if (!Double.isNaN(truth)) {
        coverage.add(row, i, !bound.covers(truth, tolerance));
      }
    }
  }

  private void checkUnlisted(Map<List<String>, ExactGroupTotals> truth) {
    List<List<String>> unlisted = truth.keySet().stream().filter(g -> !listed.contains(g)).toList();
    boolean estimated = false;
    boolean missed = false;
    for (int i = 0; i < query.measures().size(); i++) {
      Bound bound = loosestUnlisted(query.measures().get(i));
      estimated |= !bound.isExact() && !bound.isOpen();
      for (List<String> group : unlisted) {
        double value = truth.get(group).value(query, i);
        if (!bound.covers(value, tolerance(query.measures().get(i)))) {
          missed = true;
          if (bound.isExact()) {
            report(ContractBreach.UNLISTED, group, i, bound, value);
          }
        }
      }
    }
    if (estimated || missed) {
      coverage.addUnlisted(query, answer.startMs(), missed);
    }
  }

  /** Which shard owns a group is Weir's own business, so any shard's bound may be the one. */
  private Bound loosestUnlisted(Measure measure) {
    Bound open = new Bound(0, Double.NaN, Double.NaN);
    return answer.closings().stream()
        .map(closing -> closing.unlisted().getOrDefault(measure.name(), open))
        .reduce((a, b) -> new Bound(0, Math.min(a.low(), b.low()), Math.max(a.high(), b.high())))
        .orElseThrow();
  }

  private static double tolerance(Measure measure) {
    return measure.denominator().isEmpty() ? 0 : FRACTION_TOLERANCE;
  }

  private void report(
      ContractBreach breach, List<String> group, int measure, Bound bound, double truth) {
    String name = query.measures().get(measure).name();
    findings.add(
        breach, answer.at("%s of %s is %s, given as %s".formatted(name, group, truth, bound)));
  }
}
