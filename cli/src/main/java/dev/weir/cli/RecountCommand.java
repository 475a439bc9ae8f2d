package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.compose.ComposedWindowBill.Period;
import dev.weir.core.job.Field;
import dev.weir.core.job.Measure;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.CompiledJobVersions;
import dev.weir.engine.JobHistory;
import dev.weir.engine.SchemaArchive;
import dev.weir.engine.recount.ComposedRangeRecount;
import dev.weir.engine.recount.MissingSchemaCheck;
import dev.weir.engine.recount.RecountRangeByJobVersion;
import dev.weir.gateway.http.CsvFormat;
import dev.weir.kafka.KafkaSettings;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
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

  // Gives a bill that junk schema ids would otherwise get refused; the gain was not measured. Off
  // because the bill is short if such a schema is real but lost or late. Turn it on once you know
  // that the ids are junk. See journal/bug-unknown-schema.md.
  @Option(
      names = "--unknown-schemas-are-invalid",
      description =
          "Take events whose schema the registry lacks for junk, even if no result shows that they were.")
  private boolean unknownSchemasAreInvalid;

  @Option(
      names = "--accept",
      split = ",",
      paramLabel = "CAUSE",
      description =
          "Print the bill however many events it lacks for these causes: ${COMPLETION-CANDIDATES}.")
  private List<ShortfallCause> accepted = new ArrayList<>();

  @Override
  public Integer call() {
    try {
      return bill();
    } catch (OutOfMemoryError e) {
      throw new SetupException(
          "The groups and their names do not fit the heap. Bill a shorter time, or give it a larger"
              + " one, such as WEIR_JAVA_OPTS=-Xmx4g.");
    }
  }

  private int bill() {
    long askedFromMs = TimeArguments.parseMs("--from", from);
    long askedToMs = TimeArguments.parseMs("--to", to);
    KafkaSettings settings = kafka.connect();
    JobHistory history = RunningJobOptions.history(settings, jobOptions.topics());
    SchemaArchive.restore(settings, history);
    SchemaArchive.doNotWaitForFormerRegistries(history);
    String name =
        queryName != null ? queryName : history.jobAt(askedToMs - 1).queries().get(0).name();
    if (history.versions().stream().noneMatch(version -> history.outline(version).composes(name))) {
      return print(
          settings,
          history,
          new RecountRangeByJobVersion(history, queryName, askedFromMs, askedToMs));
    }
    var bill =
        new ComposedWindowBill(
            new CompiledJobVersions(() -> history), name, askedFromMs, askedToMs);
    if (bill.isPlain()) {
      return print(
          settings,
          history,
          new RecountRangeByJobVersion(history, name, bill.fromMs(), bill.toMs()));
    }
    List<ExactTotals> totals = ComposedRangeRecount.recount(settings, history, bill);
    judge(settings, history, totals);
    if (bill.spansAnEdit()) {
      System.err.println(
          "weir: The query was edited in this time. Its columns are computed as in the last window.");
    }
    noteLeftOut(bill.leftOut());
    return print(bill.groupFields(), bill.columns(), bill.periods(totals));
  }

  private int print(KafkaSettings settings, JobHistory history, RecountRangeByJobVersion bill) {
    ExactTotals totals = bill.recount(settings);
    judge(settings, history, List.of(totals));
    noteLeftOut(bill.leftOut());
    return print(
        bill.job().groupFields(bill.query()),
        bill.query().measures().stream().map(Measure::name).toList(),
        List.of(new Period(bill.fromMs(), bill.toMs(), totals.rows())));
  }

  /** Refuses a bill that may be too short, and otherwise says what it lacks. */
  private void judge(KafkaSettings settings, JobHistory history, List<ExactTotals> totals) {
    if (!unknownSchemasAreInvalid) {
      MissingSchemaCheck.require(settings, history, totals);
    }
    BillShortfalls shortfalls = new BillShortfalls(totals);
    shortfalls.requireWithin(history.job(history.latest()).tolerance(), accepted);
    shortfalls.all().forEach(each -> System.err.println("weir: " + each.explanation()));
  }

  private static void noteLeftOut(List<String> columns) {
    if (!columns.isEmpty()) {
      System.err.printf(
          "weir: %s are left out, since the job did not have them as they are now throughout this time.%n",
          columns);
    }
  }

  /** Gives the exit code, which is 1 unless all of it could be written. */
  private static int print(List<Field> fields, List<String> columns, List<Period> periods) {
    StringJoiner header = new StringJoiner(",", "", "\n").add("from,to");
    fields.forEach(field -> header.add(CsvFormat.heading(field.name())));
    columns.forEach(column -> header.add(CsvFormat.heading(column)));
    PrintWriter out =
        new PrintWriter(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
    out.print(header);
    for (Period period : periods) {
      String range =
          Instant.ofEpochMilli(period.fromMs()) + "," + Instant.ofEpochMilli(period.toMs());
      period.rows().entrySet().stream()
          .map(row -> line(range, fields, row.getKey(), row.getValue()))
          .sorted()
          .forEach(out::print);
    }
    return out.checkError() || System.out.checkError() ? 1 : 0;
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
