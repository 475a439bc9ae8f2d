package dev.weir.cli.adhoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.adhoc.AdHocAnswer;
import dev.weir.core.compose.AdHocQuery;
import dev.weir.core.job.Field;
import dev.weir.gateway.http.CsvFormat;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints an answer as a bill is printed, but with each measure's bound beside it. */
public final class AnswerCsv {

  private AnswerCsv() {}

  /** Says whether all of it could be written. */
  public static boolean print(AdHocQuery query, AdHocAnswer answer, PrintStream to) {
    PrintWriter out = new PrintWriter(new BufferedWriter(new OutputStreamWriter(to, UTF_8)));
    List<Field> fields = query.groupFields();
    StringJoiner header = new StringJoiner(",", "", "\n").add("from,to");
    fields.forEach(field -> header.add(CsvFormat.heading(field.name())));
    query.columns().stream()
        .flatMap(name -> Stream.of(name, name + "_low", name + "_high"))
        .forEach(name -> header.add(CsvFormat.heading(name)));
    out.print(query.isSelective() ? header.add("uncertain") : header);
    answer
        .rows()
        .forEach(
            (period, rows) -> {
              String times =
                  Instant.ofEpochMilli(period.fromMs()) + "," + Instant.ofEpochMilli(period.toMs());
              Stream<String> lines = rows.stream().map(row -> line(query, fields, row));
              (query.isOrdered() ? lines : lines.sorted()).forEach(line -> out.print(times + line));
            });
    return !out.checkError() && !to.checkError();
  }

  private static String line(AdHocQuery query, List<Field> fields, AdHocQuery.Row row) {
    StringJoiner line = new StringJoiner(",", "", "\n").add("");
    groupCells(fields, row).forEach(line::add);
    for (AdHocQuery.Value value : row.values()) {
      line.add(cell(value.estimate())).add(cell(value.low())).add(cell(value.high()));
    }
    return (query.isSelective() ? line.add(String.valueOf(row.uncertain())) : line).toString();
  }

  static Stream<String> groupCells(List<Field> fields, AdHocQuery.Row row) {
    return IntStream.range(0, fields.size())
        .mapToObj(i -> CsvFormat.cell(fields.get(i), fields.get(i).literal(row.group().get(i))));
  }

  private static String cell(BigDecimal value) {
    return value == null ? "" : value.stripTrailingZeros().toPlainString();
  }
}
