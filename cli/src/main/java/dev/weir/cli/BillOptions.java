package dev.weir.cli;

import dev.weir.cli.bill.Bill;
import dev.weir.cli.bill.BillCsv;
import dev.weir.cli.bill.MisreadVersions;
import dev.weir.core.format.FormatFeature;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.JobHistory;
import dev.weir.engine.SchemaArchive;
import dev.weir.engine.bill.MissingSchemaCheck;
import dev.weir.engine.table.PastRows;
import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags, the refusals and the output that {@code recount} and {@code bill} share. */
final class BillOptions {

  /** Gives totals that together cover a bill. */
  interface Source {
    List<ExactTotals> totalsOf(KafkaSettings kafka, JobHistory history, Bill bill);
  }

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

  /** Gives the exit code. */
  int print(Source source) {
    try {
      return bill(source);
    } catch (OutOfMemoryError e) {
      throw new SetupException(
          "The groups and their names do not fit the heap. Bill a shorter time, or give it a larger"
              + " one, such as WEIR_JAVA_OPTS=-Xmx4g.");
    }
  }

  private int bill(Source source) {
    long askedFromMs = TimeArguments.parseMs("--from", from);
    long askedToMs = TimeArguments.parseMs("--to", to);
    KafkaSettings settings = kafka.connect();
    JobHistory stored = RunningJobOptions.history(settings, jobOptions.topics());
    var misread = new MisreadVersions(stored, queryName, askedFromMs, askedToMs);
    boolean believesResults = !misread.exist() || accepted.contains(ShortfallCause.MISREAD);
    JobHistory history = believesResults ? stored : misread.readRightly();
    SchemaArchive.restore(settings, history);
    PastRows.offer(settings, history);
    SchemaArchive.doNotWaitForFormerRegistries(history);
    Bill bill = Bill.of(history, queryName, askedFromMs, askedToMs);
    List<ExactTotals> totals =
        believesResults
            ? source.totalsOf(settings, history, bill)
            : readInstead(settings, bill, misread.why());
    double tolerance = history.job(history.latest()).tolerance();
    var shortfalls = new BillShortfalls(totals);
    if (shortfalls.needsSources(tolerance, accepted)) {
      totals = readInstead(settings, bill, "may overstate what one of the sources has lost");
    } else if (!FormatFeature.LATE_TIMES.isIn(history.at(bill.range().fromMs()).format())
        && shortfalls.needsLateTimes(tolerance, accepted)) {
      totals = readInstead(settings, bill, "before job format 4 do not give late events' times");
    }
    judge(settings, history, totals, tolerance);
    if (bill.spansAnEdit()) {
      System.err.println(
          "weir: The query was edited in this time. Its columns are computed as in the last window.");
    }
    if (totals.stream().anyMatch(ExactTotals::hasSketches)) {
      System.err.println(
          "weir: Every event was read, but percentiles are within 0.8% and distinct counts within"
              + " 2.6% at 95%, since they come from sketches. A percentile between a negative and"
              + " a positive value is within 0.8% of the larger of their sizes.");
    }
    noteLeftOut(bill.leftOut());
    return BillCsv.print(bill, totals, System.out) ? 0 : 1;
  }

  private static List<ExactTotals> readInstead(KafkaSettings settings, Bill bill, String why) {
    System.err.printf(
        "weir: Reading the input, since results %s. With --accept, results are enough.%n", why);
    return bill.recount(settings);
  }

  /** Refuses a bill that may be too short, and otherwise says what it lacks. */
  private void judge(
      KafkaSettings settings, JobHistory history, List<ExactTotals> totals, double tolerance) {
    if (!unknownSchemasAreInvalid) {
      MissingSchemaCheck.require(settings, history, totals);
    }
    BillShortfalls shortfalls = new BillShortfalls(totals);
    shortfalls.requireWithin(tolerance, accepted);
    shortfalls.all().forEach(each -> System.err.println("weir: " + each.explanation()));
  }

  private static void noteLeftOut(List<String> columns) {
    if (!columns.isEmpty()) {
      System.err.printf(
          "weir: %s are left out, since the job did not have them as they are now throughout this time.%n",
          columns);
    }
  }
}
