package dev.weir.lab.firehose;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.KafkaOptions;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.subscribers.VisitorsCommand;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir firehose}. See docs/internals/testing.md. */
@Command(
    name = "firehose",
    description = "Send a large load for little CPU, and judge the results as they come.",
    subcommands = {
      FirehoseCommand.MakeTopics.class,
      FirehoseCommand.RunPump.class,
      FirehoseCommand.RunJudge.class,
      ClientCommand.class,
      PartialsCommand.class,
      VisitorsCommand.class
    })
public final class FirehoseCommand {

  private FirehoseCommand() {}

  private static KafkaSettings ensureTopics(KafkaOptions options, LoadOptions load)
      throws InterruptedException {
    load.check();
    KafkaSettings kafka = options.connect();
    load.input().ensure(kafka);
    load.truth().ensure(kafka);
    return kafka;
  }

  @Command(name = "topic", description = "Create the input topic, and the one for the truth.")
  static final class MakeTopics implements Callable<Integer> {
    @Mixin private KafkaOptions kafka = new KafkaOptions();
    @Mixin private LoadOptions load = new LoadOptions();

    // Spares the brokers that lead the hottest partitions, which were saturated without it. Off
    // because it is not how Kafka places partitions; turn it on for hashed keys on many brokers.
    // Its gain was not measured alone; see journal/runs/full-size.md.
    @Option(
        names = "--balance",
        description = "Give the brokers equal loads, and not equal numbers of partitions.")
    private boolean balance;

    @Override
    public Integer call() throws InterruptedException {
      if (balance) {
        load.check();
        load.input().ensure(kafka.connect(), load.partitionLoads());
      }
      ensureTopics(kafka, load);
      return 0;
    }
  }

  @Command(name = "pump", description = "Send the load, and write each window's true sums.")
  static final class RunPump implements Callable<Integer> {
    @Spec private CommandSpec spec;
    @Mixin private KafkaOptions kafka = new KafkaOptions();
    @Mixin private LoadOptions load = new LoadOptions();

    @Option(
        names = "--start",
        paramLabel = "SECONDS",
        description = "Since the epoch; the same for all pumps. Default: the next window.")
    private Long start;

    @Option(
        names = "--broker",
        paramLabel = "ID",
        description = "Feed only this broker's partitions. Default: all.")
    private Integer broker;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
      try (LoadPump pump = new LoadPump(ensureTopics(kafka, load), load)) {
        pump.run(
            broker == null ? OptionalInt.empty() : OptionalInt.of(broker),
            start == null ? OptionalLong.empty() : OptionalLong.of(1000 * start),
            spec.commandLine().getOut());
      }
      return 0;
    }
  }

  @Command(
      name = "judge",
      description = {
        "Print a line for each window and job until the load ends, and then a summary.",
        "Exits with 0 if every promise held, and with 1 if not."
      })
  static final class RunJudge implements Callable<Integer> {
    private static final long POLL_MS = 100;

    @Spec private CommandSpec spec;
    @Mixin private KafkaOptions kafka = new KafkaOptions();
    @Mixin private LoadOptions load = new LoadOptions();

    @Option(
        names = "--jobs",
        split = ",",
        paramLabel = "NAMESPACE",
        description = "Pacing jobs that read the topic. Default: weir.")
    private List<String> jobs = List.of("weir");

    @Option(names = "--seconds", paramLabel = "N", description = "Stop by then. Default: a day.")
    private long seconds = 86_400;

    @Option(
        names = "--judges",
        paramLabel = "N",
        description = "So many take the windows in turn. One needs 18 s for a million rows.")
    private int judges = 1;

    @Option(names = "--turn", paramLabel = "I", description = "This judge's, from 0.")
    private int turn;

    @Option(
        names = "--from",
        paramLabel = "SECONDS",
        description =
            "Since the epoch. Judge a load that has ended, from the window that starts then. Times are the brokers' stamps.")
    private Long from;

    @Option(
        names = "--until",
        paramLabel = "SECONDS",
        description = "Since the epoch. Stop with the window that ends then.")
    private long until = Integer.MAX_VALUE;

    // Times one client thread, which is enough for blocks. Off because one thread cannot parse a
    // million JSON rows by the deadline. See journal/decisions/rows-to-batches.md.
    @Option(names = "--one-consumer", description = "Read all shards on one thread.")
    private boolean hasOneConsumer;

    // Spares the brokers a copy of each result while a client is timed. Off because a judge then
    // cannot tell what is late. See journal/decisions/rows-in-order-of-counts.md.
    @Option(
        names = "--untimed",
        description = "Read only between closes, and give the brokers' stamps as times.")
    private boolean isUntimed;

    // Turns a late or incomplete window into a failure. Off because both are allowed, if flagged,
    // under faults; turn it on for a run that has none. No gain was measured; see
    // journal/experiments/testing/firehose.md.
    @Option(names = "--strict", description = "Fail also if a window is late or misses input.")
    private boolean strict;

    // Gives output that a program can read. Off because people read the default; turn it on in
    // scripts. No gain was measured, and there is no journal entry.
    @Option(names = "--json", description = "Print a JSON object on each line.")
    private boolean json;

    private ResultJudge.Timing timing() {
      if (from != null) {
        return ResultJudge.Timing.AFTERWARDS;
      } else if (isUntimed) {
        return ResultJudge.Timing.BROKERS_STAMPS;
      }
      return hasOneConsumer
          ? ResultJudge.Timing.ONE_CONSUMER
          : ResultJudge.Timing.CONSUMER_FOR_EACH_SHARD;
    }

    @Override
    public Integer call() throws InterruptedException {
      long stopMs = System.currentTimeMillis() + 1000 * seconds;
      List<WindowReport> reports = new ArrayList<>();
      try (ResultJudge judge =
          new ResultJudge(
              kafka.connect(),
              load.topic,
              jobs,
              load.pumps,
              timing(),
              from == null ? System.currentTimeMillis() : 1000 * from,
              this::isMine)) {
        if (!json) {
          out().println(WindowReport.HEADING);
        }
        while (!judge.isFinished()
            && !judge.hasReached(1000 * until)
            && System.currentTimeMillis() < stopMs) {
          for (WindowReport report : judge.poll()) {
            reports.add(report);
            print(Map.of("window", report), report.toText());
          }
          Thread.sleep(POLL_MS);
        }
        boolean passed = true;
        for (String job : jobs) {
          passed &= summarise(job, reports, judge.strays(job));
        }
        return passed ? 0 : 1;
      }
    }

    private boolean isMine(long windowMs) {
      return windowMs < 1000 * until && windowMs / WindowReport.WINDOW_MS % judges == turn;
    }

    private boolean summarise(String job, List<WindowReport> reports, List<String> strays) {
      WindowReportSummary summary =
          WindowReportSummary.of(
              reports.stream().filter(report -> report.job().equals(job)).toList(), strays);
      boolean passed =
          summary.breaches().isEmpty() && !(strict && summary.late() + summary.missing() > 0);
      StringBuilder text = new StringBuilder(passed ? "PASS " : "FAIL ");
      text.append(job).append(", ").append(summary.toText());
      summary.breaches().forEach(breach -> text.append("\n  ").append(breach));
      print(Map.of("job", job, "passed", passed, "summary", summary), text.toString());
      return passed;
    }

    private void print(Map<String, Object> object, String text) {
      out().println(json ? new String(JsonRecords.write(object), UTF_8) : text);
    }

    private PrintWriter out() {
      return spec.commandLine().getOut();
    }
  }
}
