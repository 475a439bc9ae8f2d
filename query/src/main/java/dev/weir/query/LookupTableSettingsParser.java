package dev.weir.query;

import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldReading;
import dev.weir.core.job.JobTrait;
import dev.weir.query.format.FieldValues;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.sql.LookupTable;
import dev.weir.query.table.CsvTable;
import dev.weir.query.table.FollowedTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads the {@code tables} of a job file. */
final class LookupTableSettingsParser {

  static final String TABLES = "tables";
  static final String TOPIC = "topic";
  static final String CSV = "csv";
  static final String CSV_FILE = "csv_file";

  private LookupTableSettingsParser() {}

  static List<LookupTable> read(JobFileYamlNode file, Set<JobTrait> traits) {
    return file.find(TABLES).stream()
        .flatMap(tables -> tables.entries().stream())
        .map(
            entry ->
                entry.find(TOPIC).isPresent()
                    ? followed(file, entry, traits)
                    : table(entry, traits))
        .toList();
  }

  private static LookupTable followed(
      JobFileYamlNode file, JobFileYamlNode entry, Set<JobTrait> traits) {
    entry.allowOnly(TOPIC, "columns", "format", "schema", "schema_file", "message", "registry");

    JobFileYamlNode declared = entry.require("columns", "{id: {type: text}}");
    List<Field> columns = FieldSettingsParser.read(declared, traits);
    if (columns.stream().anyMatch(Field::isInHeader)) {
      throw declared.wrong("a column is read from a record's value or key, not from a `header`.");
    }
    String topic = JobFile.topicName(entry.require(TOPIC, "campaigns"));
    FollowedTable table =
        new FollowedTable(
            file.find("namespace").map(JobFile::topicName).orElse("weir"),
            JobFile.name(entry),
            topic,
            EncodingSettingsParser.read(entry, topic, columns, traits),
            columns,
            List.of(),
            /* isOfBudget= */ false);
    return new LookupTable(table.name(), columns, List.of(), Optional.of(table));
  }

  private static LookupTable table(JobFileYamlNode entry, Set<JobTrait> traits) {
    entry.allowOnly("columns", "rows", CSV, CSV_FILE, TOPIC);
    List<Field> columns =
        FieldSettingsParser.readColumns(entry.require("columns", "{id: {type: text}}"));
    Optional<JobFileYamlNode> inline = entry.find("rows");
    Optional<JobFileYamlNode> csv = entry.find(CSV);
    if (inline.isPresent() == csv.isPresent() || entry.find(CSV_FILE).isPresent()) {
      throw entry.wrong("a table needs just one of `topic`, `rows`, `csv_file` and `csv`.");
    }
    List<List<Object>> rows = new ArrayList<>();
    for (List<String> cells :
        inline.isPresent()
            ? inlineCells(inline.get(), columns)
            : csvCells(csv.get(), columns, traits)) {
      int number = rows.size() + 1;
      rows.add(
          IntStream.range(0, columns.size())
              .mapToObj(i -> checked(entry, number, columns.get(i), cells.get(i)))
              .toList());
    }
    return new LookupTable(JobFile.name(entry), columns, List.copyOf(rows), Optional.empty());
  }

  private static List<List<String>> inlineCells(JobFileYamlNode rows, List<Field> columns) {
    List<List<String>> cells = new ArrayList<>();
    for (JobFileYamlNode row : rows.items()) {
      List<JobFileYamlNode> items = row.items();
      if (items.size() != columns.size()) {
        throw wrongLength(rows, cells.size() + 1, items.size(), columns.size());
      }
      cells.add(
          IntStream.range(0, items.size())
              .mapToObj(i -> items.get(i).cell(columns.get(i).isText()))
              .toList());
    }
    return cells;
  }

  private static List<List<String>> csvCells(
      JobFileYamlNode csv, List<Field> columns, Set<JobTrait> traits) {
    String text = csv.text();
    try {
      return traits.contains(JobTrait.LITERAL_CSV)
          ? CsvTable.literally(text, columns)
          : CsvTable.asSaved(text, columns, traits);
    } catch (IllegalArgumentException e) {
      throw csv.wrong("%s", e.getMessage());
    }
  }

  private static RuntimeException wrongLength(JobFileYamlNode at, int row, int has, int needs) {
    return at.wrong("row %d has %d values, but there are %d columns.", row, has, needs);
  }

  /** An empty cell is null. */
  private static Object checked(JobFileYamlNode table, int row, Field column, String cell) {
    if (cell.isEmpty() && column.optional()) {
      return null;
    }
    return value(column, cell)
        .orElseThrow(
            () ->
                table.wrong(
                    "in row %d, %s, but is '%s'.",
                    row, InvalidEventMessages.rule(column), InvalidEventMessages.value(cell)));
  }

  private static Optional<?> value(Field column, String cell) {
    if (column.isText()) {
      return Optional.of(cell)
          .filter(text -> column.values().isEmpty() || column.values().contains(text))
          .filter(text -> !text.isEmpty());
    }
    return units(column, cell).filter(units -> units >= column.min() && units <= column.max());
  }

  private static Optional<Long> units(Field column, String cell) {
    if (column.type() == Field.Type.BOOLEAN) {
      return Optional.of(
              (long)
                  List.of("false", "true", "0", "1", "no", "yes")
                      .indexOf(cell.toLowerCase(Locale.ROOT)))
          .map(place -> place % 2);
    }
    try {
      return Optional.of(new BigDecimal(cell).scaleByPowerOfTen(column.scale()).longValueExact());
    } catch (ArithmeticException | NumberFormatException notWhole) {
      Event time = new Event(1);
      return column.type() == Field.Type.TIMESTAMP
              && FieldValues.set(0, column.readAs(FieldReading.USUAL), cell, time)
          ? Optional.of(time.number(0))
          : Optional.empty();
    }
  }
}
