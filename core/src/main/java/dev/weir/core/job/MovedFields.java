package dev.weir.core.job;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Producers may write a query's late events as any later version of the job expects them. If that
 * version looks for a field elsewhere, only its own query finds them, and so it must be the same.
 */
public final class MovedFields {
  private MovedFields() {}

  /** Whether the later version reads a field of the query otherwise, in any of its sources. */
  public static boolean any(Job own, Query query, Job later) {
    List<Integer> read =
        new Validity(own).membersReadBy(query).stream().map(own.fields()::indexOf).toList();
    List<Integer> time =
        slotOf(own, query.name()).stream().flatMap(its -> behind(own, its.inputs())).toList();
    return IntStream.range(0, Math.min(own.sources().count(), later.sources().count()))
        .filter(source -> Sources.has(own.sourcesOf(query), source))
        .anyMatch(
            source -> {
              List<Field> were = declared(own, source);
              List<Field> are = declared(later, source);
              return in(own, source, read).anyMatch(field -> isMoved(field, are))
                  || in(own, source, time).anyMatch(field -> mayBeRenamed(field, were, are));
            });
  }

  /** Whether both have a query of this name that finds the same events late, wherever they lie. */
  public static boolean isSameQuery(Job own, String name, Job later) {
    Optional<List<Object>> selection = selectionOf(own, name, later);
    return selection.isPresent() && selection.equals(selectionOf(later, name, own));
  }

  private static boolean isMoved(Field field, List<Field> are) {
    return are.stream()
        .anyMatch(its -> its.name().equals(field.name()) && !placeOf(its).equals(placeOf(field)));
  }

  /** Nothing is read from its place any more, and one of its type is read from a new place. */
  private static boolean mayBeRenamed(Field field, List<Field> were, List<Field> are) {
    return !hasPlaceOf(field, are)
        && are.stream().anyMatch(its -> its.type() == field.type() && !hasPlaceOf(its, were));
  }

  private static boolean hasPlaceOf(Field field, List<Field> fields) {
    return fields.stream().anyMatch(its -> placeOf(its).equals(placeOf(field)));
  }

  private static List<Object> placeOf(Field field) {
    FieldReading how = field.reading();
    return List.of(field.path(), how.header(), how.unit(), how.zone().normalized());
  }

  private static List<Field> declared(Job job, int source) {
    return fieldsOf(job, source).stream().filter(field -> !DroppedTime.is(field)).toList();
  }

  /** A job's members are merged by name, and have the places of the first source that has them. */
  private static List<Field> fieldsOf(Job job, int source) {
    return job.sources().areSeveral() ? job.sources().list().get(source).fields() : job.members();
  }

  private static Stream<Field> in(Job job, int source, List<Integer> members) {
    return (job.sources().areSeveral() ? SourceJobs.fieldsBehind(job, source, members) : members)
        .stream().map(fieldsOf(job, source)::get);
  }

  /** The members that some fields are, or are computed from. */
  private static Stream<Integer> behind(Job job, List<Integer> fields) {
    return fields.stream()
        .flatMap(
            field ->
                job.fields()
                    .get(field)
                    .computation()
                    .map(how -> behind(job, how.formula().inputs()))
                    .orElseGet(() -> Stream.of(field)));
  }

  private static Optional<Query> named(Job job, String name) {
    return job.queries().stream().filter(query -> query.name().equals(name)).findAny();
  }

  private static Optional<EventTimeSlotFormula> slotOf(Job job, String name) {
    return named(job, name)
        .flatMap(Query::composition)
        .flatMap(ComposedQuery::eventTime)
        .flatMap(time -> EventTimeSlotFormula.of(job.fields().get(time.slotField())));
  }

  /** The time's name is left out if the other version lacks it, as after a renaming. */
  private static Optional<List<Object>> selectionOf(Job job, String name, Job other) {
    return slotOf(job, name)
        .map(
            slot -> {
              Query query = named(job, name).orElseThrow().stated();
              FieldMeanings meanings = FieldMeanings.in(job, query);
              return List.of(
                  meanings.sources(),
                  slot.windows(),
                  slot.latenessMs(),
                  slot.inputs().stream()
                      .map(job.fields()::get)
                      .filter(
                          time ->
                              time.computation().isPresent()
                                  || hasName(other, meanings.sources(), time))
                      .map(Field::name)
                      .toList(),
                  job.groupFields(query).stream().map(Field::name).toList(),
                  meanings.conjuncts(query.where()).map(part -> describe(job, part)).toList());
            });
  }

  private static boolean hasName(Job job, List<Integer> sources, Field field) {
    return sources.stream()
        .filter(source -> source < job.sources().count())
        .flatMap(source -> declared(job, source).stream())
        .anyMatch(its -> its.name().equals(field.name()));
  }

  private static String describe(Job job, Condition condition) {
    if (condition instanceof Condition.All all) {
      return "all" + all.parts().stream().map(part -> describe(job, part)).toList();
    } else if (condition instanceof Condition.Any any) {
      return "any" + any.parts().stream().map(part -> describe(job, part)).toList();
    }
    Condition.Leaf leaf = (Condition.Leaf) condition;
    Field field = job.fields().get(leaf.field());
    return field.name() + " " + field.scale() + " " + leaf.on(0);
  }
}
