package dev.weir.query.table;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.weir.core.job.Field;
import dev.weir.core.job.JobTrait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cells of a CSV text, under the line that names its columns. Its methods throw an {@link
 * IllegalArgumentException} that says what is wrong.
 */
public final class CsvTable {

  private static final String SEPARATORS = ",;\t|";

  /** A title, or a spreadsheet's {@code sep=;}, may stand above the names. */
  private static final int MOST_LINES_ABOVE = 20;

  private static final Pattern PADDING = Pattern.compile("^\\h+|(?<!\\h)\\h+$");

  private final char separator;
  private final List<String> header;
  private final List<List<String>> lines;

  private CsvTable(char separator, List<List<String>> all, int headerLine) {
    this.separator = separator;
    header = all.isEmpty() ? List.of() : all.get(headerLine);
    lines = all.subList(Math.min(all.size(), headerLine + 1), all.size());
  }

  /** Some columns' cells by row, with nothing put right. */
  public static List<List<String>> literally(String text, List<Field> columns) {
    CsvTable table = new CsvTable(',', split(text, ',', false), 0);
    List<Integer> places =
        columns.stream().map(c -> table.placeOf(c, nameOf(c), table.header)).toList();
    List<List<String>> rows = new ArrayList<>();
    for (List<String> line : table.lines) {
      rows.add(table.select(line, places, rows.size() + 1));
    }
    return rows;
  }

  /** The same from a file as a spreadsheet saves it, or as someone types it. */
  public static List<List<String>> asSaved(String text, List<Field> columns, Set<JobTrait> traits) {
    CsvTable table = find(text, columns);
    List<String> names = table.header.stream().map(CsvTable::plain).toList();
    List<Integer> places =
        columns.stream()
            .map(
                column ->
                    table.header.contains(nameOf(column))
                        ? table.placeOf(column, nameOf(column), table.header)
                        : table.placeOf(column, plain(nameOf(column)), names))
            .toList();
    List<List<String>> rows = new ArrayList<>();
    for (List<String> line : table.lines) {
      if (!line.stream().allMatch(String::isEmpty) && !line.equals(table.header)) {
        rows.add(table.select(table.fitted(line), places, rows.size() + 1));
      }
    }
    boolean isChecked = !traits.contains(JobTrait.UNCHECKED);
    boolean suggestsPoints =
        table.separator == ','
            && !(isChecked
                && table.lines.stream()
                    .flatMap(List::stream)
                    .anyMatch(LocalNumbers::needsDecimalComma));
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).isNumeric()) {
        LocalNumbers.respell(rows, i, columns.get(i), suggestsPoints);
      } else if (columns.get(i).type() == Field.Type.TIMESTAMP) {
        for (List<String> row : rows) {
          refuseDayNumber(columns.get(i), row.get(i), isChecked);
        }
      }
    }
    return rows;
  }

  /** It would be read as some milliseconds after the start of 1970. */
  private static void refuseDayNumber(Field column, String cell, boolean isChecked) {
    if (isChecked && cell.matches("(19|20)\\d\\d[01]\\d[0-3]\\d")) {
      throw new IllegalArgumentException(
          "in the column %s, '%s' would be read as a time in 1970. Format it as in 2027-01-08."
              .formatted(column.name(), cell));
    }
    if (cell.matches("[3-6]\\d{4}" + (isChecked ? "([.,]\\d+)?" : ""))) {
      throw new IllegalArgumentException(
          "in the column %s, '%s' looks like a spreadsheet's number for a day. Format it as in 2027-01-08."
              .formatted(column.name(), cell));
    }
  }

  /** The separator and the line that name the most of the columns. */
  private static CsvTable find(String text, List<Field> columns) {
    List<String> wanted = columns.stream().map(column -> plain(nameOf(column))).toList();
    return SEPARATORS
        .chars()
        .boxed()
        .flatMap(separator -> readings(text, (char) separator.intValue()))
        .max(
            Comparator.comparingLong(
                (CsvTable table) ->
                    table.header.stream()
                        .map(CsvTable::plain)
                        .distinct()
                        .filter(wanted::contains)
                        .count()))
        .filter(table -> table.header.stream().map(CsvTable::plain).anyMatch(wanted::contains))
        .orElseGet(() -> new CsvTable(',', split(text, ',', true), 0));
  }

  private static Stream<CsvTable> readings(String text, char separator) {
    try {
      List<List<String>> all = split(text, separator, true);
      return IntStream.range(0, Math.min(all.size(), MOST_LINES_ABOVE))
          .mapToObj(line -> new CsvTable(separator, all, line));
    } catch (IllegalArgumentException hasAnotherSeparator) {
      return Stream.empty();
    }
  }

  private static List<List<String>> split(String text, char separator, boolean trims) {
    CsvMapper csv =
        CsvMapper.builder()
            .enable(CsvParser.Feature.WRAP_AS_ARRAY)
            .configure(CsvParser.Feature.SKIP_EMPTY_LINES, !trims)
            .configure(CsvParser.Feature.TRIM_SPACES, trims)
            .build();
    try (MappingIterator<List<String>> lines =
        csv.readerForListOf(String.class)
            .with(CsvSchema.emptySchema().withColumnSeparator(separator))
            .readValues(text.replaceFirst("^\uFEFF", ""))) {
      List<List<String>> all = lines.readAll();
      if (trims) {
        all.forEach(line -> line.replaceAll(CsvTable::unpadded));
      }
      return all;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "it is not CSV: " + e.getMessage().lines().findFirst().orElse(""), e);
    }
  }

  /** Few cells need the pattern, which would take half the time of parsing a large table. */
  private static String unpadded(String cell) {
    return !cell.isEmpty() && isVisible(cell.charAt(0)) && isVisible(cell.charAt(cell.length() - 1))
        ? cell
        : PADDING.matcher(cell).replaceAll("");
  }

  private static boolean isVisible(char letter) {
    return letter > ' ' && letter <= '~';
  }

  private static String nameOf(Field column) {
    return String.join(".", column.path());
  }

  /** The same for {@code Campaign ID} as for {@code campaign_id}. */
  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\h_-]", "");
  }

  private int placeOf(Field column, String name, List<String> names) {
    if (Collections.frequency(names, name) != 1) {
      throw new IllegalArgumentException(
          "its first line must name the column %s once, but is %s."
              .formatted(nameOf(column), header));
    }
    return names.indexOf(name);
  }

  /** Lines may differ in the empty cells that follow the last named column. */
  private List<String> fitted(List<String> line) {
    int named = withoutEmptyEnd(header).size();
    if (line.size() < named || withoutEmptyEnd(line).size() > header.size()) {
      return line;
    }
    return IntStream.range(0, header.size())
        .mapToObj(i -> i < line.size() ? line.get(i) : "")
        .toList();
  }

  private static List<String> withoutEmptyEnd(List<String> line) {
    int size = line.size();
    while (size > 0 && line.get(size - 1).isEmpty()) {
      size--;
    }
    return line.subList(0, size);
  }

  private List<String> select(List<String> line, List<Integer> places, int row) {
    if (line.size() != header.size()) {
      throw new IllegalArgumentException(
          "row %d has %d values, but there are %d columns."
              .formatted(row, line.size(), header.size()));
    }
    return new ArrayList<>(places.stream().map(line::get).toList());
  }
}
