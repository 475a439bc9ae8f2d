package dev.weir.query.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldComputation;
import dev.weir.core.job.FieldReading;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.Validity;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A lookup table that follows a topic, as one join sees it.
 *
 * @param namespace the job's
 * @param keyColumns the columns by which the join finds a row; none until the table is joined
 * @param isOfBudget whether it is a budget's, for which a change holds from when it was made, and
 *     not from some later pane. It then has a history of its own, which only gateways keep.
 */
public record FollowedTable(
    String namespace,
    String name,
    String topic,
    Encoding encoding,
    List<Field> columns,
    List<Integer> keyColumns,
    boolean isOfBudget) {

  /** The {@link #id} of a budget's table begins with this, and no other does. */
  public static final String BUDGET_ID_PREFIX = "budget-";

  /** Those that a job's queries join. */
  public static List<FollowedTable> of(Job job) {
    return behind(job.fields().stream());
  }

  /** The table in which a budget finds its rows, unless they are in the job. */
  public static Optional<FollowedTable> ofBudget(Job job, Budget budget) {
    Budget.Table its = budget.table();
    return its.topic()
        .map(
            topic ->
                new FollowedTable(
                    job.namespace(),
                    its.name(),
                    topic,
                    its.encoding(),
                    its.columns(),
                    budget.by(),
                    /* isOfBudget= */ true));
  }

  /** Those that a job's queries join, and those of its budgets. */
  public static List<FollowedTable> readBy(Job job) {
    return Stream.concat(
            of(job).stream(), job.budgets().stream().flatMap(each -> ofBudget(job, each).stream()))
        .distinct()
        .toList();
  }

  public static List<FollowedTable> joinedBy(Job job, Query query) {
    return behind(new Validity(job).fieldsReadBy(query));
  }

  /** Those without whose rows a source's events cannot be decoded. */
  public static List<FollowedTable> neededBy(Job job, int source) {
    Validity validity = new Validity(job);
    return behind(
        IntStream.range(0, job.fields().size())
            .filter(field -> validity.isRead(field, source))
            .mapToObj(job.fields()::get));
  }

  private static List<FollowedTable> behind(Stream<Field> fields) {
    return fields
        .flatMap(field -> field.computation().stream())
        .map(FieldComputation::formula)
        .filter(FollowedRowProbe.class::isInstance)
        .map(probe -> ((FollowedRowProbe) probe).table())
        .distinct()
        .toList();
  }

  /** The schema registries of a job's events and of its tables. */
  public static List<String> allRegistriesOf(Job job) {
    return Stream.concat(
            Stream.of(job.encoding()), readBy(job).stream().map(FollowedTable::encoding))
        .flatMap(encoding -> encoding.registry().stream())
        .distinct()
        .toList();
  }

  public FollowedTable by(List<Integer> otherKeyColumns) {
    return new FollowedTable(
        namespace,
        name,
        topic,
        encoding,
        columns,
        List.copyOf(otherKeyColumns),
        /* isOfBudget= */ false);
  }

  /**
   * The same for tables that make the same rows of the same records. It names the topic with their
   * history, so no later build may spell it otherwise.
   */
  public String id() {
    String meaning =
        List.of(
                topic,
                encoding.kind().name(),
                encoding.schema().orElse(""),
                encoding.message().orElse(""),
                keyColumns,
                columns.stream().map(FollowedTable::meaning).collect(joining(";")))
            .toString();
    return (isOfBudget ? BUDGET_ID_PREFIX : "")
        + UUID.nameUUIDFromBytes(meaning.getBytes(UTF_8)).toString().substring(24);
  }

  /** Whether another table finds the same rows, and has all their cells that a job reads. */
  public boolean canBeMadeOf(FollowedTable other, Job reader) {
    return topic.equals(other.topic)
        && keyColumns.stream()
            .map(columns::get)
            .map(other::columnLike)
            .toList()
            .equals(other.keyColumns)
        && reader.fields().stream()
            .flatMap(field -> field.computation().stream())
            .noneMatch(
                how ->
                    how.formula() instanceof FollowedCellFormula cell
                        && cell.table().equals(this)
                        && other.columnLike(columns.get(cell.column())) < 0);
  }

  /** The column that makes the same cells as one of another table, or -1. */
  int columnLike(Field other) {
    return columns.stream().map(FollowedTable::meaning).toList().indexOf(meaning(other));
  }

  /** Empty for a column that is read plainly by its name, as those of a fixed table are. */
  String readingOf(int index) {
    Field column = columns.get(index);
    FieldReading how = column.reading();
    var own = List.of(column.path(), how.unit(), how.zone().normalized(), column.legalNulls());
    var plain =
        List.of(
            List.of(column.name()),
            FieldReading.USUAL.unit(),
            FieldReading.USUAL.zone(),
            List.of());
    return own.equals(plain) ? "" : column.name() + own;
  }

  private static String meaning(Field column) {
    FieldReading how = column.reading();
    return List.of(
            column.path(),
            column.type().word(),
            column.scale(),
            column.min(),
            column.max(),
            column.values(),
            column.optional(),
            how.unit().word(),
            how.zone().getId(),
            how.nullIf(),
            how.rounds())
        .toString();
  }
}
