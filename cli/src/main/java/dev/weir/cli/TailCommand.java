package dev.weir.cli;

import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummarizer;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "tail",
    description = "Follow a job's results: a line for each window, or for each row.",
    sortOptions = false,
    footer = "A delay is from the window's end, so it includes any lateness.")
final class TailCommand implements Runnable {

  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private RunningJobOptions jobOptions;

  @Option(names = "--query", paramLabel = "NAME", description = "Default: the job's first.")
  private String queryName;

  // Shows each group's values. Off because a window can have thousands of rows; turn it on, with
  // --where, to follow some groups. No gain was measured, and there is no journal entry.
  @Option(names = "--rows", description = "Print rows.")
  private boolean rows;

  @Option(
      names = "--where",
      paramLabel = "FIELD=VALUE",
      description = "Print the rows of these groups only. May be repeated.")
  private Map<String, String> where = new LinkedHashMap<>();

  // Shows past windows too. Off because they can be many; turn it on to look back. No gain was
  // measured, and there is no journal entry.
  @Option(names = "--from-start", description = "Begin with the oldest result, not the latest.")
  private boolean fromStart;

  @Option(names = "--windows", paramLabel = "N", description = "Stop after this many windows.")
  private long windows = Long.MAX_VALUE;

  // Gives output that a program can read. Off because people read the default; turn it on in
  // scripts. No gain was measured, and there is no journal entry.
  @Option(names = "--json", description = "Print the records as they are in the topic, one a line.")
  private boolean json;

  private final PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);

  @Override
  public void run() {
    KafkaSettings kafka = kafkaOptions.connect();
    Job job = jobOptions.awaitManifest(kafka).job();
    Query query = choose(job);
    rows |= !where.isEmpty();
    if (!json && !rows) {
      out.println(WindowSummary.HEADING);
    }
    long slideMs = ResultSchedule.of(job, query).slideMs();
    long fromMs = fromStart ? 0 : System.currentTimeMillis() - slideMs - query.deadlineMs();
    try (CommittedRecordReader<RawResultRecord> feed =
        !rows
            ? CommittedRecordReader.ofBlocks(kafka, jobOptions.topics().results(), fromMs)
            : new CommittedRecordReader<>(
                kafka, jobOptions.topics().results(), fromMs, RawResultRecord::parseWithMarks)) {
      follow(feed, query);
    }
  }

  private void follow(CommittedRecordReader<RawResultRecord> feed, Query query) {
    WindowSummarizer summaries = new WindowSummarizer();
    long seen = 0;
    // An error on standard output is how a closed pipe shows, as in `weir tail | head`.
    while (!System.out.checkError()) {
      for (RawResultRecord result : feed.poll()) {
        if (!result.query().equals(query.name())) {
          continue;
        }
        if (result.isLateMark()) {
          out.println(json ? result.text() : result.markLine());
        } else {
          Optional<WindowSummary> completed = summaries.add(result);
          print(result, completed);
          if (completed.isPresent() && ++seen >= windows) {
            return;
          }
        }
      }
    }
  }

  private void print(RawResultRecord result, Optional<WindowSummary> completed) {
    if (rows && result.matches(where)) {
      out.println(json ? result.text() : result.line());
    } else if (json && !result.isRow() && result.block().isEmpty()) {
      out.println(result.text());
    } else if (!json && !rows) {
      completed.map(WindowSummary::line).ifPresent(out::println);
    }
  }

  private Query choose(Job job) {
    Query query = RunningJobOptions.query(job, queryName);
    List<String> fields = job.groupFields(query.stated()).stream().map(Field::name).toList();
    if (!fields.containsAll(where.keySet())) {
      throw new SetupException(
          "--where takes the fields that the query groups by: " + fields + ".");
    }
    return query;
  }
}
