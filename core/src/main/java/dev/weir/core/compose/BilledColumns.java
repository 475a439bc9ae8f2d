package dev.weir.core.compose;

import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.aggregate.SketchColumn;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.recount.ExactGroup;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Those of a query's columns that some other versions of it can give too. Totals are kept for each
 * aggregate, which is matched between versions by its meaning. So they add up whatever its place or
 * its factor, and the columns are computed from them once.
 */
final class BilledColumns {

  /** The confidence at which a distinct count's bound may decide a row of a bill. */
  private static final double SURE = 1 - 1e-9;

  private final QueryVersion newest;
  private final ComposedQuery composition;
  private final List<QueryVersion> others;
  private final List<ComposedQuery.Column> columns;
  private final List<Aggregate> aggregates;

  BilledColumns(QueryVersion newest, List<QueryVersion> others) {
    this.newest = newest;
    this.others = others;
    composition = newest.composition();
    columns = composition.columns().stream().filter(c -> allHave(c.value().measures())).toList();
    IntStream ofColumns = columns.stream().flatMapToInt(column -> column.value().measures());
    aggregates = aggregatesOf(IntStream.concat(ofColumns, selectingMeasures())).distinct().toList();
  }

  private IntStream selectingMeasures() {
    return IntStream.concat(
        composition.having().measures(),
        composition.top().stream()
            .flatMap(top -> top.orderBy().stream())
            .flatMapToInt(key -> key.value().measures()));
  }

  private Stream<Aggregate> aggregatesOf(IntStream measures) {
    return measures.mapToObj(composition.stated().measures()::get).flatMap(Measure::aggregates);
  }

  private boolean allHave(IntStream measures) {
    return aggregatesOf(measures)
        .allMatch(each -> others.stream().allMatch(other -> other.find(newest, each).isPresent()));
  }

  /** False if the versions share too little to make a bill. */
  boolean isUsable() {
    return others.stream().allMatch(newest::hasSameGroups)
        && (!columns.isEmpty() || composition.columns().isEmpty())
        && allHave(selectingMeasures());
  }

  List<String> names() {
    return columns.stream().map(ComposedQuery.Column::name).toList();
  }

  List<String> leftOut() {
    return composition.columns().stream()
        .filter(column -> !columns.contains(column))
        .map(ComposedQuery.Column::name)
        .toList();
  }

  /** A query over a version's fields with one measure for each aggregate, if it has them all. */
  Optional<Query> sumsIn(QueryVersion version) {
    List<Measure> measures =
        aggregates.stream()
            .flatMap(each -> version.find(newest, each).stream())
            .map(own -> Measure.of("", own))
            .toList();
    return Optional.of(version.query().stated().withMeasures(measures))
        .filter(query -> measures.size() == aggregates.size() && version.hasSameGroups(newest));
  }

  /** Those of such a query's measures, in order. */
  List<Aggregate> aggregates() {
    return aggregates;
  }

  /** Adds up one group's rows of such queries. */
  List<BigDecimal> total(List<ExactGroup> rows) {
    return IntStream.range(0, aggregates.size())
        .mapToObj(i -> total(rows, i).orElse(null))
        .toList();
  }

  private Optional<BigDecimal> total(List<ExactGroup> rows, int index) {
    Aggregate aggregate = aggregates.get(index);
    Stream<BigDecimal> values =
        rows.stream().map(row -> row.values().get(index)).filter(Objects::nonNull);
    return switch (aggregate.kind()) {
      case SUM -> values.reduce(BigDecimal::add);
      case MIN -> values.reduce(BigDecimal::min);
      case MAX -> values.reduce(BigDecimal::max);
      case PERCENTILE, DISTINCT -> merged(rows, index).exact(0);
    };
  }

  private SketchColumn merged(List<ExactGroup> rows, int index) {
    var all = new SketchColumn(aggregates.get(index));
    all.reserve(1);
    rows.forEach(row -> all.merge(0, row.columns().get(index), row.number()));
    return all;
  }

  /** Whether a percentile or a distinct count decides which groups have rows. */
  boolean selectsBySketch() {
    return aggregatesOf(selectingMeasures()).anyMatch(Aggregate::isSketch);
  }

  /** The groups whose sketches do not settle whether they have a row, or what rank it shows. */
  List<List<String>> undecided(Map<List<String>, List<ExactGroup>> groups) {
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    groups.forEach(
        (group, its) ->
            candidates.add(new HavingAndTopNSelector.Candidate(bounded(group, its, SURE), true)));
    boolean showsRank =
        columns.stream().anyMatch(each -> each.value() instanceof PostAggregateExpression.Rank);
    List<List<String>> found = new ArrayList<>();
    new HavingAndTopNSelector(composition)
        .select(
            candidates,
            Optional.empty(),
            selected -> {
              if (selected.uncertain() || (showsRank && !selected.rank().isExact())) {
                found.add(selected.row().group());
              }
            });
    return found;
  }

  /** One group's rows added up. Only its sketches have bounds. */
  PostAggregateEvaluator bounded(List<String> group, List<ExactGroup> rows, double confidence) {
    Query stated = composition.stated();
    List<BigDecimal> sums = total(rows);
    Function<Aggregate, Bound> ofSketch =
        each ->
            SketchBounds.bare(
                merged(rows, aggregates.indexOf(each)).get(0),
                newest.job(),
                Measure.of("", each),
                confidence);
    var measures =
        stated.measures().stream()
            .map(
                each ->
                    each.numerator().isSketch()
                        ? ComputedColumns.value(each, ofSketch)
                        : value(each, sums))
            .toList();
    return new PostAggregateEvaluator(newest.job(), stated.groupBy(), group, measures);
  }

  /** Applies {@code HAVING}, top-N and the columns to the rows of such a query. */
  Map<List<String>, List<BigDecimal>> rows(Map<List<String>, List<BigDecimal>> sums) {
    Query stated = composition.stated();
    List<HavingAndTopNSelector.Candidate> candidates = new ArrayList<>();
    sums.forEach(
        (group, values) -> {
          var measures = stated.measures().stream().map(each -> value(each, values)).toList();
          var row = new PostAggregateEvaluator(newest.job(), stated.groupBy(), group, measures);
          candidates.add(new HavingAndTopNSelector.Candidate(row, true));
        });
    Map<List<String>, List<BigDecimal>> rows = new GroupMap<>();
    List<HavingAndTopNSelector.Selected> passing = new ArrayList<>();
    new HavingAndTopNSelector(composition).select(candidates, Optional.empty(), passing::add);
    for (var selected : passing) {
      rows.put(
          selected.row().group(),
          columns.stream()
              .map(selected::value)
              .map(value -> value.isNull() ? null : ExactOrIntervalNumber.decimal(value.exact()))
              .toList());
    }
    return rows;
  }

  /** A ratio stays a fraction, so that a column is rounded only once, as it is in a result. */
  private ExactOrIntervalNumber value(Measure measure, List<BigDecimal> sums) {
    ExactOrIntervalNumber top = value(measure.numerator(), sums).times(measure.factor());
    return measure.denominator().map(d -> top.times(value(d, sums).reciprocal())).orElse(top);
  }

  private ExactOrIntervalNumber value(Aggregate aggregate, List<BigDecimal> sums) {
    int index = aggregates.indexOf(aggregate);
    return index < 0 || sums.get(index) == null
        ? ExactOrIntervalNumber.NULL
        : ExactOrIntervalNumber.of(sums.get(index));
  }
}
