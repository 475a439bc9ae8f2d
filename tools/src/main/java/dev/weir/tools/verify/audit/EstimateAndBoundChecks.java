package dev.weir.tools.verify.audit;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.tools.verify.audit.ParsedResultRecord.Row;
import dev.weir.tools.verify.truth.ExactWindowResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The contract's statements about one answer's bounds, checked against the exact answers. */
final class EstimateAndBoundChecks {

  /** A ratio may be written with as few as six digits. */
  private static final double FRACTION_TOLERANCE = 5e-6;

  private final PublishedWindow answer;
  private final Query query;
  private final List<ResultColumn> columns;
  private final BreachTally breaches;
  private final BoundCoverage coverage;
  private final boolean isRecount;
  private final Set<List<String>> listed = new HashSet<>();

  EstimateAndBoundChecks(PublishedWindow answer, BreachTally breaches, BoundCoverage coverage) {
    this(answer, breaches, coverage, false);
  }

  /** A recount's bound allows only for rounding, so a miss is a wrong answer and not bad luck. */
  static EstimateAndBoundChecks ofRecount(PublishedWindow recount, BreachTally breaches) {
    return new EstimateAndBoundChecks(recount, breaches, new BoundCoverage(), true);
  }

  private EstimateAndBoundChecks(
      PublishedWindow answer, BreachTally breaches, BoundCoverage coverage, boolean isRecount) {
    this.isRecount = isRecount;
    this.answer = answer;
    this.query = answer.query();
    this.columns = query.columns();
    this.breaches = breaches;
    this.coverage = coverage;
  }

  /** Whether no arm of a row is wider than its query's target. A rank has no target. */
  static boolean meetsTarget(Row row, List<ResultColumn> columns) {
    for (int i = 0; i < columns.size(); i++) {
      PublishedBound bound = row.measures().get(i);
      double arm = Math.max(bound.estimate() - bound.low(), bound.high() - bound.estimate());
      double allowed = columns.get(i).absoluteTarget();
      if (!(columns.get(i).isRank()
          || meetsTarget(bound, row.heading().query())
          || arm <= allowed * (1 + FRACTION_TOLERANCE))) {
        return false;
      }
    }
    return true;
  }

  static boolean meetsTarget(PublishedBound bound, Query query) {
    return bound.arm() <= query.target() * (1 + FRACTION_TOLERANCE);
  }

  /**
   * Judges every row, and every group that has none.
   *
   * @param unsampled whether the choice of rows is known to rest on exact values alone
   */
  void check(ExactWindowResult truth, boolean unsampled) {
    for (Row row : answer.rows()) {
      if (listed.add(row.group())) {
        checkFlags(row);
        checkBounds(row, truth);
      } else {
        breaches.add(ContractBreachKind.REPEATED_GROUP, answer.at(row.group().toString()));
      }
    }
    if (!answer.isComplete()) {
      return;
    }
    List<List<String>> absent = truth.required().stream().filter(g -> !listed.contains(g)).toList();
    if (!query.isSelective()) {
      checkUnlisted(truth, absent);
      if (unsampled
          && !answer.admitsInaccuracy()
          && columns.stream().allMatch(this::hasNoUnlisted)) {
        absent.forEach(
            group -> breaches.add(ContractBreachKind.UNLISTED, answer.at(group + " has no row")));
      }
    } else if (unsampled && !query.stated().hasSketches()) {
      checkExactSelection(truth, absent);
    } else {
      scoreSelection(truth, absent);
    }
  }

  private void checkFlags(Row row) {
    if (!meetsTarget(row, columns) && !row.heading().reasons().contains(DegradedReasons.ACCURACY)) {
      breaches.add(
          ContractBreachKind.UNFLAGGED_WIDTH, answer.at(row.group() + " has " + row.measures()));
    }
    if (!fitsBasis(row)) {
      breaches.add(ContractBreachKind.BASIS, answer.at(row.group() + " has " + row.measures()));
    }
    if (row.uncertain() && !query.isSelective()) {
      breaches.add(
          ContractBreachKind.MALFORMED,
          answer.at(row.group() + " is uncertain, and nothing selects rows"));
    }
  }

  private boolean fitsBasis(Row row) {
    if (row.basis() != Basis.SKETCHED) {
      return row.basis() != Basis.EXACT
          || row.measures().stream().allMatch(PublishedBound::isExact);
    }
    return query.stated().hasSketches()
        && IntStream.range(0, columns.size())
            .filter(
                i -> columns.get(i).measure().filter(m -> !m.numerator().isSketch()).isPresent())
            .allMatch(i -> row.measures().get(i).isExact());
  }

