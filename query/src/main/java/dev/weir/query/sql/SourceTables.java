package dev.weir.query.sql;

import dev.weir.core.job.Field;
import dev.weir.core.job.FieldComputation;
import dev.weir.core.job.JobSource;
import dev.weir.core.job.JobSource.Value;
import dev.weir.core.job.SourceChoice;
import dev.weir.core.job.Sources;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A job's several sources as its SQL sees them, and the members that its events have for them.
 * Fields of one name and type are one member. A column of a UNION ALL is a further member if it
 * only picks fields and constants, since a member can be peeked at and can come from a key.
 *
 * @param members the first is {@link Sources#FIELD}
 * @param byName for each source, the member behind each of its fields, in order
 */
public record SourceTables(
    List<JobSource> sources, List<Field> members, List<Map<String, Integer>> byName) {

  /** Takes sources that have no columns yet. */
  public static SourceTables of(List<JobSource> declared) {
    List<Field> members =
        new ArrayList<>(List.of(Field.integer("the source", 0, declared.size() - 1L)));
    List<Map<String, Integer>> byName = new ArrayList<>();
    for (JobSource source : declared) {
      Map<String, Integer> own = new LinkedHashMap<>();
      source.fields().forEach(field -> own.put(field.name(), merge(field, members)));
      byName.add(own);
    }
    List<JobSource> sources = new ArrayList<>();
    for (JobSource source : declared) {
      List<Integer> own = List.copyOf(byName.get(sources.size()).values());
      List<Value> columns = new ArrayList<>(List.of(Value.always((long) sources.size())));
      for (int member = 1; member < members.size(); member++) {
        int field = own.indexOf(member);
        columns.add(field < 0 ? Value.always(members.get(member).standIn()) : Value.of(field));
      }
      sources.add(source.withColumns(columns));
    }
    return new SourceTables(sources, members, byName);
  }

  private static int merge(Field field, List<Field> members) {
    for (int index = 1; index < members.size(); index++) {
      Field known = members.get(index);
      if (known.name().equals(field.name()) && isAlike(known, field)) {
        members.set(index, spanning(known, field));
        return index;
      }
    }
    members.add(field);
    return members.size() - 1;
  }

  private static boolean isAlike(Field one, Field other) {
    return one.type() == other.type()
        && one.scale() == other.scale()
        && one.optional() == other.optional();
  }

  /** The first field, with room for the values of the second. */
  static Field spanning(Field one, Field other) {
    List<String> values =
        one.values().isEmpty() || other.values().isEmpty()
            ? List.of()
            : Stream.concat(one.values().stream(), other.values().stream()).distinct().toList();
    return new Field(
        one.name(),
        one.path(),
        other.type() == Field.Type.DECIMAL ? other.type() : one.type(),
        one.scale(),
        Math.min(one.min(), other.min()),
        Math.max(one.max(), other.max()),
        values,
        one.optional() || other.optional(),
        Optional.empty(),
        one.reading());
  }

  List<String> names() {
    return sources.stream().map(JobSource::name).toList();
  }

  Relation relation(String name) {
    int source = names().indexOf(name);
    Map<String, Integer> columns = byName.get(source);
    return new Relation(
        columns, List.of(source), new Sources(sources).only(1L << source), Map.of());
  }

  /** The member that a name such as user.id stands for, as Flink reads a nested row; or -1. */
  int memberAt(String path, Relation from) {
    int source = from.sources().get(0);
    return sources.get(source).fields().stream()
        .filter(
            field ->
                from.columns().equals(byName.get(source))
                    && String.join(".", field.path()).equals(path))
        .mapToInt(field -> byName.get(source).get(field.name()))
        .findFirst()
        .orElse(-1);
  }

  /** A member that already has a column's values, in every source that the column is of. */
  OptionalInt memberFor(Field column, SourceChoice choice) {
    if (!picksMembers(choice)) {
      return OptionalInt.empty();
    }
    return IntStream.range(1, members.size())
        .filter(member -> isAlike(members.get(member), column))
        .filter(
            member ->
                choice.bySource().keySet().stream()
                    .allMatch(s -> sources.get(s).columns().get(member).equals(valueIn(s, choice))))
        .findFirst();
  }

  private boolean picksMembers(SourceChoice choice) {
    return choice.inputs().stream().allMatch(input -> input < members.size());
  }

  private Value valueIn(int source, SourceChoice choice) {
    Value picked = choice.bySource().get(source);
    return picked.isConstant() ? picked : sources.get(source).columns().get(picked.field());
  }

  /**
   * The same with one more member, if a field that queries compute could be one. They must then be
   * read again, since members come before computed fields.
   */
  public Optional<SourceTables> promoting(List<Field> fields) {
    for (Field field : fields) {
      if (field.computation().map(FieldComputation::formula).orElse(null)
              instanceof SourceChoice choice
          && picksMembers(choice)) {
        return Optional.of(plus(field, choice));
      }
    }
    return Optional.empty();
  }

  private SourceTables plus(Field column, SourceChoice choice) {

    List<Field> more = new ArrayList<>(members);
    more.add(spanning(column, column).at(List.of(column.name())));
    List<JobSource> wider = new ArrayList<>();
    for (int s = 0; s < sources.size(); s++) {
      List<Value> columns = new ArrayList<>(sources.get(s).columns());
      columns.add(
          choice.bySource().containsKey(s) ? valueIn(s, choice) : Value.always(column.standIn()));
      wider.add(sources.get(s).withColumns(columns));
    }
    return new SourceTables(wider, more, byName);
  }
}
