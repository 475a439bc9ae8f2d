package dev.weir.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.weir.core.job.Field;
import dev.weir.query.format.TimestampParser;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.sql.LookupTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the {@code tables} of a job file. */
final class LookupTableSettingsParser {

  static final String TABLES = "tables";
  static final String CSV = "csv";
  static final String CSV_FILE = "csv_file";

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private LookupTableSettingsParser() {}

  static List<LookupTable> read(JobFileYamlNode file) {
    return file.find(TABLES).stream()
        .flatMap(tables -> tables.entries().stream())
        .map(LookupTableSettingsParser::table)
        .toList();
  }

  private static LookupTable table(JobFileYamlNode entry) {
    entry.allowOnly("columns", "rows", CSV, CSV_FILE);
    List<Field> columns =
        FieldSettingsParser.readColumns(entry.require("columns", "{id: {type: text}}"));
    Optional<JobFileYamlNode> inline = entry.find("rows");
    Optional<JobFileYamlNode> csv = entry.find(CSV);
    if (inline.isPresent() == csv.isPresent() || entry.find(CSV_FILE).isPresent()) {
      throw entry.wrong("a table needs just one of `rows`, `csv_file` and `csv`.");
    }
    List<List<Object>> rows = new ArrayList<>();
    for (List<String> cells :
        inline.isPresent() ? inlineCells(inline.get(), columns) : csvCells(csv.get(), columns)) {
      int number = rows.size() + 1;
      rows.add(
          IntStream.range(0, columns.size())
              .mapToObj(i -> checked(entry, number, columns.get(i), cells.get(i)))
              .toList());
    }
    return new LookupTable(JobFile.name(entry), columns, List.copyOf(rows));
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

  /** The first line names the file's columns, of which the table takes those that it declares. */
  private static List<List<String>> csvCells(JobFileYamlNode csv, List<Field> columns) {
    List<List<String>> lines = lines(csv);
    List<String> header = lines.isEmpty() ? List.of() : lines.get(0);
    List<String> wanted = columns.stream().map(column -> String.join(".", column.path())).toList();
    for (String name : wanted) {
      if (Collections.frequency(header, name) != 1) {
        throw csv.wrong("its first line must name the column %s once, but is %s.", name, header);
      }
    }
    List<List<String>> cells = new ArrayList<>();
    for (List<String> line : lines.subList(1, lines.size())) {
      if (line.size() != header.size()) {
        throw wrongLength(csv, cells.size() + 1, line.size(), header.size());
      }
      cells.add(wanted.stream().map(name -> line.get(header.indexOf(name))).toList());
    }
    return cells;
  }

  private static List<List<String>> lines(JobFileYamlNode csv) {
    try (MappingIterator<List<String>> lines =
        new CsvMapper()
            .readerForListOf(String.class)
            .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.SKIP_EMPTY_LINES)
            .readValues(csv.text().replaceFirst("^" + BYTE_ORDER_MARK, ""))) {
      return lines.readAll();
    } catch (IOException e) {
      throw csv.wrong("it is not CSV: %s", e.getMessage().lines().findFirst().orElse(""));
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
      return Optional.of((long) List.of("false", "true").indexOf(cell));
    }
    try {
      return Optional.of(new BigDecimal(cell).scaleByPowerOfTen(column.scale()).longValueExact());
    } catch (ArithmeticException | NumberFormatException notWhole) {
      byte[] text = cell.getBytes(UTF_8);
      return column.type() == Field.Type.TIMESTAMP
          ? Optional.of(TimestampParser.epochMs(text, 0, text.length))
          : Optional.empty();
    }
  }
}
