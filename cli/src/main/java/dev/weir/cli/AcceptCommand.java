package dev.weir.cli;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.loss.InputDoubt;
import dev.weir.engine.LogClock;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaMissNotes;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.engine.loss.InputInspection;
import dev.weir.engine.read.InputSourceFactory;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "accept",
    description =
        "Take the log as it is for a time in doubt, so that it is recounted and can be billed.",
    sortOptions = false,
    footer = "It needs no node, and exits 0 even if no time is in doubt.")
final class AcceptCommand implements Callable<Integer> {

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private RunningJobOptions jobOptions;

  @Option(names = "--from", paramLabel = "TIME", description = "Earlier time stays in doubt.")
  private String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Later time stays in doubt.")
  private String to;

  @Option(
      names = "--unverified",
      paramLabel = "QUERY",
      description =
          "Instead, take as they are the results of this query that an earlier release may have"
              + " got wrong. They get their bounds back, and are billed. This cannot be undone.")
  private String unverifiedQuery;

  @Option(
      names = "--late-input",
      description =
          "Instead, take it that the input which came in that time, and which no node has fully"
              + " counted, had no late events. Earlier totals in event time get their bounds back,"
              + " and are billed. This cannot be undone.")
  private boolean isOfLateInput;

  @Override
  public Integer call() {
    long fromMs = from == null ? 0 : TimeArguments.parseMs("--from", from);
    long endMs = to == null ? Long.MAX_VALUE : TimeArguments.parseMs("--to", to) + 1;
    if (endMs <= fromMs) {
      throw new SetupException("--to is before --from.");
    }
    if (isOfLateInput && unverifiedQuery != null) {
      throw new SetupException(
          "Give --late-input or --unverified, and then run it with the other.");
    }
    KafkaSettings kafka = kafkaOptions.connect();
    JobHistory history = RunningJobOptions.history(kafka, jobOptions.topics());
    UnverifiedWindows unverified = history.unverified();
    if (unverifiedQuery != null) {
      acceptResults(kafka, unverified, fromMs, endMs);
      return 0;
    } else if (isOfLateInput) {
      acceptLateInput(
          kafka, fromMs, Math.min(endMs, byLogClock(kafka, (admin, clock) -> clock.nowMs())));
      return 0;
    }
    List<InputDoubt> accepted = accept(kafka, fromMs, endMs);
    accepted.forEach(doubt -> System.out.printf("Accepted the log as it is %s.%n", doubt));
    if (accepted.isEmpty()) {
      System.out.println(
          from == null && to == null ? "No time is in doubt." : "None of that time is in doubt.");
    }
    unverified.spans().stream()
        .map(UnverifiedWindows.Span::query)
        .distinct()
        .filter(query -> !unverified.in(query, fromMs, endMs).isEmpty())
        .forEach(
            query ->
                System.err.printf(
                    "weir: An earlier release's results of query %1$s stay unverified. To accept"
                        + " those, use --unverified %1$s.%n",
                    query));
    if (history.versions().stream()
        .flatMap(version -> history.outline(version).queries().stream())
        .anyMatch(Query::isInEventTime)) {
      System.err.println(
          "weir: Input that is lost for good may have held late events of earlier totals. To"
              + " accept that too, use --late-input.");
    }
    return 0;
  }

  private void acceptLateInput(KafkaSettings kafka, long fromMs, long endMs) {
    if (endMs <= fromMs) {
      throw new SetupException("--from is in the future. Accept input once it has come.");
    }
    write(kafka, UnverifiedWindows.Acceptance.ofLateInput(fromMs, endMs));
    System.out.printf(
        "Accepted that the input from %s to %s had no late events but those that are counted.%n",
        from == null ? "the job's start" : Instant.ofEpochMilli(fromMs),
        Instant.ofEpochMilli(endMs));
  }

  private void write(KafkaSettings kafka, UnverifiedWindows.Acceptance acceptance) {
    try (var producer = kafka.promptProducer()) {
      KafkaFutures.await(producer.send(acceptance.toRecord(jobOptions.topics())));
    } catch (KafkaException e) {
      throw new SetupException("Cannot accept: " + e.getMessage(), e);
    }
  }

  private void acceptResults(
      KafkaSettings kafka, UnverifiedWindows unverified, long fromMs, long endMs) {
    List<UnverifiedWindows.Span> spans = unverified.in(unverifiedQuery, fromMs, endMs);
    if (spans.isEmpty()) {
      System.out.printf(
          "No query called %s has unverified results in that time.%n", unverifiedQuery);
      return;
    }
    write(
        kafka,
        new UnverifiedWindows.Acceptance(JobManifest.FORMAT, unverifiedQuery, fromMs, endMs));
    System.out.printf(
        "Accepted the results of %s as they are, although an earlier release may have misread %s.%n",
        unverifiedQuery, UnverifiedWindows.causesOf(spans));
  }

  private List<InputDoubt> accept(KafkaSettings kafka, long fromMs, long endMs) {
    Job job = jobOptions.manifest(kafka).job();
    return byLogClock(
        kafka,
        (admin, clock) -> {
          try (var input =
              new InputInspection(
                  kafka, admin, job, sourcesLeft(admin, job), clock::nowMs, PATIENCE)) {
            acceptSchemas(kafka, fromMs, endMs);
            List<InputDoubt> accepted = input.accept(fromMs, endMs);
            if (input.isMoving()) {
              System.err.println(
                  "weir: No node has run since the load, so the time from now until one does will be in"
                      + " doubt too. Accept that once they run.");
            }
            return accepted;
          }
        });
  }

  /** This machine's clock may be ahead, and would then accept losses that have yet to happen. */
  private <T> T byLogClock(KafkaSettings kafka, BiFunction<Admin, LogClock, T> action) {
    JobManifest manifest = jobOptions.manifest(kafka);
    try (Admin admin = ProvenAdmin.of(kafka)) {
      LogClock clock = InputSourceFactory.clock(kafka, admin, manifest.job(), manifest.byArrival());
      WorkerThread ticking = new WorkerThread("clock", clock, new CompletableFuture<>());
      try {
        clock.awaitFirstReading();
        return action.apply(admin, clock);
      } finally {
        ticking.abandon();
      }
    } catch (KafkaException e) {
      throw new SetupException("Cannot accept: " + e.getMessage(), e);
    }
  }

  private void acceptSchemas(KafkaSettings kafka, long fromMs, long endMs) {
    var notes = new SchemaMissNotes(kafka, RunningJobOptions.history(kafka, jobOptions.topics()));
    List<Long> windows = notes.accept(fromMs, endMs);
    if (!windows.isEmpty()) {
      System.out.printf(
          "Accepted the schemas that the registry has not confirmed, in %d windows from %s.%n",
          windows.size(), Instant.ofEpochMilli(windows.get(0)));
    }
  }

  /** A source whose topic has been deleted has no log to accept. */
  private static long sourcesLeft(Admin admin, Job job) {
    long left = 0;
    for (int source = 0; source < job.topics().size(); source++) {
      String topic = job.topics().get(source);
      try {
        KafkaFutures.await(admin.describeTopics(List.of(topic)).allTopicNames());
        left |= 1L << source;
      } catch (UnknownTopicOrPartitionException deleted) {
        System.err.printf("weir: topic %s does not exist, and is passed over.%n", topic);
      }
    }
    return left;
  }
}
