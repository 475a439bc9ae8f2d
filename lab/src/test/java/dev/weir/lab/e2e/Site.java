package dev.weir.lab.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.JobStatusSnapshot;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.WindowSummarizer;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.command.Commands;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/**
 * One test's own job and processes on the shared broker.
 *
 * <p>The job is the pacing example with a short window, so that tests are quick, and a long
 * deadline, so that a slow machine passes them too. A window that closes only when its deadline
 * comes is still caught, because it is then missing input.
 */
final class Site implements AutoCloseable {

  static final Duration PATIENCE = Duration.ofMinutes(2);
  static final long WINDOW_MS = 2000;

  private static final AtomicInteger SITES = new AtomicInteger();

  private final String name;
  private final KafkaSettings kafka;
  private final List<ChildProcess> children = new ArrayList<>();
  private final Path folder;
  private final String jobText;
  private final Path job;
  private Map<String, String> environment = Map.of();
  private boolean usesLauncher;
  private List<Object> connection;
  private volatile List<RawResultRecord> lastResults = List.of();

  Site(Path folder) {
    this(folder, "30s");
  }

  Site(Path folder, String deadline) {
    this(folder, deadline, JobFile.defaultText());
  }

  /** Runs a variant of the pacing example. */
  Site(Path folder, String deadline, String example) {
    this(folder, deadline, example, SharedKafka.get().settings());
  }

  /** The same on a cluster of the test's own. */
  Site(Path folder, String deadline, String example, KafkaSettings kafka) {
    this("site" + SITES.incrementAndGet(), folder, deadline, example, kafka);
  }

  /** The same job and names on another cluster. */
  Site on(KafkaSettings other, Path itsFolder) {
    return new Site(
        name, itsFolder, "2s", jobText.replace("\nnamespace: " + name + "\n", ""), other);
  }

  private Site(String name, Path folder, String deadline, String example, KafkaSettings kafka) {
    this.name = name;
    this.folder = folder;
    this.kafka = kafka;
    connection = List.of("--bootstrap", kafka.bootstrap());
    jobText =
        example
            .replaceAll("(topic:|FROM|TABLE) impressions", "$1 " + input())
            .replace("'10' SECOND", "'2' SECOND")
            .replace("deadline: 2s", "deadline: " + deadline)
            .concat("\nnamespace: " + name + "\n");
    job = write("job.yaml", jobText);
  }

  String input() {
    return name + "_events";
  }

  String jobText() {
    return jobText;
  }

  TopicNames topics() {
    return new TopicNames(name);
  }

  KafkaSettings kafka() {
    return kafka;
  }

