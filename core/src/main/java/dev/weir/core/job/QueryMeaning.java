package dev.weir.core.job;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a query asks of the events, with fields called by name and not by their place in a job.
 * Answers from two versions of a job may be added up where their meanings agree. A target, a
 * deadline, the strata, a field's limits and a lookup table's rows are no part of it.
 *
 * @param groups a description of its {@code GROUP BY} and {@code WHERE}
 * @param measures what each measure is, by name and in order
 */
public record QueryMeaning(String groups, List<Map.Entry<String, String>> measures) {

  public static QueryMeaning of(Job job, Query query) {
    return of(job, query, job.topics()::get);
  }

  /** The same for comparing jobs in different clusters, where topics may have other names. */
  public static QueryMeaning inAnyCluster(Job job, Query query) {
    return of(job, query, source -> source == 0 ? "" : job.sources().list().get(source).name());
  }

  private static QueryMeaning of(Job job, Query query, Function<Integer, String> nameOfSource) {
    FieldMeanings meanings = FieldMeanings.in(job, query);
    List<Field> named = job.groupFields(query);
    String groupBy =
        IntStream.range(0, named.size())
            .mapToObj(i -> meanings.of(query.groupBy().get(i)) + " as " + named.get(i).name())
            .collect(joining(", "));
    // A query of a job's first topic keeps its meaning when other sources are added.
    List<String> topics = meanings.sources().stream().map(nameOfSource).toList();
    String from = topics.equals(List.of(nameOfSource.apply(0))) ? "" : " from " + topics;
    String unique = query.unique().map(its -> " unique " + meanings.of(its)).orElse("");
    return new QueryMeaning(
        groupBy + " where " + meanings.of(query.where()) + from + unique + meanings.lists(),
        query.measures().stream().map(m -> Map.entry(m.name(), describe(job, query, m))).toList());
  }

  /** For a composed query: what its panes hold, and in which windows it counts an event. */
  public static QueryMeaning ofPanes(Job job, Query paneQuery) {
    QueryMeaning meaning = of(job, paneQuery);
    String timing = timingOf(job, paneQuery.composition().orElseThrow());
    return new QueryMeaning(meaning.groups + " in " + timing, meaning.measures);
  }

  /** Describes in which windows a query counts an event. */
  public static String timingOf(Job job, ComposedQuery composition) {
    String limits =
        composition.eventTime().map(t -> " " + t.latenessMs() + " " + t.earlinessMs()).orElse("");
    return composition.windows() + " by " + clockOf(job, composition) + limits;
  }

  /** Describes the time by which a query places an event. */
  public static String clockOf(Job job, ComposedQuery composition) {
    return composition
        .eventTime()
        .map(each -> EventTimeSlotFormula.of(job.fields().get(each.slotField())).orElseThrow())
        .map(
            slot ->
                slot.inputs().stream()
                    .map(FieldMeanings.in(job, composition.stated())::of)
                    .toList()
                    .toString())
        .orElse("the log's clock");
  }

  /** The names of the measures that mean the same in both. There are none if the groups differ. */
  public Set<String> measuresSharedWith(QueryMeaning other) {
    return measures.stream()
        .filter(measure -> groups.equals(other.groups) && other.measures.contains(measure))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static String describe(Job job, Query query, Measure measure) {
    return measure.factor()
        + describe(job, query, measure.numerator())
        + measure.denominator().map(bottom -> " / " + describe(job, query, bottom)).orElse("");
  }

  /** Equal for aggregates of two versions of a job if they mean the same. */
  public static String describe(Job job, Query query, Aggregate aggregate) {
    FieldMeanings meanings = FieldMeanings.in(job, query);
    int field = aggregate.field();
    String of =
        field == Aggregate.COUNT
            ? "*"
            : meanings.of(field) + (job.fields().get(field).optional() ? " or null" : "");
    String fraction =
        aggregate.kind() == Aggregate.Kind.PERCENTILE ? ", " + aggregate.fraction() : "";
    return aggregate.kind() + "(" + of + fraction + ") where " + meanings.of(aggregate.filter());
  }

  /**
   * What a sum or a count adds up. Whether its field is optional is no part of that, since an event
   * without a value adds nothing either way.
   *
   * @param field empty for a count
   * @param conditions all that an event must pass
   */
  public record Terms(Optional<String> field, Set<String> conditions) {

    public static Terms of(Job job, Query query, Aggregate sum) {
      FieldMeanings meanings = FieldMeanings.in(job, query);
      return new Terms(
          Optional.of(sum.field()).filter(i -> i != Aggregate.COUNT).map(meanings::of),
          meanings.conjuncts(sum.filter()).map(meanings::of).collect(Collectors.toSet()));
    }

    public boolean takesEveryEventOf(Terms other) {
      return other.conditions.containsAll(conditions);
    }
  }
}
