package dev.weir.lab.alternatives.merger;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** One design under one kind of fault: a job of its own, with a reader and two mergers. */
final class FailoverTrial implements AutoCloseable {

  static final long WINDOW_MS = 4000;
  static final long DEADLINE_MS = 2000;

  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Time for a merger that has come back to become a standby. */
  private static final long SETTLE_MS = 5000;

  /** On a stock Kafka, a dead member holds its place in the group for most of this. */
  private static final long LEAST_GAP_MS = 10_000;

  /** What {@code weir run} chooses, with a smaller heap, so that both designs get the same. */
  private static final Map<String, String> JVM =
      Map.of(
          "WEIR_JAVA_OPTS",
          "-Xmx384m -Xmn64m -XX:+UseSerialGC -XX:CICompilerCount=2 -XX:MaxTenuringThreshold=2"
              + " -XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput -XX:CompilerDirectivesFile="
              + InstallDirectory.path().resolve("cli/hot-code.json"));

  enum Fault {
    KILL,
    FREEZE
  }

  /** What all heats of a comparison share. */
  record Venue(KafkaSettings kafka, boolean stock, double readerCpus, Path folder) {}

  /** A stretch with no fault. CPU is in cores. */
  record Calm(List<Long> delaysMs, double publisherCpu, double standbyCpu) {}

  private final MergerDesign design;
  private final Fault fault;
  private final Venue venue;
  private final TopicNames topics;
  private final Path folder;
  private final Path job;
  private final ChildProcess reader;
  private final List<ChildProcess> mergers = new ArrayList<>();
  private final ResultObserver observer;
  private final WorkerThread watching;
  private int launches;

  FailoverTrial(MergerDesign design, Fault fault, Venue venue) throws IOException {
    this.design = design;
    this.fault = fault;
    this.venue = venue;
    topics = new TopicNames((design + "-" + fault).toLowerCase(Locale.ROOT));
    folder = Files.createDirectories(venue.folder().resolve(topics.namespace()));
    String text = JobFile.defaultText().replace("'10' SECOND", "'" + WINDOW_MS / 1000 + "' SECOND");
    job = folder.resolve("job.yaml");
    Files.writeString(job, text + "\nshards: 1\nnamespace: " + topics.namespace() + "\n");
    String cpus = "--cpus=" + venue.readerCpus();
    reader = launchNode("reader", List.of("run", "--roles=reader", "--http-port=0", cpus));
    mergers.add(launchMerger(0));
    mergers.add(launchMerger(1));
    awaitRunning(reader);
    mergers.forEach(this::awaitRunning);
    observer = new ResultObserver(venue.kafka(), topics);
    watching = new WorkerThread("witness", observer, new CompletableFuture<>());
  }

  String name() {
    return topics.namespace();
  }

  Calm rest(long windows) {
    long fromMs = nextCloseAfter(System.currentTimeMillis());
    long toMs = fromMs + windows * WINDOW_MS;
    sleepUntil(fromMs);
    long[] before = mergers.stream().mapToLong(FailoverTrial::cpuMs).toArray();
    sleepUntil(toMs);
    int publisher = publisher();
    return new Calm(
        awaitDelays(fromMs, toMs - WINDOW_MS),
        (double) (cpuMs(mergers.get(publisher)) - before[publisher]) / (toMs - fromMs),
        (double) (cpuMs(mergers.get(1 - publisher)) - before[1 - publisher]) / (toMs - fromMs));
  }

