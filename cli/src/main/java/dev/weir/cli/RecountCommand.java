package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.recount.ExactTotals;
import dev.weir.engine.JobHistory;
import dev.weir.engine.recount.BilledRange;
import dev.weir.gateway.http.CsvFormat;
import dev.weir.kafka.KafkaSettings;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "recount",
    description = "Compute past windows exactly from the log, and print their totals as CSV.")
final class RecountCommand implements Callable<Integer> {

  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private RunningJobOptions jobOptions = new RunningJobOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "Only windows that start at or after this.")
  private String from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TIME",
      description = "Only windows that start before this.")
  private String to;

  @Option(names = "--query", paramLabel = "NAME", description = "Default: the job's first.")
  private String queryName;

  @Override
  public Integer call() {
    long askedFromMs = TimeArguments.parseMs("--from", from);
    long askedToMs = TimeArguments.parseMs("--to", to);
    KafkaSettings settings = kafka.connect();
    JobHistory history = RunningJobOptions.history(settings, jobOptions.topics());
    BilledRange bill = new BilledRange(history, queryName, askedFromMs, askedToMs);
    ExactTotals totals = bill.recount(settings);
    String range = Instant.ofEpochMilli(bill.fromMs()) + "," + Instant.ofEpochMilli(bill.toMs());
    boolean printed = print(bill.job(), bill.query(), range, totals);
    if (!bill.leftOut().isEmpty()) {
      System.err.printf(
          "weir: %s are left out, since the job did not have them as they are now throughout this time.%n",
          bill.leftOut());
    }
    if (totals.invalid() > 0) {
      System.err.printf(
          "weir: %d of the %d events are invalid, and add nothing to sums.%n",
          totals.invalid(), totals.events());
    }
    return printed ? 0 : 1;
  }

  /** Says whether all of it could be written. */
  private static boolean print(Job job, Query query, String range, ExactTotals totals) {
    List<Field> fields = job.groupFields(query);
    StringJoiner header = new StringJoiner(",", "", "\n").add("from,to");
    fields.forEach(field -> header.add(field.name()));
    query.measures().forEach(measure -> header.add(measure.name()));
    PrintWriter out =
        new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
    out.print(header);
    totals.rows().entrySet().stream()
        .map(row -> line(range, fields, row.getKey(), row.getValue()))
        .sorted()
        .forEach(out::print);
    return !out.checkError() && !System.out.checkError();
  }

  private static String line(
      String range, List<Field> fields, List<String> group, List<BigDecimal> values) {
    StringJoiner line = new StringJoiner(",", "", "\n").add(range);
    for (int i = 0; i < fields.size(); i++) {
      line.add(CsvFormat.cell(fields.get(i), fields.get(i).literal(group.get(i))));
    }
    values.forEach(
        value -> line.add(value == null ? "" : value.stripTrailingZeros().toPlainString()));
    return line.toString();
  }
}
