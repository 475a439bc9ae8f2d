package dev.weir.lab.bench;

import static dev.weir.lab.bench.EveryGroupLoad.WINDOW_MS;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.bench.EveryGroupAnswer.Verdict;
import dev.weir.tools.generate.InputTopicSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;

/**
 * One run of {@link ManyGroupsTrialCommand}. The broker, the load and the judge share three cores.
 * Each reader and the gateway have one, and each of two mergers has two.
 */
final class ManyGroupsTrial {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final int LOAD_CORES = 3;
  private static final int MERGER_CORES = 2;
  private static final int BURST_FACTOR = 5;

  /** Results are judged no sooner after a close, so that it takes no CPU from those being timed. */
  private static final long QUIET_MS = 3000;

  private static final long PATIENCE_MS = 60_000;

  /** CPU seconds by node, and bytes by topic. */
  private record Usage(Map<String, Double> seconds, Map<String, Double> bytes) {}

  private final ManyGroupsTrialCommand options;
  private final Path folder;
  private final PrintWriter out;
  private final CoreSet allowed = CoreSet.allowed();
  private final Map<String, ChildProcess> nodes = new LinkedHashMap<>();
  private final NavigableMap<Long, Verdict> verdicts = new TreeMap<>();
  private final Map<Long, Integer> digests = new HashMap<>();
  private int coresGiven;
  private KafkaSettings kafka;
  private EveryGroupLoad load;
  private EveryGroupFeed feed;

  ManyGroupsTrial(ManyGroupsTrialCommand options, Path folder, PrintWriter out) {
    this.options = options;
    this.folder = folder;
    this.out = out;
  }

  /** Says whether every promise that it checks held. */
  boolean run() throws IOException, InterruptedException, ExecutionException {
    CoreSet forLoad = take(LOAD_CORES);
    try (var events = new EveryGroupLoad(options.groups, options.rate);
        var broker =
            new TrialBroker(
                folder,
                forLoad,
                builder ->
                    builder
                        .firstPort(options.port)
                        .heap("2g")
                        .set("socket.send.buffer.bytes", -1));
        var results =
            new EveryGroupFeed(broker.kafka().settings(), TOPICS.results(), options.groups)) {
      kafka = broker.kafka().settings();
      load = events;
      feed = results;
      forLoad.confine(ProcessHandle.current().pid());
      load.start(kafka, new InputTopicSpec("impressions", options.partitions, 0, 0));
      try {
        startNodes();
        return play();
      } finally {
        nodes.values().forEach(ChildProcess::kill);
        load.stop();
      }
    }
  }

  /** On a smaller machine, cores are given out again. */
  private CoreSet take(int count) {
    coresGiven += count;
    return new CoreSet(
        IntStream.range(coresGiven - count, coresGiven)
            .mapToObj(nth -> allowed.ids().get(nth % allowed.count()))
            .toList());
  }

  private void startNodes() throws IOException {
    List<String> job =
        new ArrayList<>(Files.readAllLines(options.checkout.resolve("examples/pacing.yaml")));
    job.add("recounts: \"" + options.recounts + '"');
    job.addAll(List.of(options.jobLines));
    Files.write(folder.resolve("job.yaml"), job);
    for (int i = 0; i < options.readers; i++) {
      start("reader", i, take(1), options.readerJava);
    }
    start("merger", 0, take(MERGER_CORES), options.mergerJava);
    start("merger", 1, take(MERGER_CORES), options.mergerJava);
    start("gateway", 0, take(1), "");
    out.println("Logs are in " + folder);
  }

  private void start(String role, int number, CoreSet cores, String java) {
    String name = role + number;
    List<String> command =
        List.of(
            options.checkout.resolve("bin/weir").toString(),
            "run",
            "--bootstrap=" + kafka.bootstrap(),
            "--job=" + folder.resolve("job.yaml"),
            "--roles=" + role,
            "--data-dir=" + folder.resolve(name),
            "--http-port=" + (options.port + 20 + nodes.size()));
    String flags = java + " -Xlog:gc:file=" + folder.resolve(name + "-gc.log") + ":timemillis";
    var environment = Map.of("WEIR_JAVA_OPTS", flags);
    nodes.put(
        name, ChildProcess.start(cores.pin(command), environment, folder.resolve(name + ".log")));
  }

  private boolean play() throws InterruptedException, ExecutionException {
    long calmMs = (System.currentTimeMillis() / WINDOW_MS + options.warmUp) * WINDOW_MS;
    long burstMs = calmMs + options.calm * WINDOW_MS;
    long endMs = burstMs + options.burst * WINDOW_MS;
    out.println(Verdict.HEADING);
    // Costs are read between closes, so that each span has as many closes as windows.
    judgeUntil(calmMs - WINDOW_MS / 2);
    Usage beforeCalm = usage();
    judgeUntil(burstMs - WINDOW_MS / 2);
    Usage afterCalm = usage();
    judgeUntil(burstMs - 200);
    if (options.kills) {
      nodes.remove("merger0").kill();
    }
    judgeUntil(burstMs);
    load.sendAt(options.rate * BURST_FACTOR);
    Usage beforeBurst = options.burst > 0 ? usage() : afterCalm;
    judgeUntil(endMs);
    load.sendAt(options.rate);
    Usage afterBurst = options.burst > 0 ? usage() : afterCalm;
    for (long limitMs = endMs + PATIENCE_MS;
        verdicts.subMap(calmMs, false, endMs, true).size() < options.calm + options.burst
            && System.currentTimeMillis() < limitMs; ) {
      judgeUntil(System.currentTimeMillis() + 100);
    }
    summarise("Calm", calmMs, options.calm, beforeCalm, afterCalm);
    if (options.burst > 0) {
      summarise("Burst", burstMs, options.burst, beforeBurst, afterBurst);
    }
    List<String> dead = nodes.keySet().stream().filter(name -> !nodes.get(name).isAlive()).toList();
    long wrong = verdicts.values().stream().mapToLong(Verdict::wrong).sum();
    out.println("Wrong values: " + wrong + ". Nodes that died: " + dead);
    return wrong == 0 && dead.isEmpty() && (!options.replays || replaysAlike());
  }