  /**
   * Strikes the publisher this long after a close, and brings it back only once the other merger
   * has taken over, which also proves that the right one was struck.
   *
   * @return the longest delay of any window from that close until the takeover
   */
  long strike(long phaseMs) {
    long closeMs = nextCloseAfter(System.currentTimeMillis() - phaseMs);
    sleepUntil(closeMs + phaseMs);
    int victim = publisher();
    if (fault == Fault.KILL) {
      mergers.get(victim).kill();
    } else {
      mergers.get(victim).signal("STOP");
    }
    await("a takeover", () -> publisher() != victim);
    long lastCloseMs = nextCloseAfter(System.currentTimeMillis()) - WINDOW_MS;
    List<Long> delaysMs = awaitDelays(closeMs, Math.max(closeMs, lastCloseMs));
    if (fault == Fault.KILL) {
      mergers.set(victim, launchMerger(victim));
      awaitRunning(mergers.get(victim));
    } else {
      mergers.get(victim).signal("CONT");
    }
    sleepUntil(Math.max(System.currentTimeMillis() + SETTLE_MS, closeMs + phaseMs + LEAST_GAP_MS));
    return delaysMs.stream().max(Long::compare).orElseThrow();
  }

  Collection<Long> delaysSince(long timeMs) {
    return List.copyOf(observer.delaysMs().tailMap(timeMs).values());
  }

  /** Stops the job, and says whether its results, and a replay of them, pass {@code verify}. */
  boolean stopAndVerify() {
    String to = "--to=" + observer.delaysMs().lastKey();
    close();
    String replayed = name() + ".replayed";
    return passes("verify", "verify", "--job=" + job, to)
        && passes("replay", "replay", "--namespace=" + name(), "--into=" + replayed)
        && passes("again", "verify", "--job=" + job, to, "--results=" + replayed, "--values-only");
  }

  private boolean passes(String log, String... arguments) {
    return launch(log, List.of(arguments)).awaitExit(PATIENCE) == 0;
  }

  private int publisher() {
    return observer.publisher().startsWith("merger-0") ? 0 : 1;
  }

  private List<Long> awaitDelays(long firstCloseMs, long lastCloseMs) {
    List<Long> closes =
        LongStream.iterate(firstCloseMs, ms -> ms <= lastCloseMs, ms -> ms + WINDOW_MS)
            .boxed()
            .toList();
    await("results", () -> observer.delaysMs().keySet().containsAll(closes));
    return closes.stream().map(observer.delaysMs()::get).toList();
  }

  private ChildProcess launchMerger(int index) {
    return launchNode("merger-" + index, design.command(venue.stock()));
  }

  private ChildProcess launchNode(String node, List<String> command) {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(List.of("--job=" + job, "--data-dir=" + folder.resolve(node)));
    return launch(node, arguments);
  }

  private ChildProcess launch(String log, List<String> arguments) {
    List<String> command = InstallDirectory.weir(arguments.toArray());
    command.add("--bootstrap=" + venue.kafka().bootstrap());
    return ChildProcess.start(
        command, JVM, folder.resolve("%02d-%s.log".formatted(launches++, log)));
  }

  private void awaitRunning(ChildProcess node) {
    await("a node to start", () -> !node.isAlive() || node.output().contains(" is running"));
    if (!node.isAlive()) {
      throw new IllegalStateException("A node did not start:\n" + node.lastLines(20));
    }
  }

  private void await(String what, BooleanSupplier condition) {
    long untilMs = System.currentTimeMillis() + PATIENCE.toMillis();
    while (!condition.getAsBoolean()) {
      if (System.currentTimeMillis() > untilMs) {
        throw new IllegalStateException("Gave up waiting for " + what + " in " + folder);
      }
      WorkerThread.rest(50);
    }
  }

  private static long cpuMs(ChildProcess child) {
    return ProcessHandle.of(child.pid())
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow()
        .toMillis();
  }

  private static long nextCloseAfter(long timeMs) {
    return WindowArithmetic.next(timeMs, WINDOW_MS);
  }

  private static void sleepUntil(long timeMs) {
    while (System.currentTimeMillis() < timeMs) {
      WorkerThread.rest(timeMs - System.currentTimeMillis());
    }
  }

  @Override
  public void close() {
    watching.close();
    reader.kill();
    mergers.forEach(ChildProcess::kill);
  }
}
