package dev.weir.cli.demo;

import dev.weir.cli.demo.DemoControlServer.Answer;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.JobStatusSnapshot;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.cli.watch.TerminalFormats;
import dev.weir.cli.watch.WindowSummarizer;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.engine.status.NodeStatus;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.probe.ProvenAdmin;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * A cluster on this machine under the reference load, with a burst in its first minute. The calling
 * thread runs the show; the dashboard's buttons arrive on another.
 */
public final class Demo implements AutoCloseable {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final String QUERY = "pacing";
  private static final long WINDOW_MS = 10_000;
  private static final Pattern RUNNING = Pattern.compile("is running, at (\\S+)\\R");

  private static final long FIRST_BURST_AFTER_MS = 18_000;
  private static final long BURST_MS = 20_000;

  /** How long a generator is given to start. */
  private static final long LEAD_MS = 3000;

  /** How long nodes are given to start before they owe a window. */
  private static final long NODE_LEAD_MS = 5000;

  private static final long NODE_DOWN_MS = 20_000;
  private static final long RESULT_PATIENCE_MS = 60_000;
  private static final long RETAINED_BYTES = 8L << 30;
  private static final long NEVER = Long.MAX_VALUE;

  private final DemoSize size;
  private final OptionalInt httpPort;
  private final PrintStream out = System.out;
  private final DemoProcesses processes;
  private final DemoControlServer controls;
  private final Path job;

  private volatile long firstWindowMs;

  // Guarded by this.
  private long endMs = NEVER;
  private long nextBurstMs = NEVER;
  private long restartMs = NEVER;
  private int bursts;

  public Demo(DemoSize size, OptionalInt httpPort, Path dataDir) throws IOException {
    this.size = size;
    this.httpPort = httpPort;
    processes = new DemoProcesses(dataDir);
    job = Files.writeString(processes.folder().resolve("job.yaml"), DemoJob.text(size));
    controls = new DemoControlServer();
  }

  /** Runs the load for so many seconds, or for ever. Returns the exit code of {@code verify}. */
  public int run(OptionalLong seconds) throws InterruptedException {
    out.println("Starting Kafka...");
    processes.startKafka();
    KafkaSettings kafka = processes.kafka();
    createInput(kafka);
    out.printf("Starting %s Weir nodes, with %s CPU each...%n", size.nodes(), size.nodeCpus());
    firstWindowMs = nearestWindow(System.currentTimeMillis() + NODE_LEAD_MS);
    List<ChildProcess> nodes =
        IntStream.rangeClosed(1, size.nodes()).mapToObj(this::startNode).toList();
    String dashboard = awaitAddress(nodes.get(0));
    startLoad(seconds);
    controls.add("burst", this::burstNow);
    controls.add("kill-node", this::killNode);

    out.printf("%n  Dashboard: %s/%n", dashboard);
    out.printf("  Kafka:     %s%n", kafka.bootstrap());
    out.printf(
        "  Load:      %s events/s%n", TerminalFormats.number((double) size.eventsPerSecond()));
    out.printf("  Ctrl-C stops everything and deletes %s%n%n", processes.folder());
    out.println(WindowSummary.HEADING);
    try (CommittedRecordReader<RawResultRecord> feed =
        CommittedRecordReader.ofBlocks(kafka, TOPICS.results(), 0)) {
      return verify(show(feed));
    }
  }

  @Override
  public void close() {
    processes.close();
    controls.close();
  }

  /** Made here so that the nodes, which wait for it, are running before the load starts. */
  private void createInput(KafkaSettings kafka) throws InterruptedException {
    NewTopic topic = new NewTopic("impressions", size.partitions(), (short) 1);
    topic.configs(
        Map.of(
            "message.timestamp.type", "LogAppendTime",
            "retention.bytes", Long.toString(RETAINED_BYTES / size.partitions()),
            "segment.bytes", Integer.toString(32 << 20)));
    try (Admin admin = ProvenAdmin.of(kafka)) {
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      throw new SetupException("Cannot create the input topic: " + e.getCause().getMessage(), e);
    }
  }

  /** A node names its port once it is running. */
  private String awaitAddress(ChildProcess node) throws InterruptedException {
    while (true) {
      Matcher running = RUNNING.matcher(node.output());
      if (running.find()) {
        return running.group(1);
      }
      processes.requireHealthy();
      Thread.sleep(100);
    }
  }

  private synchronized void startLoad(OptionalLong seconds) {
    long startMs = System.currentTimeMillis() + LEAD_MS;
    generate("generator", 1, startMs, seconds.orElse(0), size.eventsPerSecond());
    endMs = seconds.isPresent() ? startMs + seconds.getAsLong() * 1000 : NEVER;
    nextBurstMs = nearestWindow(startMs + FIRST_BURST_AFTER_MS);
  }

  private static long nearestWindow(long timeMs) {
    return WindowArithmetic.floor(timeMs + WINDOW_MS / 2, WINDOW_MS);
  }