  private void checkBounds(Row row, ExactWindowResult truth) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isAdditive()
          && !truth.hasEvents(row.group())
          && row.measures().get(i).estimate() == 0
          && row.measures().get(i).isExact()) {
        // A sample may list a group none of whose events pass WHERE. It adds up to nothing.
        continue;
      }
      if (!columns.get(i).isRank()) {
        checkBound(row, i, truth.value(row.group(), i));
      } else if (truth.isRanked(row.group())) {
        checkBound(row, i, truth.rankNearest(row.group(), row.measures().get(i).estimate()));
      }
    }
  }

  private void checkBound(Row row, int column, double truth) {
    PublishedBound bound = row.measures().get(column);
    double tolerance = tolerance(columns.get(column));
    if (bound.low() > bound.high() || !bound.covers(bound.estimate(), tolerance)) {
      report(ContractBreachKind.ESTIMATE_OUTSIDE_BOUND, row.group(), column, bound, truth);
    }
    if (bound.isExact() || (isRecount && row.basis() != Basis.SKETCHED)) {
      boolean agreeOnUndefined = Double.isNaN(truth) == Double.isNaN(bound.estimate());
      if (!agreeOnUndefined || !bound.covers(truth, tolerance)) {
        report(ContractBreachKind.EXACT_IS_WRONG, row.group(), column, bound, truth);
      }
    } else if (columns
        .get(column)
        .measure()
        .filter(measure -> neverMisses(measure, row))
        .isPresent()) {
      boolean invented = Double.isNaN(truth) && !Double.isNaN(bound.estimate());
      if (invented || !bound.covers(truth, tolerance)) {
        report(ContractBreachKind.EXTREME_OUTSIDE_BOUND, row.group(), column, bound, truth);
      }
    } else if (!Double.isNaN(truth)) {
      coverage.add(
          answer, row, column, columns.get(column).name(), !bound.covers(truth, tolerance));
    }
  }

  private void checkUnlisted(ExactWindowResult truth, List<List<String>> unlisted) {
    boolean estimated = false;
    boolean missed = false;
    for (int i = 0; i < columns.size(); i++) {
      PublishedBound bound = loosestUnlisted(columns.get(i));
      estimated |= !bound.isExact() && !bound.isOpen();
      for (List<String> group : unlisted) {
        double value = truth.value(group, i);
        if (!bound.covers(value, tolerance(columns.get(i)))) {
          missed = true;
          if (bound.isExact()) {
            report(ContractBreachKind.UNLISTED, group, i, bound, value);
          }
        }
      }
    }
    if (estimated || missed) {
      coverage.addUnlisted(answer, missed);
    }
  }

  /** As for an average or an extreme, where nothing bounds a group that has no row. */
  private boolean hasNoUnlisted(ResultColumn column) {
    return answer.closings().stream().noneMatch(each -> each.unlisted().containsKey(column.name()));
  }

  private void checkExactSelection(ExactWindowResult truth, List<List<String>> absent) {
    absent.forEach(group -> wrongSelection(group + " has no row"));
    listed.stream()
        .filter(group -> !truth.allows(group))
        .forEach(group -> wrongSelection(group + " has a row"));
    if (listed.size() != truth.rows()) {
      wrongSelection(listed.size() + " rows, and there should be " + truth.rows());
    }
  }

  private void wrongSelection(String what) {
    breaches.add(ContractBreachKind.WRONG_SELECTION, answer.at(what));
  }

  /** A group that was never seen may lack a row, if it is as small as the window says. */
  private void scoreSelection(ExactWindowResult truth, List<List<String>> absent) {
    answer.rows().stream()
        .filter(row -> !row.uncertain())
        .forEach(
            row ->
                coverage.addSelection(answer, "certain rows belong", !truth.allows(row.group())));
    Set<List<String>> lacking = new HashSet<>(absent);
    for (List<String> group : truth.required()) {
      boolean missed = lacking.contains(group) && !isWithinUnlisted(truth, group);
      coverage.addSelection(answer, "groups that belong have rows", missed);
    }
  }

  private boolean isWithinUnlisted(ExactWindowResult truth, List<String> group) {
    return IntStream.range(0, columns.size())
        .filter(i -> columns.get(i).isAdditive())
        .allMatch(i -> loosestUnlisted(columns.get(i)).covers(truth.value(group, i), 0));
  }

  /** Which shard owns a group is Weir's own business, so any shard's bound may be the one. */
  private PublishedBound loosestUnlisted(ResultColumn measure) {
    PublishedBound open = new PublishedBound(0, Double.NaN, Double.NaN);
    return answer.closings().stream()
        .map(closing -> closing.unlisted().getOrDefault(measure.name(), open))
        .reduce(
            (a, b) ->
                new PublishedBound(0, Math.min(a.low(), b.low()), Math.max(a.high(), b.high())))
        .orElseThrow();
  }

  private static double tolerance(ResultColumn column) {
    return column
            .measure()
            .filter(measure -> measure.denominator().isEmpty())
            .filter(measure -> measure.numerator().kind() != Aggregate.Kind.PERCENTILE)
            .isPresent()
        ? 0
        : FRACTION_TOLERANCE;
  }

  private void report(
      ContractBreachKind breach,
      List<String> group,
      int measure,
      PublishedBound bound,
      double truth) {
    String name = columns.get(measure).name();
    breaches.add(
        breach, answer.at("%s of %s is %s, given as %s".formatted(name, group, truth, bound)));
  }

  private static boolean neverMisses(Measure measure, Row row) {
    return switch (measure.numerator().kind()) {
      case SUM, DISTINCT -> false;
      case PERCENTILE -> row.basis() == Basis.SKETCHED;
      case MIN, MAX -> true;
    };
  }
}
