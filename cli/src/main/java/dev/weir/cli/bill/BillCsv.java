package dev.weir.cli.bill;

import dev.weir.core.job.Field;
import dev.weir.core.recount.ExactTotals;
import dev.weir.gateway.http.CsvFormat;
import dev.weir.gateway.store.ExactSums.Stretch;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Prints a bill, with the lines of each period in order. */
public final class BillCsv implements Bill.Rows {

  private final List<Field> fields;
  private final PrintWriter out;
  private final List<String> lines = new ArrayList<>();
  private String header;
  private Stretch period;

  private BillCsv(List<Field> fields, PrintStream to) {
    this.fields = fields;
    out = new PrintWriter(new BufferedWriter(new OutputStreamWriter(to, StandardCharsets.UTF_8)));
  }

  /** Says whether all of it could be written. */
  public static boolean print(Bill bill, List<ExactTotals> totals, PrintStream to) {
    BillCsv csv = new BillCsv(bill.groupFields(), to);
    StringJoiner header = new StringJoiner(",", "", "\n").add("from,to");
    csv.fields.forEach(field -> header.add(CsvFormat.heading(field.name())));
    bill.columns().forEach(column -> header.add(CsvFormat.heading(column)));
    csv.header = header.toString();
    bill.forEachRow(totals, csv);
    csv.endPeriod();
    return !csv.out.checkError() && !to.checkError();
  }

  @Override
  public void take(long fromMs, long toMs, List<String> group, List<BigDecimal> values) {
    if (period != null && !period.equals(new Stretch(fromMs, toMs))) {
      endPeriod();
    }
    period = new Stretch(fromMs, toMs);
    StringJoiner line = new StringJoiner(",", "", "\n").add("");
    for (int i = 0; i < fields.size(); i++) {
      line.add(CsvFormat.cell(fields.get(i), fields.get(i).literal(group.get(i))));
    }
    values.forEach(
        value -> line.add(value == null ? "" : value.stripTrailingZeros().toPlainString()));
    lines.add(line.toString());
  }

  /** The header waits for the first period, so that running out of memory prints nothing. */
  private void endPeriod() {
    out.print(header);
    header = "";
    if (period != null) {
      String times =
          Instant.ofEpochMilli(period.fromMs()) + "," + Instant.ofEpochMilli(period.toMs());
      lines.stream().sorted().forEach(line -> out.print(times + line));
      lines.clear();
    }
  }
}