  /** Prints windows until one has covered the end of the load, and returns the end of that one. */
  private long show(CommittedRecordReader<RawResultRecord> feed) {
    WindowSummarizer summaries = new WindowSummarizer();
    long shownUpToMs = 0;
    while (advance(System.currentTimeMillis(), shownUpToMs)) {
      for (RawResultRecord result : feed.poll()) {
        if (result.query().equals(QUERY) && !result.isLateMark()) {
          for (WindowSummary window : summaries.add(result).stream().toList()) {
            out.println(window.line());
            shownUpToMs = Math.max(shownUpToMs, window.windowEnd());
          }
        }
      }
    }
    return shownUpToMs;
  }

  /** Does whatever has fallen due, and says whether the show goes on. */
  private synchronized boolean advance(long nowMs, long shownUpToMs) {
    processes.requireHealthy();
    if (nowMs + LEAD_MS >= nextBurstMs) {
      burst(nextBurstMs);
    }
    if (nowMs >= restartMs) {
      restartMs = NEVER;
      startNode(size.nodes());
      announce("Node " + size.nodes() + " is starting again.");
    }
    if (nowMs - RESULT_PATIENCE_MS > endMs) {
      throw new SetupException("The last window has no result, a minute after the load ended.");
    }
    return shownUpToMs < endMs;
  }

  private synchronized Answer burstNow() {
    return burst(System.currentTimeMillis() + LEAD_MS);
  }

  private synchronized Answer burst(long startMs) {
    nextBurstMs = NEVER;
    long seconds = Math.min(BURST_MS, endMs - startMs) / 1000;
    if (processes.isRunning("burst")) {
      return new Answer(false, "A burst is already under way.");
    }
    if (seconds <= 0) {
      return new Answer(false, "The demo is about to end.");
    }
    List<NodeStatus> nodes =
        JobStatusSnapshot.nodes(processes.kafka(), TOPICS, System.currentTimeMillis());
    double exactCapacity = nodes.stream().mapToDouble(NodeStatus::exactCapacity).sum();
    int factor = size.burstFactor(exactCapacity);
    long extra = (factor - 1) * size.eventsPerSecond();
    bursts++;
    generate("burst", 1 + bursts, startMs, seconds, extra);
    return announce(
        "Burst: %s times the load for %s s, from %s. The nodes could answer about %.0f%% of it exactly."
            .formatted(
                factor,
                seconds,
                TerminalFormats.clock(startMs),
                Math.min(100, 100 * exactCapacity / (double) (factor * size.eventsPerSecond()))));
  }

  private synchronized Answer killNode() {
    if (restartMs != NEVER) {
      return new Answer(false, "A node is already down.");
    }
    processes.kill("node-" + size.nodes());
    restartMs = System.currentTimeMillis() + NODE_DOWN_MS;
    return announce(
        "Killed node %s with SIGKILL. It returns in %s s."
            .formatted(size.nodes(), NODE_DOWN_MS / 1000));
  }

  private Answer announce(String message) {
    out.println("-- " + message);
    return new Answer(true, message);
  }

  /** The first node serves the dashboard, and the last is the one that gets killed. */
  private ChildProcess startNode(int node) {
    String name = "node-" + node;
    List<Object> options = new ArrayList<>();
    Collections.addAll(options, "--job", job, "--cpus", size.nodeCpus());
    Collections.addAll(
        options, "--data-dir", processes.folder().resolve(name), "--start", firstWindowMs);
    if (node == 1) {
      Collections.addAll(options, "--demo-control", controls.url(), "--currency", "USD");
      httpPort.ifPresent(port -> Collections.addAll(options, "--http-port", port));
    } else {
      Collections.addAll(options, "--http-port", 0, "--roles", "reader,merger");
    }
    return processes.start(name, "run", options.toArray());
  }

  private void generate(String name, int seed, long startMs, long seconds, long eventsPerSecond) {
    processes.start(
        name,
        "generate",
        "--scenario=steady",
        "--scale=" + size.scale(),
        "--campaigns=" + size.campaigns(),
        "--rate=" + eventsPerSecond,
        "--seed=" + seed,
        "--start-at=" + startMs,
        "--duration=" + seconds,
        "--max-lag=60"); // A laptop has other things to do.
  }

  private int verify(long toMs) throws InterruptedException {
    out.println("\nChecking the results against exact answers from the log...");
    out.println("(Good means on time and within 1% in every measure, which few are in a burst.)");
    IntStream.rangeClosed(1, size.nodes()).forEach(node -> processes.kill("node-" + node));
    ChildProcess verifier = processes.start("verify", "verify", "--to", toMs);
    for (long shown = 0; verifier.isAlive(); Thread.sleep(200)) {
      List<String> progress = verifier.output().lines().filter(l -> l.startsWith("Read ")).toList();
      progress.stream().skip(shown).forEach(out::println);
      shown = progress.size();
    }
    boolean passed = verifier.onExit().join() == 0;
    String report = verifier.output();
    // The last paragraph is the summary.
    out.print(passed ? report.substring(report.stripTrailing().lastIndexOf("\n\n") + 1) : report);
    return passed ? 0 : 1;
  }
}