  private void judgeUntil(long timeMs) throws InterruptedException, ExecutionException {
    for (long nowMs; (nowMs = System.currentTimeMillis()) < timeMs; ) {
      EveryGroupAnswer answer = nowMs % WINDOW_MS < QUIET_MS ? null : feed.poll();
      if (answer == null) {
        Thread.sleep(Math.min(100, timeMs - nowMs));
      } else {
        long windowMs = answer.windowMs();
        Verdict verdict =
            answer.judge(load.truth(windowMs), load::groupAt, feed.hasLateMark(windowMs));
        verdicts.put(verdict.endMs(), verdict);
        digests.put(windowMs, answer.digest());
        out.println(verdict.toText());
      }
    }
  }

  private Usage usage() {
    Map<String, Double> seconds = new LinkedHashMap<>();
    nodes.forEach(
        (name, node) -> seconds.put(name, new CpuTime.Meter(node.pid()).read().seconds()));
    Map<String, Double> bytes = new TreeMap<>();
    try (Admin admin = kafka.admin()) {
      KafkaFutures.await(admin.describeLogDirs(List.of(0)).allDescriptions())
          .get(0)
          .values()
          .forEach(
              disk ->
                  disk.replicaInfos()
                      .forEach(
                          (p, log) -> bytes.merge(p.topic(), (double) log.size(), Double::sum)));
    }
    return new Usage(seconds, bytes);
  }

  /** A window that did not come counts as late. */
  private void summarise(String phase, long fromMs, int windows, Usage before, Usage after) {
    Collection<Verdict> all =
        verdicts.subMap(fromMs, false, fromMs + windows * WINDOW_MS, true).values();
    List<Verdict> onTime = all.stream().filter(verdict -> !verdict.late()).toList();
    double worstSpend =
        onTime.size() < windows
            ? 0
            : onTime.stream().mapToDouble(Verdict::tightSpend).min().orElseThrow();
    print(
        "%s: %d of %d late, read after %s ms; %.2f%% of groups good; %.2f%% of spend good in the worst window",
        phase,
        windows - onTime.size(),
        windows,
        all.stream().map(Verdict::readMs).toList(),
        100 * onTime.stream().mapToDouble(Verdict::tightGroups).sum() / windows,
        100 * worstSpend);
    double rows = windows * mean(all, Verdict::rows);
    double read = windows * mean(all, verdict -> verdict.read() * (double) verdict.events());
    print(
        "  %.0f reader ns an event read; %.2f merger µs a row, both replicas, on %.2f cores",
        1e9 * used(before.seconds(), after.seconds(), "reader") / read,
        1e6 * used(before.seconds(), after.seconds(), "merger") / rows,
        1e3 * used(before.seconds(), after.seconds(), "merger") / (double) (windows * WINDOW_MS));
    double results = used(before.bytes(), after.bytes(), TOPICS.results());
    double sums = used(before.bytes(), after.bytes(), TOPICS.sums());
    print(
        "  Bytes a row: %.1f of results, %.1f of gateways' saved sums, %.1f in Weir's other topics",
        results / rows,
        sums / rows,
        (used(before.bytes(), after.bytes(), TOPICS.namespace()) - results - sums) / rows);
  }

  private static double mean(Collection<Verdict> all, ToDoubleFunction<Verdict> figure) {
    return all.stream().mapToDouble(figure).average().orElse(Double.NaN);
  }

  private static double used(Map<String, Double> before, Map<String, Double> after, String prefix) {
    return after.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .mapToDouble(name -> after.get(name) - before.getOrDefault(name, 0.0))
        .sum();
  }

  private boolean replaysAlike() throws InterruptedException, ExecutionException {
    nodes.values().forEach(ChildProcess::kill);
    load.stop();
    String into = TOPICS.namespace() + ".replayed";
    var command =
        InstallDirectory.weir("replay", "--bootstrap=" + kafka.bootstrap(), "--into=" + into);
    Map<Long, Integer> replayed = new HashMap<>();
    try (var replay = ChildProcess.start(allowed.pin(command), folder.resolve("replay.log"));
        var again = new EveryGroupFeed(kafka, into, options.groups)) {
      int exitCode = replay.awaitExit(Duration.ofMinutes(20));
      long limitMs = System.currentTimeMillis() + PATIENCE_MS;
      while (!replayed.keySet().containsAll(digests.keySet())
          && System.currentTimeMillis() < limitMs) {
        EveryGroupAnswer answer = again.poll();
        if (answer == null) {
          Thread.sleep(100);
        } else {
          replayed.put(answer.windowMs(), answer.digest());
        }
      }
      boolean alike = exitCode == 0 && replayed.entrySet().containsAll(digests.entrySet());
      print("The replay of %d windows %s", digests.size(), alike ? "is identical" : "DIFFERS");
      return alike;
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of the lab.
  private void print(String format, Object... values) {
    out.println(String.format(Locale.ROOT, format, values));
  }
}