  Path write(String file, String text) {
    try {
      return Files.writeString(folder.resolve(file), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the options that tell later commands how to reach Kafka. */
  void connectWith(Object... options) {
    connection = List.of(options);
  }

  /** Sets the heap of later commands, as in {@code 256m}. */
  void limitHeap(String size) {
    useJavaOptions("-Xmx" + size);
  }

  /** Gives flags to the JVMs of later commands. */
  void useJavaOptions(String flags) {
    environment = Map.of("WEIR_JAVA_OPTS", flags);
    useLauncher();
  }

  /** Adds to the class path of later commands. */
  void addClasses(Path more) {
    environment = Map.of("WEIR_CLASSPATH", more.toString());
    useLauncher();
  }

  /** Gives each later command a JVM of its own, even a short one. See {@link Commands}. */
  void useLauncher() {
    usesLauncher = true;
  }

  void createInput(int partitions, String timestampType)
      throws ExecutionException, InterruptedException {
    try (Admin admin = kafka.admin()) {
      NewTopic topic = new NewTopic(input(), partitions, (short) 1);
      // Verify and replay need all of it, and a slow machine is loaded for longer.
      var settings =
          new HashMap<>(Map.of("message.timestamp.type", timestampType, "retention.bytes", "-1"));
      if (timestampType.equals("CreateTime")) {
        // Retention by age would soon delete a record that a test stamps in the far past.
        settings.put("retention.ms", "-1");
      }
      topic.configs(settings);
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  /** Deletes all that a topic holds, as retention would. */
  void expire(String topic) throws ExecutionException, InterruptedException {
    try (Admin admin = kafka.admin()) {
      for (var each :
          admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions()) {
        admin
            .deleteRecords(
                Map.of(
                    new TopicPartition(topic, each.partition()), RecordsToDelete.beforeOffset(-1)))
            .all()
            .get();
      }
    }
  }

  /** Starts {@code ./weir} with these arguments and no others. */
  ChildProcess launch(Object... arguments) {
    Path log = folder.resolve(children.size() + "-" + arguments[0] + ".log");
    ChildProcess child =
        usesLauncher
            ? ChildProcess.start(InstallDirectory.weir(arguments), environment, log)
            : Commands.start(log, arguments);
    children.add(child);
    return child;
  }

  /** Starts a command that talks to Kafka. */
  ChildProcess start(String command, Object... options) {
    List<Object> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
    arguments.addAll(connection);
    Collections.addAll(arguments, options);
    return launch(arguments.toArray());
  }

  /** Runs a command about this job, which must succeed, and returns what it printed. */
  String run(String command, Object... options) {
    List<Object> all = new ArrayList<>(List.of("--namespace", name));
    Collections.addAll(all, options);
    return succeed(start(command, all.toArray()));
  }

  String verify(Object... options) {
    List<Object> all = new ArrayList<>(List.of("--job", job));
    Collections.addAll(all, options);
    return succeed(start("verify", all.toArray()));
  }

  static String succeed(ChildProcess command) {
    assertThat(command.awaitExit(PATIENCE)).as(command::output).isZero();
    return command.output();
  }

  ChildProcess startNode(Object... options) {
    return startNodeOn(0, options);
  }

  ChildProcess startNodeOn(int httpPort, Object... options) {
    List<Object> all = new ArrayList<>(List.of("--job", job, "--http-port", httpPort));
    Collections.addAll(all, "--data-dir", folder.resolve("node-" + children.size()));
    Collections.addAll(all, options);
    return start("run", all.toArray());
  }

  JobStatusSnapshot status() {
    return JobStatusSnapshot.read(
        kafka, JobFile.parse(jobText), JobManifest.read(kafka, topics()).orElseThrow());
  }

  /** Every committed row and window record of a topic of results. */
  List<RawResultRecord> results(String topic) {
    return resultsAndMarks(topic).stream().filter(record -> !record.isLateMark()).toList();
  }

  List<RawResultRecord> resultsAndMarks(String topic) {
    List<RawResultRecord> results = new ArrayList<>();
    try (CommittedRecordReader<RawResultRecord> feed =
        new CommittedRecordReader<>(kafka, topic, 0, RawResultRecord::parseWithMarks)) {
      while (!feed.isCaughtUp()) {
        results.addAll(feed.poll());
      }
    }
    if (topic.equals(topics().results())) {
      lastResults = List.copyOf(results);
    }
    return results;
  }

  /** Waits until the windows published so far pass a test, and returns them. */
  List<WindowSummary> awaitWindows(Predicate<List<WindowSummary>> enough) {
    try {
      return await()
          .atMost(PATIENCE)
          .pollInterval(Duration.ofMillis(300))
          .until(this::windows, enough);
    } catch (RuntimeException e) {
      children.forEach(child -> System.err.println(child.lastLines(30)));
      throw e;
    }
  }

  /** Waits until a window after a time is published, and the published ones have no gap. */
  List<WindowSummary> awaitWindowsPast(long timeMs) {
    return awaitWindows(
        windows -> {
          var starts =
              windows.stream().mapToLong(WindowSummary::windowStart).distinct().summaryStatistics();
          return starts.getMax() > timeMs
              && starts.getCount() > (starts.getMax() - starts.getMin()) / WINDOW_MS;
        });
  }

  /** The same back to the first window of a plain job, which a backlog may publish last. */
  List<WindowSummary> awaitBacklogAndWindowsPast(long timeMs) {
    awaitWindows(windows -> !windows.isEmpty());
    long firstMs = JobHistory.read(kafka, topics()).orElseThrow().first().firstWindowMs();
    awaitWindows(windows -> windows.stream().anyMatch(window -> window.windowStart() <= firstMs));
    return awaitWindowsPast(timeMs);
  }

  @Override
  public void close() {
    children.forEach(ChildProcess::kill);
    // If the test has failed, this is kept with its logs, and Kafka's data is not.
    write(
        name + "-windows.log",
        lastResults.stream()
            .filter(record -> !record.isRow())
            .map(record -> record.text() + "\n")
            .collect(joining()));
  }

  private List<WindowSummary> windows() throws ExecutionException, InterruptedException {
    try (Admin admin = kafka.admin()) {
      if (!admin.listTopics().names().get().contains(topics().results())) {
        return List.of();
      }
    }
    WindowSummarizer summaries = new WindowSummarizer();
    return results(topics().results()).stream().flatMap(r -> summaries.add(r).stream()).toList();
  }
}
