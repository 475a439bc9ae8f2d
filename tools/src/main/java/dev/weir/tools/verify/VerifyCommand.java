package dev.weir.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.KafkaOptions;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.truth.InputCensus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir verify}. */
@Command(
    name = "verify",
    description = {
      "Compute exact answers from the log, and check the results against every promise.",
      "Exits with 0 if they all hold, and with 1 if not."
    })
public final class VerifyCommand implements Callable<Integer> {

  private static final String STANDARD_OUTPUT = "-";

  @Spec private CommandSpec spec;
  @Mixin private KafkaOptions kafkaOptions;

  @Option(
      names = "--job",
      paramLabel = "FILE",
      description =
          "Default: the pacing example. If Weir has run in its namespace, the job that ran is used.")
  private Path jobFile;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "Verify the job that ran in this namespace, with no need for its file.")
  private String namespace;

  @Option(names = "--results", paramLabel = "TOPIC", description = "Default: the job's own.")
  private String results;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = Time.class,
      description = "Leave out windows that start before this, in epoch ms or ISO 8601.")
  private OptionalLong from = OptionalLong.empty();

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = Time.class,
      description = "Leave out windows that end after this, and demand all the others.")
  private OptionalLong to = OptionalLong.empty();

  // Lets results be checked that have no meaningful timing or counts. Off because it leaves
  // promises unchecked; turn it on for a replay or another engine. No gain was measured; see
  // journal/experiments/testing/verifier.md.
  @Option(
      names = "--values-only",
      description =
          "Do not check gaps, timing or counts of events: for a replay or another engine.")
  private boolean valuesOnly;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for results that are overdue. Default: ${DEFAULT-VALUE}.")
  private long waitSeconds = Verifier.Options.EVERYTHING.patience().toSeconds();

  @Option(
      names = "--wait-for-recounts",
      paramLabel = "SECONDS",
      description = "Demand every recount that is due, and wait this long for them.")
  private Optional<Long> recountSeconds = Optional.empty();

  // Saves a second reading of the input; the gain was not measured. Off because bills then go
  // unchecked. Turn it on for a very large log. There is no journal entry.
  @Option(
      names = "--no-bill",
      description = "Do not check what recount makes of the windows, which reads the input again.")
  private boolean noBill;

  @Option(
      names = "--acks",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Check that the log still holds what generate --acks recorded.")
  private List<Path> acks = List.of();

  @Option(
      names = "--json",
      arity = "0..1",
      fallbackValue = STANDARD_OUTPUT,
      paramLabel = "FILE",
      description = "Write the report as JSON to a file or, with none, in place of the text.")
  private String json;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      converter = WorkShare.Converter.class,
      description = "With --save, read one of N shares of the partitions, counting from 0.")
  private WorkShare part = WorkShare.WHOLE;

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Save the exact answers for --merge, and check nothing.")
  private Path save;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Take the exact answers from saved parts instead of from the log.")
  private List<Path> merge = List.of();

  private Function<ProcessBuilder, Process> billStarter = RecountProcess::startInNewJvm;

  /** For tests, which run each {@code weir recount} in their own JVM. */
  public void startBillsWith(Function<ProcessBuilder, Process> starter) {
    billStarter = starter;
  }

  /** Reads epoch milliseconds or an ISO 8601 instant. */
  static final class Time implements ITypeConverter<OptionalLong> {
    @Override
    public OptionalLong convert(String text) {
      return OptionalLong.of(
          text.matches("[0-9]+") ? Long.parseLong(text) : Instant.parse(text).toEpochMilli());
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    if (save == null && !part.equals(WorkShare.WHOLE)) {
      throw new SetupException("One part proves nothing. Add --save FILE, and --merge all parts.");
    }
    if (!merge.isEmpty() && (save != null || !acks.isEmpty())) {
      throw new SetupException("--merge reads no input. Give --save and --acks to each part.");
    }
    KafkaSettings kafka = kafkaOptions.connect();
    List<Verifier> versions = Verifier.ofEachVersion(kafka, job(kafka), options());
    if (versions.size() > 1 && (save != null || !merge.isEmpty())) {
      throw new SetupException(
          "The job was changed during this time. Give --from and --to within one version; 'weir apply --list' has them.");
    }
    if (save != null) {
      write(save, census(versions.get(0)));
      return 0;
    }
    AuditReport report = audit(versions.get(0));
    for (Verifier later : versions.subList(1, versions.size())) {
      report = report.followedBy(audit(later));
    }
    print(report);
    return report.passed() ? 0 : 1;
  }

  private AuditReport audit(Verifier verifier) throws InterruptedException {
    if (!merge.isEmpty()) {
      return verifier.audit(merge.stream().map(VerifyCommand::load).toList());
    }
    InputCensus census = census(verifier);
    AuditReport report = verifier.audit(List.of(census));
    return noBill || valuesOnly
        ? report
        : verifier.withBills(report, census, new RecountProcess(kafkaOptions, billStarter));
  }

  private Job job(KafkaSettings kafka) {
    if (namespace != null && jobFile != null) {
      throw new SetupException("A job file names its namespace. Give --job or --namespace.");
    }
    if (namespace != null) {
      return JobHistory.read(kafka, new TopicNames(namespace))
          .map(history -> history.job(history.latest()))
          .orElseThrow(
              () ->
                  new SetupException(
                      "No job has run in namespace " + namespace + ". Check --namespace."));
    }
    return JobFile.parse(jobFile == null ? JobFile.defaultText() : JobFile.read(jobFile));
  }

  private Verifier.Options options() {
    return new Verifier.Options(
        Optional.ofNullable(results),
        from,
        to,
        valuesOnly ? Audit.Scope.VALUES : Audit.Scope.EVERYTHING,
        Duration.ofSeconds(waitSeconds),
        recountSeconds.map(seconds -> new Verifier.RecountsOwed(Duration.ofSeconds(seconds), 0)));
  }

  private InputCensus census(Verifier verifier) throws InterruptedException {
    List<AckedRange> acked = acks.stream().flatMap(file -> AckedRange.read(file).stream()).toList();
    PrintWriter err = spec.commandLine().getErr();
    return verifier.census(
        part,
        acked,
        Math.max(1, threads),
        share -> err.printf("Read %.0f%% of the input%n", 100 * share).flush(),
        waitMs ->
            err.printf(
                    "Waiting %d s, until the last window's result is due. An earlier --to needs no wait%n",
                    (waitMs + 999) / 1000)
                .flush());
  }

  private void print(AuditReport report) {
    PrintWriter out = spec.commandLine().getOut();
    if (STANDARD_OUTPUT.equals(json)) {
      out.println(new String(JsonRecords.write(report), UTF_8));
      return;
    }
    ReportText.windows(report, out);
    ReportText.summary(report, out);
    if (json != null) {
      write(Path.of(json), report);
    }
  }

  private static InputCensus load(Path file) {
    try {
      return JsonRecords.read(read(file), InputCensus.class);
    } catch (UncheckedIOException e) {
      throw new SetupException(file + " is not a file from verify --save.", e);
    }
  }

  private static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new SetupException("Cannot read " + file + ". Check the path.", e);
    }
  }

  private static void write(Path file, Object value) {
    try {
      Files.write(file, JsonRecords.write(value));
    } catch (IOException e) {
      throw new SetupException("Cannot write " + file + ". Check the path.", e);
    }
  }
}
