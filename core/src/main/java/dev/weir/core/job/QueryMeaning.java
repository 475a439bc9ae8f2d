package dev.weir.core.job;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    String groupBy =
        query.groupBy().stream()
            .map(i -> describe(job, i) + " as " + query.aliases().get(i))
            .collect(joining(", "));
    return new QueryMeaning(
        groupBy + " where " + describeRows(job, query),
        query.measures().stream().map(m -> Map.entry(m.name(), describe(job, m))).toList());
  }

  /** A query of a job's first topic keeps its meaning when other sources are added. */
  private static String describeRows(Job job, Query query) {
    if (!job.sources().areSeveral()) {
      return describe(job, query.where());
    }
    long read = job.sourcesOf(query);
    Condition ofSources = job.sources().only(read);
    List<Condition> rest =
        Terms.conjuncts(query.where()).filter(part -> !part.equals(ofSources)).toList();
    List<String> topics =
        IntStream.range(0, job.sources().count())
            .filter(s -> Sources.has(read, s))
            .mapToObj(job.topics()::get)
            .toList();
    return describe(job, rest.size() == 1 ? rest.get(0) : new Condition.All(rest))
        + (topics.equals(List.of(job.topic())) ? "" : " from " + topics);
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
        .map(slot -> slot.inputs().stream().map(i -> describe(job, i)).toList().toString())
        .orElse("the log's clock");
  }

  /** The names of the measures that mean the same in both. There are none if the groups differ. */
  public Set<String> measuresSharedWith(QueryMeaning other) {
    return measures.stream()
        .filter(measure -> groups.equals(other.groups) && other.measures.contains(measure))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static String describe(Job job, Measure measure) {
    return measure.factor()
        + describe(job, measure.numerator())
        + measure.denominator().map(bottom -> " / " + describe(job, bottom)).orElse("");
  }

  /** Equal for aggregates of two versions of a job if they mean the same. */
  public static String describe(Job job, Aggregate aggregate) {
    int field = aggregate.field();
    String of =
        field == Aggregate.COUNT
            ? "*"
            : describe(job, field) + (job.fields().get(field).optional() ? " or null" : "");
    String fraction =
        aggregate.kind() == Aggregate.Kind.PERCENTILE ? ", " + aggregate.fraction() : "";
    return aggregate.kind() + "(" + of + fraction + ") where " + describe(job, aggregate.filter());
  }

  /**
   * What a sum or a count adds up. Whether its field is optional is no part of that, since an event
   * without a value adds nothing either way.
   *
   * @param field empty for a count
   * @param conditions all that an event must pass
   */
  public record Terms(Optional<String> field, Set<String> conditions) {

    public static Terms of(Job job, Aggregate sum) {
      return new Terms(
          Optional.of(sum.field()).filter(i -> i != Aggregate.COUNT).map(i -> describe(job, i)),
          conjuncts(sum.filter()).map(part -> describe(job, part)).collect(Collectors.toSet()));
    }

    private static Stream<Condition> conjuncts(Condition condition) {
      return condition instanceof Condition.All all
          ? all.parts().stream().flatMap(Terms::conjuncts)
          : Stream.of(condition);
    }

    public boolean takesEveryEventOf(Terms other) {
      return other.conditions.containsAll(conditions);
    }
  }

  private static String describe(Job job, Condition condition) {
    if (condition instanceof Condition.All all) {
      return "all" + all.parts().stream().map(part -> describe(job, part)).toList();
    } else if (condition instanceof Condition.Any any) {
      return "any" + any.parts().stream().map(part -> describe(job, part)).toList();
    }
    Condition.Leaf leaf = (Condition.Leaf) condition;
    return describe(job, leaf.field()) + " " + onFirstField(leaf);
  }

  private static Condition onFirstField(Condition.Leaf leaf) {
    if (leaf instanceof Condition.TextIn text) {
      return new Condition.TextIn(0, text.values(), text.negated());
    } else if (leaf instanceof Condition.Between range) {
      return new Condition.Between(0, range.low(), range.high(), range.negated());
    }
    return new Condition.Present(0, ((Condition.Present) leaf).negated());
  }

  /** An expression's name is the spelling that the job has first, perhaps in another query. */
  private static String describe(Job job, int index) {
    Field field = job.fields().get(index);
    String what =
        field
            .computation()
            .flatMap(computed -> computed.formula().meaning(input -> describe(job, input)))
            .orElseGet(() -> byName(job, field));
    return what + otherPaths(job, index) + field.type() + field.scale();
  }

  /** Where any of several sources has a member, if that is not where the first has it. */
  private static String otherPaths(Job job, int index) {
    return job.sources().list().stream()
        .filter(
            source -> index < source.columns().size() && !source.columns().get(index).isConstant())
        .map(source -> source.fields().get(source.columns().get(index).field()).path())
        .filter(path -> !path.equals(job.fields().get(index).path()))
        .map(List::toString)
        .collect(joining());
  }

  /** A looked-up field is named by its column or its table, and depends on its inputs too. */
  private static String byName(Job job, Field field) {
    String inputs =
        field.computation().stream()
            .flatMap(computed -> computed.formula().inputs().stream())
            .map(input -> "(" + describe(job, input) + ")")
            .sorted()
            .collect(joining());
    return field.name() + field.path() + inputs;
  }
}
